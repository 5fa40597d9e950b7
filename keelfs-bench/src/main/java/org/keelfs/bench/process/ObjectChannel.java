package org.keelfs.bench.process;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;

/** Serialized objects between the driver and a JVM that it started itself. */
final class ObjectChannel implements Closeable {
    private final SocketChannel socket;
    private final ObjectOutputStream output;
    private final ObjectInputStream input;

    ObjectChannel(SocketChannel socket) throws IOException {
        this.socket = socket;
        output = new ObjectOutputStream(new BufferedOutputStream(Channels.newOutputStream(socket)));
        output.flush();
        input = new ObjectInputStream(new BufferedInputStream(Channels.newInputStream(socket)));
    }

    void send(Object message) throws IOException {
        output.writeObject(message);
        output.reset();
        output.flush();
    }

    Object receive() throws IOException, ClassNotFoundException {
        return input.readObject();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
