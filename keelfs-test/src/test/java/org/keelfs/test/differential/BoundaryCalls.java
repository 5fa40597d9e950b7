package org.keelfs.test.differential;

import static org.keelfs.test.differential.CallGenerator.BLOCK_BYTES;
import static org.keelfs.test.differential.CallGenerator.SUPERUSER;

import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.Options.Rename;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.keelfs.test.differential.FileSystemCall.Command;
import org.keelfs.test.differential.FileSystemCall.Query;

/** Calls on both sides of each stated limit, on the root directory, and on files under construction. */
final class BoundaryCalls {
    private static final Path TOP = new Path("/");

    private final List<FileSystemCall> calls = new ArrayList<>();
    private final Path root;
    private final Path file;

    private BoundaryCalls(Path root) {
        this.root = root;
        this.file = new Path(root, "file");
    }

    static List<FileSystemCall> listCalls(Path root) {
        BoundaryCalls builder = new BoundaryCalls(root);
        builder.addCommand("create", fs -> fs.create(builder.file).close());
        builder.addPathLimits();
        builder.addValueLimits();
        builder.addRootCalls();
        builder.addOpenFileCalls();
        return builder.calls;
    }

    private void addPathLimits() {
        for (String name : List.of(
                "n".repeat(255),
                "n".repeat(256),
                "é".repeat(127),
                "é".repeat(128),
                ".snapshot",
                ".reserved",
                "a\tb\n")) {
            Path path = new Path(root, name);
            String label = name.length() + " characters starting with " + name.substring(0, 2);
            addQuery("mkdirs of " + label, fs -> fs.mkdirs(new Path(path, "child")));
            addCommand("delete of " + label, fs -> fs.delete(path, true));
            addCommand("create of " + label, fs -> fs.create(path).close());
            addCommand("rename2 to " + label, fs -> fs.rename(path, new Path(root, "renamed/" + name), Rename.NONE));
        }
        Path deep = new Path(root, "deep");
        for (int depth = 998; depth <= 1001; depth++) {
            Path path = new Path(deep + "/d".repeat(depth - deep.depth()));
            addQuery("mkdirs at depth " + depth, fs -> fs.mkdirs(path));
            addQuery("exists at depth " + depth, fs -> fs.exists(path));
        }
        for (int length = 7999; length <= 8001; length++) {
            String parent = deep + ("/" + "n".repeat(199)).repeat(39) + "/";
            Path path = new Path(parent + "n".repeat(length - parent.length()));
            addQuery("mkdirs of path length " + length, fs -> fs.mkdirs(path));
        }
        addQuery("getContentSummary of deep", fs -> Descriptions.describeSummary(fs.getContentSummary(deep)));
        addQuery("delete of deep", fs -> fs.delete(deep, true));
        Path wide = new Path(root, "wide");
        addQuery("listStatus of more than one page", fs -> {
            for (int index = 0; index < 1005; index++) {
                fs.mkdirs(new Path(wide, Integer.toString(index * 7919 % 1009)));
            }
            return Descriptions.describeListing(fs, wide).hashCode();
        });
        addQuery("delete of wide", fs -> fs.delete(wide, true));
    }

    private void addValueLimits() {
        for (short replication : new short[] {-1, 0, 1, 512, 513}) {
            addQuery("setReplication to " + replication, fs -> fs.setReplication(file, replication));
            addCommand(
                    "create with replication " + replication,
                    fs -> fs.create(file, replication).close());
        }
        for (int blockSize : List.of(512, 1024, 1025)) {
            addCommand(
                    "create with block size " + blockSize,
                    fs -> fs.create(file, true, 4096, (short) 1, blockSize).close());
        }
        for (int length : List.of(-1, 0, 1)) {
            addQuery("truncate of an empty file to " + length, fs -> fs.truncate(file, length));
        }
        for (int length : List.of(16_383, 16_384)) {
            addCommand("setXAttr of " + length + " bytes", fs -> fs.setXAttr(file, "user.a", new byte[length]));
        }
        for (int count = 2; count <= 33; count++) {
            String name = "user.n" + count;
            addCommand("setXAttr number " + count, fs -> fs.setXAttr(file, name, null));
        }
        addQuery(
                "getXAttrs",
                fs -> Descriptions.describeAttributes(fs.getXAttrs(file)).hashCode());
    }

    private void addRootCalls() {
        addQuery("mkdirs of /", fs -> fs.mkdirs(TOP));
        addCommand("create of /", fs -> fs.create(TOP).close());
        addQuery("open of /", fs -> Descriptions.describeContents(fs, TOP));
        addQuery("non-recursive delete of /", fs -> fs.delete(TOP, false));
        addQuery("recursive delete of /", fs -> fs.delete(TOP, true));
        addQuery("rename of /", fs -> fs.rename(TOP, new Path(root, "top")));
        addCommand("rename2 of /", fs -> fs.rename(TOP, new Path(root, "top"), Rename.NONE));
        addCommand("rename2 to /", fs -> fs.rename(root, TOP, Rename.OVERWRITE));
    }

    private void addOpenFileCalls() {
        Path other = new Path(root, "other");
        addCallOnOpenFile("getFileStatus", fs -> Descriptions.describeStatus(fs.getFileStatus(file)));
        addCallOnOpenFile("open", fs -> Descriptions.describeContents(fs, file));
        addCallOnOpenFile("isFileClosed", fs -> fs.isFileClosed(file));
        addCallOnOpenFile("append", fs -> fs.append(file));
        addCallOnOpenFile("create", fs -> fs.create(file, false));
        addCallOnOpenFile("truncate", fs -> fs.truncate(file, 0));
        addCallOnOpenFile("setReplication", fs -> fs.setReplication(file, (short) 2));
        addCallOnOpenFile(
                "overwrite",
                FileSystemCall.returnNothing(fs -> fs.create(file, true).close()));
        addCallOnOpenFile("delete", fs -> fs.delete(file, false));
        addCallOnOpenFile("rename", fs -> fs.rename(file, other));
        addCallOnOpenFile("concat", FileSystemCall.returnNothing(fs -> fs.concat(file, new Path[] {other})));
    }

    /** Sends {@code query} from a second client between a writer's hflush and its close. */
    private void addCallOnOpenFile(String method, Query query) {
        addQuery(method + " of an open file", fs -> {
            try (DistributedFileSystem writer =
                    (DistributedFileSystem) DistributedFileSystem.newInstance(fs.getUri(), fs.getConf())) {
                FSDataOutputStream output = writer.create(file, true, 4096, (short) 3, BLOCK_BYTES);
                output.write(new byte[700]);
                output.hflush();
                String outcome = new FileSystemCall(SUPERUSER, method, query).describeOutcome(fs);
                Query close = FileSystemCall.returnNothing(_ -> output.close());
                return outcome + ", then close: "
                        + new FileSystemCall(SUPERUSER, "close", close).describeOutcome(writer);
            }
        });
    }

    private void addQuery(String description, Query query) {
        calls.add(new FileSystemCall(SUPERUSER, description, query));
    }

    private void addCommand(String description, Command command) {
        addQuery(description, FileSystemCall.returnNothing(command));
    }
}
