package org.keelfs.test.differential;

import static org.keelfs.test.differential.CallGenerator.BLOCK_BYTES;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Options.Rename;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.protocol.HdfsConstants;
import org.keelfs.test.differential.FileSystemCall.Command;

/** Calls that set quotas, reach them and exceed them. The usage is compared after each. */
final class QuotaCalls {
    private static final long UNCHANGED = HdfsConstants.QUOTA_DONT_SET;

    private QuotaCalls() {}

    static List<FileSystemCall> listCalls(Path root) {
        Path limited = new Path(root, "limited");
        Path file = new Path(limited, "file");
        Path outside = new Path(root, "outside");
        Path small = new Path(limited, "small");
        List<Command> commands = List.of(
                fs -> fs.setQuota(limited, 3, UNCHANGED),
                fs -> writeFile(fs, file, 100),
                fs -> writeFile(fs, outside, 3 * BLOCK_BYTES),
                fs -> fs.setQuota(file, 3, UNCHANGED),
                fs -> fs.setQuota(limited, 3, UNCHANGED),
                fs -> fs.mkdirs(new Path(limited, "a")),
                fs -> fs.mkdirs(new Path(limited, "b")),
                fs -> writeFile(fs, small, 1),
                fs -> fs.rename(outside, limited),
                fs -> fs.rename(outside, small, Rename.NONE),
                fs -> fs.rename(new Path(limited, "a"), new Path(limited, "b")),
                fs -> writeFile(fs, file, 200),
                fs -> fs.setQuota(limited, HdfsConstants.QUOTA_RESET, 4L * BLOCK_BYTES),
                fs -> fs.rename(outside, limited),
                fs -> writeFile(fs, file, 2 * BLOCK_BYTES - 1),
                fs -> fs.setReplication(file, (short) 3),
                fs -> writeFile(fs, small, 1),
                fs -> fs.setQuota(limited, UNCHANGED, 1),
                fs -> fs.append(file).close(),
                fs -> fs.setReplication(file, (short) 1),
                fs -> fs.truncate(file, BLOCK_BYTES),
                fs -> fs.delete(file, false),
                fs -> fs.setQuota(limited, UNCHANGED, HdfsConstants.QUOTA_RESET),
                fs -> fs.rename(outside, limited));
        List<FileSystemCall> calls = new ArrayList<>();
        for (int index = 0; index < commands.size(); index++) {
            calls.add(new FileSystemCall(
                    CallGenerator.SUPERUSER, "command " + index, FileSystemCall.returnNothing(commands.get(index))));
            calls.add(new FileSystemCall(
                    "alice",
                    "usage after command " + index,
                    fs -> List.of(fs.getQuotaUsage(limited), fs.getContentSummary(limited))));
        }
        calls.add(new FileSystemCall(
                "alice", "setQuota", FileSystemCall.returnNothing(fs -> fs.setQuota(limited, 9, 9))));
        return calls;
    }

    private static void writeFile(FileSystem fileSystem, Path path, int length) throws IOException {
        try (OutputStream output = fileSystem.create(path, true, 4096, (short) 2, BLOCK_BYTES)) {
            output.write(new byte[length]);
        }
    }
}
