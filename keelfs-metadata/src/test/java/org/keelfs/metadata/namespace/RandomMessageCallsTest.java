package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.lang.reflect.Constructor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;

/** Sends random arguments to the calls of the S3 gateway and the feed, which any user can reach. A handler that throws fails the simulation. */
class RandomMessageCallsTest extends NamespaceFixture {
    private static final int CALL_COUNT = 5000;
    private static final List<String> DIRECTORIES =
            List.of("/data", "/data", "/data", "/", "/data/d", "/data/.snapshot/s", "/data/f", "");
    private static final List<String> TEXTS = List.of(
            "",
            "f",
            "d",
            "d/",
            "d/g",
            "open",
            "f/x",
            "/",
            "//",
            "..",
            ".snapshot/s/f",
            ".s3-uploads/",
            "/data",
            "/data/f",
            "1",
            "*",
            "\0",
            "x".repeat(300),
            WRITER);
    private static final List<Long> NUMBERS = List.of(
            0L, 1L, 2L, 3L, 4L, 5L, 6L, 1000L, 1L << 20, -1L, (long) Integer.MAX_VALUE, Long.MAX_VALUE, Long.MIN_VALUE);

    private SplittableRandom random;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void answersEveryCallAndKeepsTheLogReplayable(long seed) throws ReflectiveOperationException {
        random = new SplittableRandom(seed);
        makeDirectory("/data", 0777);
        addBucket("/data");
        writeFile("/data/f", 1);
        writeFile("/data/d/g", 3 * BLOCK_SIZE);
        startFile("/data/open");
        call(new ClientRequest.AllowSnapshots("/data"));
        call(new ClientRequest.CreateSnapshot("/data", "s"));
        List<Constructor<?>> constructors = Arrays.stream(ClientRequest.class.getDeclaredClasses())
                .flatMap(type -> Arrays.stream(type.getConstructors()))
                .filter(constructor -> constructor.getParameterCount() == 1
                        && Message.class.isAssignableFrom(constructor.getParameterTypes()[0]))
                .sorted(Comparator.comparing(Constructor::getName))
                .toList();

        List<CompletableFuture<Object>> answers = new ArrayList<>();
        for (int count = 0; count < CALL_COUNT; count++) {
            Constructor<?> constructor = drawElement(constructors);
            var builder = (Message.Builder)
                    constructor.getParameterTypes()[0].getMethod("newBuilder").invoke(null);
            user = drawElement(List.of(SUPERUSER, "alice"));
            answers.add(submit((ClientRequest<?>) constructor.newInstance(drawMessage(builder))));
            simulation.runFor(Duration.ofMillis(10));
        }
        simulation.runFor(Duration.ofMinutes(1));

        assertThat(answers)
                .allMatch(CompletableFuture::isDone)
                .anyMatch(answer -> !(answer.join() instanceof ClientException));
        failOver();
    }

    private Message drawMessage(Message.Builder builder) {
        for (FieldDescriptor field : builder.getDescriptorForType().getFields()) {
            if (field.isRepeated()) {
                for (int count = random.nextInt(3); count > 0; count--) {
                    builder.addRepeatedField(field, drawValue(builder, field));
                }
            } else if (field.getName().matches("name|directory|key|commit") || random.nextInt(3) == 0) {
                builder.setField(field, drawValue(builder, field));
            }
        }
        return builder.build();
    }

    private Object drawValue(Message.Builder builder, FieldDescriptor field) {
        return switch (field.getJavaType()) {
            case INT -> drawElement(NUMBERS).intValue();
            case LONG -> drawElement(NUMBERS);
            case BOOLEAN -> random.nextBoolean();
            case STRING -> drawElement(field.getName().equals("directory") ? DIRECTORIES : TEXTS);
            case BYTE_STRING -> ByteString.copyFromUtf8(drawElement(TEXTS));
            case ENUM -> field.getEnumType().findValueByNumberCreatingIfUnknown(random.nextInt(6));
            case MESSAGE -> drawMessage(builder.newBuilderForField(field));
            case FLOAT, DOUBLE -> field.getDefaultValue();
        };
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
