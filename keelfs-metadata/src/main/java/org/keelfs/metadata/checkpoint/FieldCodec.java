package org.keelfs.metadata.checkpoint;

import com.google.common.collect.Iterators;
import com.google.common.io.ByteSource;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Encodes and finds length-delimited protobuf fields of up to 2 GiB, which a generated message would copy whole. */
public final class FieldCodec {
    private static final int PIECE_MESSAGE_COUNT = 256;

    private FieldCodec() {}

    /** Returns a repeated field that is encoded while it is read. Each read, and each query of its size, calls {@code messages}. */
    public static ByteSource encodeMessages(int fieldNumber, Supplier<Stream<? extends MessageLite>> messages) {
        return new ByteSource() {
            @Override
            public InputStream openStream() throws IOException {
                Iterable<ByteSource> pieces = () -> Iterators.transform(
                        Iterators.partition(messages.get().iterator(), PIECE_MESSAGE_COUNT),
                        piece -> encodePiece(fieldNumber, piece));
                return ByteSource.concat(pieces).openStream();
            }

            @Override
            public long size() {
                return computeSize(fieldNumber, messages.get());
            }
        };
    }

    /** Returns a source that shares the memory of {@code bytes}. */
    public static ByteSource wrapBytes(ByteString bytes) {
        return new ByteSource() {
            @Override
            public InputStream openStream() {
                return bytes.newInput();
            }

            @Override
            public long size() {
                return bytes.size();
            }
        };
    }

    /** Returns all of {@code source}, which does no I/O. */
    public static ByteString readBytes(ByteSource source) {
        try (InputStream input = source.openStream()) {
            return ByteString.readFrom(input);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Encodes a field without reading {@code value}. */
    static ByteSource encodeBytes(int fieldNumber, ByteSource value) {
        try {
            int size = Math.toIntExact(value.size());
            byte[] header = new byte[CodedOutputStream.computeUInt32Size(fieldNumber, size)];
            CodedOutputStream output = CodedOutputStream.newInstance(header);
            output.writeTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            output.writeUInt32NoTag(size);
            return ByteSource.concat(ByteSource.wrap(header), value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static ByteSource encodePiece(int fieldNumber, List<? extends MessageLite> messages) {
        byte[] piece = new byte[Math.toIntExact(computeSize(fieldNumber, messages.stream()))];
        CodedOutputStream output = CodedOutputStream.newInstance(piece);
        try {
            for (MessageLite message : messages) {
                output.writeMessage(fieldNumber, message);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return ByteSource.wrap(piece);
    }

    private static long computeSize(int fieldNumber, Stream<? extends MessageLite> messages) {
        return messages.mapToLong(message -> CodedOutputStream.computeMessageSize(fieldNumber, message))
                .sum();
    }

    /** Returns the values of a field, which share the memory of {@code message}. */
    static List<ByteString> findValues(ByteString message, int fieldNumber) throws InvalidProtocolBufferException {
        List<ByteString> values = new ArrayList<>();
        CodedInputStream input = CodedInputStream.newInstance(message.newInput());
        try {
            for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
                if (WireFormat.getTagFieldNumber(tag) == fieldNumber
                        && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                    int length = input.readRawVarint32();
                    int offset = input.getTotalBytesRead();
                    if (length < 0 || length > message.size() - offset) {
                        throw new IOException(
                                "field " + fieldNumber + " at offset " + offset + " has length " + length);
                    }
                    input.skipRawBytes(length);
                    values.add(message.substring(offset, offset + length));
                } else {
                    input.skipField(tag);
                }
            }
        } catch (IOException e) {
            throw new InvalidProtocolBufferException(e);
        }
        return values;
    }
}
