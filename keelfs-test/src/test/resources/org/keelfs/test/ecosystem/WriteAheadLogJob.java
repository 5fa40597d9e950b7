import java.util.Arrays;
import java.util.Random;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.io.asyncfs.AsyncFSOutput;
import org.apache.hadoop.hbase.io.asyncfs.AsyncFSOutputHelper;
import org.apache.hadoop.hbase.io.asyncfs.monitor.StreamSlowMonitor;
import org.apache.hadoop.hbase.util.RecoverLeaseFSUtils;
import org.apache.hbase.thirdparty.io.netty.channel.EventLoopGroup;
import org.apache.hbase.thirdparty.io.netty.channel.nio.NioEventLoopGroup;
import org.apache.hbase.thirdparty.io.netty.channel.socket.nio.NioSocketChannel;

/**
 * Writes two logs with the output of HBase's default write-ahead log, which sends each packet to every node itself. It closes
 * one, and has another client recover the other, as after a region server's failure.
 */
public final class WriteAheadLogJob {
    private static final int RECORD_BYTES = 700;

    public static void main(String[] arguments) throws Exception {
        Configuration configuration = new Configuration();
        FileSystem writer = FileSystem.get(configuration);
        FileSystem reader = FileSystem.newInstance(configuration);
        byte[] contents = new byte[500 * RECORD_BYTES];
        new Random(1).nextBytes(contents);
        EventLoopGroup eventLoops = new NioEventLoopGroup(1);
        try {
            for (boolean recovers : new boolean[] {false, true}) {
                Path path = new Path(arguments[0], "log-" + recovers);
                AsyncFSOutput output = AsyncFSOutputHelper.createOutput(
                        writer, path, false, true, (short) 3, 1 << 20, eventLoops, NioSocketChannel.class,
                        StreamSlowMonitor.create(configuration, "log"), false);
                for (int offset = 0; offset < contents.length; offset += RECORD_BYTES) {
                    output.write(contents, offset, RECORD_BYTES);
                    output.flush(offset / RECORD_BYTES % 10 == 0).get();
                }
                verifyFile(reader, path, contents);
                if (recovers) {
                    RecoverLeaseFSUtils.recoverFileLease(reader, path, configuration);
                    output.write(contents, 0, RECORD_BYTES);
                    if (output.flush(true).handle((_, failure) -> failure == null).get()) {
                        throw new IllegalStateException("A flush succeeded after the recovery of " + path);
                    }
                } else {
                    output.close();
                }
                verifyFile(reader, path, contents);
            }
        } finally {
            eventLoops.shutdownGracefully();
        }
    }

    private static void verifyFile(FileSystem fileSystem, Path path, byte[] expected) throws Exception {
        try (var input = fileSystem.open(path)) {
            if (!Arrays.equals(input.readAllBytes(), expected)) {
                throw new IllegalStateException(path + " differs from the " + expected.length + " flushed bytes");
            }
        }
    }
}
