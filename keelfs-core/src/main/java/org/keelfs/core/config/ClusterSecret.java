package org.keelfs.core.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The secret that all nodes of a cluster share. It never leaves the process; only keyed hashes do. */
public final class ClusterSecret {
    private static final String ALGORITHM = "HmacSHA256";
    private static final int MIN_LENGTH = 16;

    private final SecretKeySpec key;

    public ClusterSecret(String text) {
        key = new SecretKeySpec(text.getBytes(UTF_8), ALGORITHM);
    }

    /** Reads {@link ClusterSettings#SECRET_FILE}, ignoring the white space around its text. */
    public static ClusterSecret load(Configuration configuration) {
        Path file = configuration.get(ClusterSettings.SECRET_FILE);
        String prefix = configuration.getSourceName() + ": " + ClusterSettings.SECRET_FILE.name() + " '" + file + "'";
        String text;
        try {
            text = Files.readString(file).strip();
        } catch (IOException e) {
            throw new ConfigurationException(prefix + " cannot be read as UTF-8 text: " + e, e);
        }
        if (text.length() < MIN_LENGTH) {
            throw new ConfigurationException(
                    prefix + " has " + text.length() + " characters; expected at least " + MIN_LENGTH);
        }
        return new ClusterSecret(text);
    }

    /** Returns an HMAC-SHA256, not thread-safe, whose key is derived from the secret for {@code purpose} alone. */
    public Mac createMac(String purpose) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(key);
            mac.init(new SecretKeySpec(mac.doFinal(purpose.getBytes(UTF_8)), ALGORITHM));
            return mac;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(ALGORITHM + " is unavailable", e);
        }
    }
}
