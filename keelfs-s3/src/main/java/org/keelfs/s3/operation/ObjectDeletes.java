package org.keelfs.s3.operation;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.eclipse.jetty.http.HttpStatus;
import org.keelfs.metadata.s3.proto.Invocation;
import org.keelfs.metadata.s3.proto.ObjectCondition;
import org.keelfs.metadata.s3.proto.ObjectName;
import org.keelfs.s3.cluster.RetryTimeouts;
import org.keelfs.s3.wire.S3Error;
import org.keelfs.s3.wire.S3Exception;
import org.keelfs.s3.wire.XmlList;
import org.keelfs.s3.wire.XmlWriter;

/** DeleteObject and DeleteObjects. Each key is one record, and deleting an absent one succeeds. */
final class ObjectDeletes {
    private static final int MAX_KEY_COUNT = 1000;
    private static final Set<String> SUPPORTED_FIELDS = Set.of("Key", "ETag");

    /** The errors that concern one key, and not the rest of its batch. */
    private static final Set<S3Error> KEY_ERRORS =
            Set.of(S3Error.ACCESS_DENIED, S3Error.PRECONDITION_FAILED, S3Error.OPERATION_ABORTED);

    private ObjectDeletes() {}

    static void deleteObject(Exchange exchange) throws IOException {
        ObjectCondition condition = ObjectHeaders.parseCondition(exchange.request());
        S3Error.NOT_IMPLEMENTED.require(!condition.getIfAbsent(), "A delete does not implement If-None-Match");
        exchange.client()
                .deleteObject(
                        exchange.getName(),
                        condition,
                        ObjectHeaders.parseInvocation(exchange.request()),
                        exchange.connection());
        exchange.response().setStatus(HttpStatus.NO_CONTENT_204);
    }

    static void deleteObjects(Exchange exchange) throws IOException {
        ObjectHeaders.requireNoCondition(exchange.request());
        XmlList list = XmlList.parseList(exchange.readDocument(/* checksumsBody= */ true), "Object", MAX_KEY_COUNT);
        for (Map<String, String> object : list.items()) {
            S3Error.MALFORMED_XML.require(object.containsKey("Key"), "An Object element has no Key");
            S3Error.NOT_IMPLEMENTED.require(
                    SUPPORTED_FIELDS.containsAll(object.keySet()),
                    "KeelFS implements only the elements Key and ETag, got " + object.keySet());
        }
        boolean quiet = Boolean.parseBoolean(list.fields().get("Quiet"));
        ObjectName.Builder name = exchange.createName("").toBuilder();
        Invocation invocation = ObjectHeaders.parseInvocation(exchange.request());
        XmlWriter xml = XmlWriter.createResult("DeleteResult");
        try (ResponsePadding padding = new ResponsePadding(exchange.response(), exchange.connection())) {
            for (Map<String, String> object : list.items()) {
                padding.checkDelivered();
                String key = requireNonNull(object.get("Key"));
                ObjectCondition.Builder condition = ObjectCondition.newBuilder();
                Optional.ofNullable(object.get("ETag"))
                        .map(ObjectHeaders::unquoteTag)
                        .ifPresent(condition::setIfMatch);
                RetryTimeouts.startShortTimeout();
                try {
                    exchange.client()
                            .deleteObject(
                                    name.setKey(key).build(), condition.build(), invocation, exchange.connection());
                    if (!quiet) {
                        xml.beginElement("Deleted").addField("Key", key).endElement();
                    }
                } catch (S3Exception e) {
                    if (!KEY_ERRORS.contains(e.getError())) {
                        throw e;
                    }
                    xml.beginElement("Error")
                            .addField("Key", key)
                            .addField("Code", e.getError().getCode())
                            .addField("Message", String.valueOf(e.getMessage()))
                            .endElement();
                }
            }
        }
        xml.sendDocument(exchange.response());
    }
}
