package org.keelfs.cli;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;

/** Refuses to list a local directory with a name that is not UTF-8. Hadoop's own class omits such a file silently. */
public final class StrictLocalFileSystem extends LocalFileSystem {
    public StrictLocalFileSystem() {
        super(new RawLocalFileSystem() {
            @Override
            public FileStatus[] listStatus(Path path) throws IOException {
                FileStatus[] statuses = super.listStatus(path);
                checkNames(pathToFile(path).toPath());
                return statuses;
            }
        });
    }

    private static void checkNames(java.nio.file.Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            return;
        }
        try (DirectoryStream<java.nio.file.Path> entries = Files.newDirectoryStream(directory)) {
            for (java.nio.file.Path entry : entries) {
                if (!entry.equals(java.nio.file.Path.of(entry.toString()))) {
                    throw new IOException("the name of " + entry.toUri() + " is not valid UTF-8; rename the file");
                }
            }
        }
    }
}
