package org.keelfs.bench.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;

/** Several child JVMs of one kind, which are called concurrently. */
public final class ChildGroup<T> implements AutoCloseable {
    /** A call on the child with the given index. */
    public interface ChildFunction<T, R> {
        R apply(T child, int index) throws IOException;
    }

    /** A call without a result. */
    public interface ChildAction<T> {
        void run(T child, int index) throws IOException;
    }

    private final List<ChildJvm<T>> children = new ArrayList<>();

    /** Starts {@code count} children, which log to {@code logPrefix-INDEX.log}. */
    public ChildGroup(Class<T> type, String className, int count, List<String> jvmOptions, Path logPrefix)
            throws IOException {
        for (int index = 0; index < count; index++) {
            children.add(new ChildJvm<>(type, className, jvmOptions, Path.of(logPrefix + "-" + index + ".log")));
        }
    }

    public int getCount() {
        return children.size();
    }

    public T getRemote(int index) {
        return children.get(index).getRemote();
    }

    /** Calls {@code function} with each child and its index, and returns the results in that order. */
    public <R> List<R> callAll(ChildFunction<T, R> function) {
        List<CompletableFuture<R>> calls = IntStream.range(0, children.size())
                .mapToObj(index ->
                        CompletableFuture.supplyAsync(() -> callChild(function, index), Thread::startVirtualThread))
                .toList();
        try {
            return calls.stream().map(CompletableFuture::join).toList();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    public void runAll(ChildAction<T> action) {
        callAll((child, index) -> {
            action.run(child, index);
            return index;
        });
    }

    @Override
    public void close() {
        children.forEach(ChildJvm::close);
    }

    private <R> R callChild(ChildFunction<T, R> function, int index) {
        try {
            return function.apply(getRemote(index), index);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
