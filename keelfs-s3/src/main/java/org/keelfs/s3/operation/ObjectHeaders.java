package org.keelfs.s3.operation;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.keelfs.metadata.s3.proto.CommitObjectRequest;
import org.keelfs.metadata.s3.proto.Invocation;
import org.keelfs.metadata.s3.proto.ObjectAttributes;
import org.keelfs.metadata.s3.proto.ObjectCondition;
import org.keelfs.metadata.s3.proto.ObjectName;
import org.keelfs.s3.body.ChecksumAlgorithm;
import org.keelfs.s3.signature.SignatureChain;
import org.keelfs.s3.wire.S3Error;
import org.keelfs.s3.wire.S3Exception;
import org.keelfs.s3.wire.S3Request;
import org.keelfs.s3.wire.XmlWriter;

/** Converts between the headers of requests and responses, and what is stored with an object. */
final class ObjectHeaders {
    static final List<String> STANDARD_NAMES = List.of(
            "cache-control", "content-disposition", "content-encoding", "content-language", "content-type", "expires");

    private static final String METADATA_PREFIX = "x-amz-meta-";
    private static final int MAX_METADATA_BYTES = 2048;
    private static final int MAX_STORED_BYTES = 8192;
    private static final int MAX_REQUEST_ID_LENGTH = 64;
    private static final String INVOCATION_ID = "amz-sdk-invocation-id";
    private static final Pattern ATTEMPT = Pattern.compile("\\battempt=([0-9]{1,9})");
    private static final Pattern DELTA_LOG_ENTRY = Pattern.compile("(^|/)_delta_log/[0-9]{20}\\.json$");
    private static final Pattern HEADER_NAME = Pattern.compile("[-!#$%&'*+.^_`|~0-9a-z]+");

    private ObjectHeaders() {}

    /** Returns the headers of {@code request} that a later read returns. */
    static ObjectAttributes.Builder parseAttributes(S3Request request) throws S3Exception {
        ObjectAttributes.Builder attributes = ObjectAttributes.newBuilder();
        int metadataBytes = 0;
        for (Map.Entry<String, String> header : request.headers().entrySet()) {
            String name = header.getKey();
            String value = header.getValue();
            if (name.startsWith(METADATA_PREFIX)) {
                // A presigned URL can state any name.
                S3Error.INVALID_ARGUMENT.require(
                        HEADER_NAME.matcher(name).matches(), "'" + name + "' is not a header name");
                metadataBytes += name.length() - METADATA_PREFIX.length() + value.length();
            } else if (name.equals("content-encoding")) {
                value = removeTransferCoding(value);
            }
            if (name.startsWith(METADATA_PREFIX) || (STANDARD_NAMES.contains(name) && !value.isEmpty())) {
                attributes.addHeadersBuilder().setName(name).setValue(value);
            }
        }
        S3Error.METADATA_TOO_LARGE.require(
                metadataBytes <= MAX_METADATA_BYTES && attributes.build().getSerializedSize() <= MAX_STORED_BYTES,
                "User metadata may have " + MAX_METADATA_BYTES + " bytes, and all stored headers " + MAX_STORED_BYTES);
        return attributes;
    }

    /** Returns the commit of a whole object, with the conditions of the request. */
    static CommitObjectRequest createCommit(Exchange exchange, ObjectName name, ObjectAttributes.Builder attributes)
            throws S3Exception {
        CommitObjectRequest.Builder commit =
                CommitObjectRequest.newBuilder().setName(name).setAttributes(attributes);
        // A multipart upload can be completed only once.
        if (name.getUploadId().isEmpty()) {
            commit.setInvocation(parseInvocation(exchange.request()));
        }
        ObjectCondition condition = parseCondition(exchange.request());
        if (!condition.equals(ObjectCondition.getDefaultInstance())) {
            String requestId = getRequestId(exchange);
            commit.setCondition(condition);
            if (attributes.getRequestId().isEmpty() && requestId.length() <= MAX_REQUEST_ID_LENGTH) {
                commit.getAttributesBuilder().setRequestId(requestId);
            }
        }
        return commit.build();
    }

