package org.keelfs.test.differential;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.hadoop.fs.ContentSummary;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;

/** Describes results without the parts that differ between any two clusters: ids, hosts and the current time. */
final class Descriptions {
    /** Times that the test sets are below this value, and times that a server sets are above it. */
    static final int MAX_EXPLICIT_TIME = 1_000_000;

    private Descriptions() {}

    static String describeStatus(FileStatus status) {
        return "%s %s %s %s:%s length=%d replication=%d blockSize=%d children=%d modified=%s accessed=%s"
                .formatted(
                        status.getPath().toUri().getPath(),
                        status.isDirectory() ? "directory" : "file",
                        status.getPermission(),
                        status.getOwner(),
                        status.getGroup(),
                        status.getLen(),
                        status.getReplication(),
                        status.getBlockSize(),
                        ((HdfsFileStatus) status).getChildrenNum(),
                        describeTime(status.getModificationTime()),
                        describeTime(status.getAccessTime()));
    }

    static List<String> describeListing(FileSystem fileSystem, Path path) throws IOException {
        return Arrays.stream(fileSystem.listStatus(path))
                .map(Descriptions::describeStatus)
                .toList();
    }

    /** Returns the description of every entry below {@code root}, in listing order. */
    static Map<Path, String> describeTree(FileSystem fileSystem, Path root) throws IOException {
        Map<Path, String> entries = new LinkedHashMap<>();
        for (FileStatus status : fileSystem.listStatus(root)) {
            Path path = Path.getPathWithoutSchemeAndAuthority(status.getPath());
            entries.put(path, describeStatus(status) + (status.hasAcl() ? " " + fileSystem.getAclStatus(path) : ""));
            if (status.isDirectory()) {
                entries.putAll(describeTree(fileSystem, path));
            }
        }
        return entries;
    }

    static String describeContents(FileSystem fileSystem, Path path) throws IOException {
        try (InputStream input = fileSystem.open(path)) {
            byte[] bytes = input.readAllBytes();
            return bytes.length + " bytes with hash " + Arrays.hashCode(bytes);
        }
    }

    static List<String> describeBlocks(DistributedFileSystem fileSystem, Path path, long offset, long length)
            throws IOException {
        return Arrays.stream(fileSystem.getFileBlockLocations(path, offset, length))
                .map(block -> block.getOffset() + "+" + block.getLength())
                .toList();
    }

    static String describeSummary(ContentSummary summary) {
        return summary + " consumed=" + summary.getSpaceConsumed() + " policy=" + summary.getErasureCodingPolicy();
    }

    static Map<String, String> describeAttributes(Map<String, byte[]> attributes) {
        Map<String, String> sorted = new TreeMap<>();
        attributes.forEach((name, value) ->
                sorted.put(name, value == null ? "null" : HexFormat.of().formatHex(value)));
        return sorted;
    }

    private static String describeTime(long millis) {
        return millis < MAX_EXPLICIT_TIME ? Long.toString(millis) : "recently";
    }
}
