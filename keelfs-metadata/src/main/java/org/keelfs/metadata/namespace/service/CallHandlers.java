package org.keelfs.metadata.namespace.service;

import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.BooleanChange;
import org.keelfs.metadata.api.ClientRequest.Change;
import org.keelfs.metadata.api.ClientRequest.Query;
import org.keelfs.metadata.api.ClientRequest.VoidChange;
import org.keelfs.metadata.api.Done;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.namespace.call.Call;
import org.keelfs.metadata.retry.CallOutcome;

/** The handler of each type of {@link ClientRequest}. Each domain adds its own. Used on the apply thread. */
final class CallHandlers {
    @FunctionalInterface
    interface Handler<Q, R> {
        /** Returns the result, or null if it holds the call and will answer or resume it later. */
        @Nullable
        R handle(Call call, Q request) throws ClientException;
    }

    @FunctionalInterface
    interface RetryHandler<Q, R> {
        /** Returns the result of a change whose earlier attempt had {@code outcome}. */
        R repeatResult(Call call, Q request, CallOutcome outcome) throws ClientException;
    }

    private final IdentityHashMap<Class<?>, Handler<?, ?>> handlersByType = new IdentityHashMap<>();
    private final IdentityHashMap<Class<?>, RetryHandler<?, ?>> retryHandlersByType = new IdentityHashMap<>();

    <R, Q extends Query<R>> CallHandlers addQuery(Class<Q> type, Handler<Q, R> handler) {
        handlersByType.put(type, handler);
        return this;
    }

    <R, Q extends Change<R>> CallHandlers addChange(
            Class<Q> type, Handler<Q, R> handler, RetryHandler<Q, R> retryHandler) {
        handlersByType.put(type, handler);
        retryHandlersByType.put(type, retryHandler);
        return this;
    }

    <Q extends VoidChange> CallHandlers addVoidChange(Class<Q> type, Handler<Q, Done> handler) {
        return addChange(type, handler, (_, _, _) -> Done.INSTANCE);
    }

    <Q extends BooleanChange> CallHandlers addBooleanChange(Class<Q> type, Handler<Q, Boolean> handler) {
        return addChange(type, handler, (_, _, _) -> true);
    }

    /** Fails unless every request type that implements {@code type} has a handler. */
    void checkComplete(Class<?> type) {
        if (type.isSealed()) {
            for (Class<?> subtype : type.getPermittedSubclasses()) {
                checkComplete(subtype);
            }
        } else if (!handlersByType.containsKey(type)) {
            throw new IllegalStateException("request type " + type.getSimpleName() + " has no handler");
        }
    }

    @SuppressWarnings({"unchecked", "NullAway"
    }) // The add methods tie the types together, and checkComplete has passed.
    <R> @Nullable R handle(Call call, ClientRequest<R> request) throws ClientException {
        return ((Handler<ClientRequest<R>, R>) handlersByType.get(request.getClass())).handle(call, request);
    }

    @SuppressWarnings({"unchecked", "NullAway"
    }) // The add methods tie the types together, and checkComplete has passed.
    <R> R repeatResult(Call call, Change<R> change, CallOutcome outcome) throws ClientException {
        return ((RetryHandler<Change<R>, R>) retryHandlersByType.get(change.getClass()))
                .repeatResult(call, change, outcome);
    }

    /** Returns {@code outcome} if its edit has the field number {@code editType}. */
    static CallOutcome requireType(CallOutcome outcome, int editType) throws ClientException {
        if (outcome.editType() != editType) {
            throw new ClientException(ErrorKind.IO, "The client has already used this call id for a different method");
        }
        return outcome;
    }
}
