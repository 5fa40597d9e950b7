package org.keelfs.bench.synthetic;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An append-only text file in which a synthetic store's changes outlive its process. Not thread-safe. */
final class ChangeLog {
    /** Ends each record. A power loss can cut the unsynced records, or replace parts of them by zeros. */
    private static final String TERMINATOR = " ;";

    private final RandomAccessFile file;

    /** Creates the file, or passes the fields of each intact record to {@code replayer} and removes the torn tail. */
    ChangeLog(Path path, Consumer<String[]> replayer) throws IOException {
        file = new RandomAccessFile(path.toFile(), "rw");
        long intactLength = 0;
        long fileLength = file.length();
        try (BufferedReader reader = Files.newBufferedReader(path, US_ASCII);
                FileChannel directory = FileChannel.open(path.toAbsolutePath().resolveSibling(""))) {
            for (String line = reader.readLine();
                    line != null
                            && line.endsWith(TERMINATOR)
                            && line.indexOf(0) < 0
                            && intactLength + line.length() < fileLength;
                    line = reader.readLine()) {
                replayer.accept(line.split(" "));
                intactLength += line.length() + 1;
            }
            directory.force(true);
        }
        file.setLength(intactLength);
        file.seek(intactLength);
    }

    /** Appends one record. No field may contain a space. */
    void appendRecord(boolean syncs, Object... fields) {
        try {
            file.write(Stream.of(fields)
                    .map(String::valueOf)
                    .collect(Collectors.joining(" ", "", TERMINATOR + "\n"))
                    .getBytes(US_ASCII));
            if (syncs) {
                file.getFD().sync();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
