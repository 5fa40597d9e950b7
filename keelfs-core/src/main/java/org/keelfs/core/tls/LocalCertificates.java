package org.keelfs.core.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.keelfs.core.config.SecuritySettings;

/**
 * Creates a certificate for the loopback address, and its authority, with the JDK's {@code keytool}. The authority's key is
 * discarded, so a client that trusts it trusts no other certificate.
 */
public final class LocalCertificates {
    public static final String AUTHORITY_FILE_NAME = "ca.pem";
    public static final String CERTIFICATE_FILE_NAME = "node.pem";
    public static final String KEY_FILE_NAME = "node-key.pem";

    /** The key store is temporary, and its directory is private. */
    private static final String STORE_PASSWORD = "temporary";

    private LocalCertificates() {}

    /** Writes or replaces the three files in {@code directory}, which only their owner can read. */
    public static void writeFiles(Path directory) throws IOException {
        writeFiles(directory, "-1d", 3650, "localhost");
    }

    /** The same, with a node certificate that is valid for {@code dayCount} days from {@code startDate}, in keytool's syntax, and also names {@code hostName}. */
    public static void writeFiles(Path directory, String startDate, int dayCount, String hostName) throws IOException {
        Path temporaryDirectory = Files.createTempDirectory(Files.createDirectories(directory), "keytool");
        Path storeFile = temporaryDirectory.resolve("keys.p12");
        try {
            generateKeyPair(
                    storeFile,
                    "-alias ca -dname CN=keelfs-local-ca -ext bc:c -ext ku:c=keyCertSign -startdate -1d -validity 3650");
            generateKeyPair(
                    storeFile,
                    "-alias node -signer ca -dname CN=keelfs-local-node -ext san=ip:127.0.0.1,dns:" + hostName
                            + " -ext eku=serverAuth,clientAuth -startdate " + startDate + " -validity " + dayCount);
            KeyStore store = KeyStore.getInstance(storeFile.toFile(), STORE_PASSWORD.toCharArray());
            writePem(
                    directory.resolve(AUTHORITY_FILE_NAME),
                    "CERTIFICATE",
                    store.getCertificate("ca").getEncoded());
            writePem(
                    directory.resolve(CERTIFICATE_FILE_NAME),
                    "CERTIFICATE",
                    store.getCertificate("node").getEncoded());
            writePem(
                    directory.resolve(KEY_FILE_NAME),
                    "PRIVATE KEY",
                    store.getKey("node", STORE_PASSWORD.toCharArray()).getEncoded());
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot read the key store " + storeFile + ": " + e, e);
        } finally {
            Files.deleteIfExists(storeFile);
            Files.delete(temporaryDirectory);
        }
    }

    /** Returns the settings that name the files in {@code directory}. */
    public static Map<String, String> getSettings(Path directory) {
        return Map.of(
                SecuritySettings.TRUST_FILE.name(),
                        directory.resolve(AUTHORITY_FILE_NAME).toString(),
                SecuritySettings.CERTIFICATE_FILE.name(),
                        directory.resolve(CERTIFICATE_FILE_NAME).toString(),
                SecuritySettings.KEY_FILE.name(),
                        directory.resolve(KEY_FILE_NAME).toString());
    }

    private static void generateKeyPair(Path storeFile, String options) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-keystore",
                storeFile.toString()));
        command.addAll(
                List.of(("-J-Xmx64m -J-XX:TieredStopAtLevel=1 -genkeypair -keyalg EC -groupname secp256r1 -storepass "
                                + STORE_PASSWORD + " " + options)
                        .split(" ")));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        process.getOutputStream().close();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        try {
            if (process.waitFor() != 0) {
                throw new IOException("keytool exited with code " + process.exitValue() + ": " + output.strip());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for keytool");
        }
    }

    private static void writePem(Path file, String label, byte[] contents) throws IOException {
        Path temporaryFile = Files.createTempFile(file.toAbsolutePath().getParent(), "pem", null);
        String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(contents);
        Files.writeString(temporaryFile, "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n");
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
