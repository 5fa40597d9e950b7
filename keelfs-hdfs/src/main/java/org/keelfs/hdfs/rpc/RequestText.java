package org.keelfs.hdfs.rpc;

import java.util.List;
import org.apache.hadoop.thirdparty.protobuf.Descriptors.FieldDescriptor;
import org.apache.hadoop.thirdparty.protobuf.Message;
import org.jspecify.annotations.Nullable;

/** Finds malformed UTF-8, which Hadoop's proto2 messages decode to U+FFFD, so that different names become equal. */
final class RequestText {
    private RequestText() {}

    /** Returns the name of a string field of {@code message}, or of a nested message, that is not valid UTF-8. */
    static @Nullable String findMalformedField(Message message) {
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            FieldDescriptor.JavaType type = field.getJavaType();
            if ((type != FieldDescriptor.JavaType.STRING && type != FieldDescriptor.JavaType.MESSAGE)
                    || !(field.isRepeated() || message.hasField(field))) {
                continue;
            }
            Object value = message.getField(field);
            for (Object element : value instanceof List<?> elements ? elements : List.of(value)) {
                String name = switch (element) {
                    case Message nested -> findMalformedField(nested);
                    case String text
                    when text.indexOf('\uFFFD') >= 0 && changesWhenEncoded(message, field) -> field.getName();
                    default -> null;
                };
                if (name != null) {
                    return name;
                }
            }
        }
        return null;
    }

    /** A parsed message keeps the bytes of a malformed string. */
    private static boolean changesWhenEncoded(Message message, FieldDescriptor field) {
        Message decoded =
                message.toBuilder().setField(field, message.getField(field)).buildPartial();
        return !decoded.toByteString().equals(message.toByteString());
    }
}
