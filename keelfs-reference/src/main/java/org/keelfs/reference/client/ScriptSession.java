package org.keelfs.reference.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketTimeoutException;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A connection to a driver script. A request has three fields (operation, path, argument) and a reply two (status,
 * result). Each field is a 4-byte big-endian length and that many bytes. Numbers are decimal text.
 */
final class ScriptSession implements ClientSession {
    private static final byte[] EMPTY = new byte[0];

    private final SocketChannel channel;
    private final Duration timeout;
    private final DataInputStream input;
    private final DataOutputStream output;

    ScriptSession(SocketChannel channel, Duration timeout) {
        this.channel = channel;
        this.timeout = timeout;
        input = new DataInputStream(new BufferedInputStream(Channels.newInputStream(channel)));
        output = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(channel)));
    }

    @Override
    public void writeFile(String path, byte[] contents) throws IOException {
        sendRequest("write", path, contents);
    }

    @Override
    public byte[] readFile(String path) throws IOException {
        return sendRequest("read", path, EMPTY);
    }

    @Override
    public long getFileLength(String path) throws IOException {
        return Long.parseLong(new String(sendRequest("length", path, EMPTY), UTF_8));
    }

    @Override
    public void renameFile(String path, String targetPath) throws IOException {
        sendRequest("rename", path, targetPath.getBytes(UTF_8));
    }

    @Override
    public void deleteFile(String path) throws IOException {
        sendRequest("delete", path, EMPTY);
    }

    @Override
    public void writeStream(String path, byte[] bytes) throws IOException {
        sendRequest("write-stream", path, bytes);
    }

    @Override
    public byte[] readStream(String path, int byteCount) throws IOException {
        return sendRequest("read-stream", path, Integer.toString(byteCount).getBytes(UTF_8));
    }

    @Override
    public void closeStreams() throws IOException {
        sendRequest("close-streams", "/", EMPTY);
    }

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private byte[] sendRequest(String operation, String path, byte[] argument) throws IOException {
        // A Unix domain socket has no read timeout, but closing it ends the read.
        CompletableFuture<Boolean> timer =
                new CompletableFuture<Boolean>().completeOnTimeout(true, timeout.toNanos(), TimeUnit.NANOSECONDS);
        var _ = timer.thenRun(this::close);
        try {
            for (byte[] field : List.of(operation.getBytes(UTF_8), path.getBytes(UTF_8), argument)) {
                output.writeInt(field.length);
                output.write(field);
            }
            output.flush();
            String status = new String(readField(), UTF_8);
            byte[] result = readField();
            if (status.equals("ok")) {
                return result;
            }
            String message = operation + " " + path + ": " + new String(result, UTF_8);
            throw status.equals("not-found") ? new FileNotFoundException(message) : new IOException(message);
        } catch (ClosedChannelException _) {
            throw new SocketTimeoutException(operation + " " + path + " did not end within " + timeout);
        } finally {
            timer.cancel(false);
        }
    }

    private byte[] readField() throws IOException {
        byte[] field = new byte[input.readInt()];
        input.readFully(field);
        return field;
    }
}
