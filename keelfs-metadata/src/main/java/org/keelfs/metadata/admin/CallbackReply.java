package org.keelfs.metadata.admin;

import java.util.function.Consumer;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.Reply;

/** A reply made of two functions. */
public record CallbackReply<R>(Consumer<R> onSuccess, Consumer<ClientException> onFailure) implements Reply<R> {
    @Override
    public void succeed(R result) {
        onSuccess.accept(result);
    }

    @Override
    public void fail(ClientException error) {
        onFailure.accept(error);
    }
}
