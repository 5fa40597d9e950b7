package org.keelfs.test.blackbox.history;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** A file with one JSON record a line. Thread-safe. */
public final class JsonLines<T extends Record> implements Closeable {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private final Writer output;

    /** Creates {@code file}, which must not exist. */
    public JsonLines(Path file) throws IOException {
        output = Files.newBufferedWriter(file, StandardOpenOption.CREATE_NEW);
    }

    public static <T extends Record> List<T> readAll(Path file, Class<T> type) throws IOException {
        try (MappingIterator<T> records = MAPPER.readerFor(type).readValues(file.toFile())) {
            return records.readAll();
        }
    }

    public synchronized void append(T record) {
        try {
            output.write(MAPPER.writeValueAsString(record) + "\n");
            output.flush();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        output.close();
    }
}
