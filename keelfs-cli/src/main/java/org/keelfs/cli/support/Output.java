package org.keelfs.cli.support;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints a command's data as text or, with {@code --json}, as JSON. Use it as a {@code @Mixin}. */
public final class Output {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Option(names = "--json", description = "Print JSON.")
    private boolean json;

    /**
     * Prints {@code data} as one line of JSON, or else the result of {@code textFormatter}.
     *
     * @param data a protobuf message, a record, or a list or map of these
     */
    public <T> void print(T data, Function<T, String> textFormatter) {
        PrintWriter writer = spec.commandLine().getOut();
        writer.println(json ? formatJson(data) : textFormatter.apply(data).stripTrailing());
        writer.flush();
    }

    public static String formatJson(Object data) {
        Gson gson = new GsonBuilder()
                .serializeNulls()
                .disableHtmlEscaping()
                .registerTypeHierarchyAdapter(Message.class, (com.google.gson.JsonSerializer<Message>)
                        (message, type, context) -> context.serialize(convertFields(message)))
                .registerTypeAdapter(EnumValueDescriptor.class, (com.google.gson.JsonSerializer<EnumValueDescriptor>)
                        (value, type, context) -> context.serialize(value.getName()))
                .create();
        return gson.toJson(data);
    }

    /** Protobuf's own JSON mapping would print 64-bit integers as strings, and omit fields that have default values. */
    private static Map<String, @Nullable Object> convertFields(Message message) {
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            boolean absent = field.hasPresence() && !message.hasField(field);
            fields.put(field.getJsonName(), absent ? null : message.getField(field));
        }
        return fields;
    }
}
