package org.keelfs.metadata.checkpoint;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/** Encodes and finds length-delimited protobuf fields of up to 2 GiB, which a generated message would copy whole. */
public final class FieldCodec {
    private static final int PIECE_BYTES = 1 << 20;

    private FieldCodec() {}

    /** Encodes a repeated field one message at a time. Holding them all would lengthen a garbage collection pause. */
    public static ByteString encodeMessages(int fieldNumber, Stream<? extends MessageLite> messages) {
        ByteString encoded = ByteString.EMPTY;
        ByteString.Output piece = ByteString.newOutput();
        CodedOutputStream output = CodedOutputStream.newInstance(piece);
        try {
            for (Iterator<? extends MessageLite> iterator = messages.iterator(); iterator.hasNext(); ) {
                output.writeMessage(fieldNumber, iterator.next());
                if (piece.size() >= PIECE_BYTES) {
                    encoded = encoded.concat(piece.toByteString());
                    piece.reset();
                }
            }
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return encoded.concat(piece.toByteString());
    }

    /** Encodes a field that shares the memory of {@code value}. */
    static ByteString encodeBytes(int fieldNumber, ByteString value) {
        byte[] header = new byte[CodedOutputStream.computeUInt32Size(fieldNumber, value.size())];
        CodedOutputStream output = CodedOutputStream.newInstance(header);
        try {
            output.writeTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            output.writeUInt32NoTag(value.size());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return ByteString.copyFrom(header).concat(value);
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
