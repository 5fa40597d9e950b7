import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.URI;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.HdfsConfiguration;

/** Serves ScriptSession's protocol with the Hadoop client on the class path. Arguments: SOCKET URI. Runs on JDK 17. */
public final class JavaDriver {
    private FSDataOutputStream outputStream;
    private FSDataInputStream inputStream;

    public static void main(String[] arguments) throws IOException {
        ProcessHandle.current().parent().orElseThrow().onExit().thenRun(() -> Runtime.getRuntime().halt(1));
        Configuration configuration = new HdfsConfiguration();
        URI uri = URI.create(arguments[1]);
        ServerSocketChannel listener =
                ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(UnixDomainSocketAddress.of(arguments[0]), 1024);
        System.out.println("driver is listening");
        while (true) {
            SocketChannel channel = listener.accept();
            new Thread(() -> new JavaDriver().serveSession(channel, uri, configuration)).start();
        }
    }

    private void serveSession(SocketChannel channel, URI uri, Configuration configuration) {
        // Naming the user creates a UserGroupInformation, and with it a connection, for this session alone.
        try (channel;
                FileSystem fileSystem = FileSystem.newInstance(uri, configuration, System.getenv("HADOOP_USER_NAME"))) {
            DataInputStream input = new DataInputStream(new BufferedInputStream(Channels.newInputStream(channel)));
            DataOutputStream output = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(channel)));
            while (true) {
                String operation = new String(readField(input), UTF_8);
                String path = new String(readField(input), UTF_8);
                byte[] argument = readField(input);
                String status = "ok";
                byte[] result;
                try {
                    result = runOperation((DistributedFileSystem) fileSystem, operation, new Path(path), argument);
                } catch (IOException | RuntimeException e) {
                    status = e instanceof FileNotFoundException ? "not-found" : "error";
                    result = e.toString().getBytes(UTF_8);
                    if (operation.contains("stream")) {
                        outputStream = null;
                        inputStream = null;
                    }
                }
                for (byte[] field : List.of(status.getBytes(UTF_8), result)) {
                    output.writeInt(field.length);
                    output.write(field);
                }
                output.flush();
            }
        } catch (IOException | InterruptedException e) {
            System.out.println("session ended: " + e);
        }
    }

    private byte[] runOperation(DistributedFileSystem fileSystem, String operation, Path path, byte[] argument)
            throws IOException {
        switch (operation) {
            case "write" -> {
                try (FSDataOutputStream file = fileSystem.create(path)) {
                    file.write(argument);
                }
            }
            case "read" -> {
                try (FSDataInputStream file = fileSystem.open(path)) {
                    return file.readAllBytes();
                }
            }
            case "length" -> {
                return Long.toString(fileSystem.getFileStatus(path).getLen()).getBytes(UTF_8);
            }
            case "rename" -> fileSystem.rename(path, new Path(new String(argument, UTF_8)), Options.Rename.OVERWRITE);
            case "delete" -> {
                if (!fileSystem.delete(path, false)) {
                    throw new FileNotFoundException(path.toString());
                }
            }
            case "write-stream" -> {
                if (outputStream == null) {
                    outputStream = fileSystem.create(path);
                }
                outputStream.write(argument);
                outputStream.hflush();
            }
            case "read-stream" -> {
                if (inputStream == null) {
                    inputStream = fileSystem.open(path);
                }
                return inputStream.readNBytes(Integer.parseInt(new String(argument, UTF_8)));
            }
            case "close-streams" -> {
                try (Closeable output = outputStream;
                        Closeable input = inputStream) {
                    outputStream = null;
                    inputStream = null;
                }
            }
            default -> throw new IllegalArgumentException("unknown operation " + operation);
        }
        return new byte[0];
    }

    private static byte[] readField(DataInputStream input) throws IOException {
        byte[] field = new byte[input.readInt()];
        input.readFully(field);
        return field;
    }
}
