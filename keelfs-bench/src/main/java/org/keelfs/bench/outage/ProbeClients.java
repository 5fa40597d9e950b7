package org.keelfs.bench.outage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.IOUtils;
import org.keelfs.bench.deployment.Results;
import org.keelfs.reference.client.ClientDriver;
import org.keelfs.reference.client.ClientKind;

/** The client processes and the files of the probes on one cluster. */
final class ProbeClients implements Closeable {
    private final Map<ClientKind, ClientDriver> drivers = new EnumMap<>(ClientKind.class);
    private final ProbeFiles files;

    ProbeClients(
            List<ClientKind> kinds,
            Map<String, String> settings,
            String userName,
            String parentDirectory,
            Path logDirectory)
            throws IOException {
        files = new ProbeFiles(settings, userName, parentDirectory);
        try {
            for (ClientKind kind : kinds) {
                drivers.put(kind, kind.startDriver(settings, userName, logDirectory.resolve("client-" + kind)));
            }
        } catch (IOException e) {
            close();
            throw new IOException(
                    "cannot start a client; install it, or choose others with --client: " + e.getMessage(), e);
        }
    }

    ProbeGroup startProbes(ProbeSpec spec, Duration timeout) throws IOException {
        return new ProbeGroup(drivers, files, spec, timeout);
    }

    void verifyOutputs(Results results) throws IOException {
        files.verifyOutputs(results);
    }

    @Override
    public void close() throws IOException {
        try (files) {
            IOUtils.close(drivers.values().toArray(Closeable[]::new));
        }
    }
}
