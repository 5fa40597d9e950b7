package org.keelfs.cli.support;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;

/** Reads files that are packaged in the jar. */
public final class Resources {
    private Resources() {}

    public static String readText(String name) throws IOException {
        try (InputStream input = Resources.class.getResourceAsStream("/" + name)) {
            return new String(requireNonNull(input, name).readAllBytes(), UTF_8);
        }
    }
}
