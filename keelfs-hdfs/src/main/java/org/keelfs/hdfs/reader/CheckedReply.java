package org.keelfs.hdfs.reader;

import java.util.function.Consumer;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ForwardingReply;
import org.keelfs.metadata.api.Reply;

/**
 * Runs a check on a result just before it is sent. The result is still encoded and batched on the caller's thread. A prepared
 * result can be discarded, so the check, which may have side effects, does not run earlier.
 */
final class CheckedReply<R> extends ForwardingReply<R> {
    interface Check<R> {
        /** Returns {@code result} itself, or the result to send instead. */
        R apply(R result) throws ClientException;
    }

    private final Check<R> check;
    private final Consumer<ClientException> failureHandler;

    /** {@code failureHandler} receives a failure of the call, but none of {@code check}. */
    CheckedReply(Reply<R> reply, Check<R> check, Consumer<ClientException> failureHandler) {
        super(reply);
        this.check = check;
        this.failureHandler = failureHandler;
    }

    CheckedReply(Reply<R> reply, Check<R> check) {
        this(reply, check, reply::fail);
    }

    @Override
    public void succeed(R result) {
        sendChecked(result, () -> delegate.succeed(result));
    }

    @Override
    public Runnable prepare(R result) {
        Runnable sender = delegate.prepare(result);
        return () -> sendChecked(result, sender);
    }

    @Override
    public void fail(ClientException error) {
        failureHandler.accept(error);
    }

    @SuppressWarnings("ReferenceEquality") // The prepared response encodes that instance.
    private void sendChecked(R result, Runnable sender) {
        try {
            R checked = check.apply(result);
            if (checked == result) {
                sender.run();
            } else {
                delegate.succeed(checked);
            }
        } catch (ClientException refusal) {
            delegate.fail(refusal);
        }
    }
}