    /** The result has no id unless the request is an AWS SDK's. */
    static Invocation parseInvocation(S3Request request) {
        String id = request.getHeader(INVOCATION_ID);
        Matcher attempt = ATTEMPT.matcher(request.getHeader("amz-sdk-request"));
        return Invocation.newBuilder()
                .setId(id.length() <= MAX_REQUEST_ID_LENGTH ? id : "")
                .setAttempt(attempt.find() ? Math.max(1, Integer.parseInt(attempt.group(1))) : 1)
                .build();
    }

    /** Returns the condition of a change. */
    static ObjectCondition parseCondition(S3Request request) throws S3Exception {
        ObjectCondition.Builder condition = ObjectCondition.newBuilder();
        String ifNoneMatch = request.findHeader("if-none-match");
        if (ifNoneMatch != null) {
            S3Error.NOT_IMPLEMENTED.require(unquoteTag(ifNoneMatch).equals("*"), "If-None-Match of a change must be *");
            condition.setIfAbsent(true);
        }
        String ifMatch = request.findHeader("if-match");
        if (ifMatch != null) {
            condition.setIfMatch(unquoteTag(ifMatch));
        }
        return condition.build();
    }

    /** Refuses a condition on an operation that cannot decide one. */
    static void requireNoCondition(S3Request request) throws S3Exception {
        S3Error.NOT_IMPLEMENTED.require(
                parseCondition(request).equals(ObjectCondition.getDefaultInstance()),
                "This operation does not implement If-Match or If-None-Match");
    }

    static boolean isStoredName(String name) {
        return name.startsWith(METADATA_PREFIX) || STANDARD_NAMES.contains(name);
    }

    static String unquoteTag(String tag) {
        return CharMatcher.is('"').trimFrom(tag.strip());
    }

    static void putETag(Exchange exchange, ObjectAttributes attributes) {
        exchange.putHeader("ETag", '"' + attributes.getEtag() + '"');
    }

    static void putChecksum(Exchange exchange, ObjectAttributes attributes) {
        if (!attributes.getChecksum().isEmpty()) {
            exchange.putHeader(
                    ChecksumAlgorithm.HEADER_PREFIX
                            + attributes.getChecksumAlgorithm().toLowerCase(Locale.ROOT),
                    attributes.getChecksum());
            exchange.putHeader("x-amz-checksum-type", getChecksumType(attributes));
        }
    }

    static XmlWriter addChecksum(XmlWriter xml, ObjectAttributes attributes) {
        return xml.addOptionalField("Checksum" + attributes.getChecksumAlgorithm(), attributes.getChecksum());
    }

    /** Returns an empty string without an algorithm. */
    static String getChecksumType(ObjectAttributes attributes) {
        if (attributes.getChecksumAlgorithm().isEmpty()) {
            return "";
        }
        return attributes.getCompositeChecksum() ? "COMPOSITE" : "FULL_OBJECT";
    }

    /**
     * Returns what all attempts of a request share, or an empty string. deltalake sends no invocation id, but repeats its signed
     * request. Two requests have one signature if their bytes, access key and second are equal, so that identifies only an entry of
     * a Delta log, whose bytes are unique. The writers of a lock file may all send the same bytes.
     */
    private static String getRequestId(Exchange exchange) {
        String invocationId = exchange.request().getHeader(INVOCATION_ID);
        SignatureChain signatures = exchange.caller().signatures();
        return invocationId.isEmpty()
                        && signatures != null
                        && DELTA_LOG_ENTRY.matcher(exchange.request().key()).find()
                ? signatures.getHeadSignature()
                : invocationId;
    }

    private static String removeTransferCoding(String contentEncoding) {
        return Splitter.on(',')
                .splitToStream(contentEncoding)
                .filter(coding -> !coding.strip().equals("aws-chunked"))
                .collect(Collectors.joining(","))
                .strip();
    }
}
