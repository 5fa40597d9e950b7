package org.keelfs.s3.operation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import org.apache.commons.io.input.ProxyInputStream;
import org.keelfs.metadata.namespace.object.ObjectPaths;
import org.keelfs.metadata.s3.proto.CommitObjectRequest;
import org.keelfs.metadata.s3.proto.ObjectAttributes;
import org.keelfs.metadata.s3.proto.ObjectName;
import org.keelfs.s3.body.ChecksumAlgorithm;
import org.keelfs.s3.body.Payload;
import org.keelfs.s3.cluster.ObjectReader;
import org.keelfs.s3.cluster.ObjectWriter;
import org.keelfs.s3.wire.S3Error;
import org.keelfs.s3.wire.S3Exception;
import org.keelfs.s3.wire.S3Request;
import org.keelfs.s3.wire.UriEncoding;
import org.keelfs.s3.wire.XmlWriter;

/** PutObject and UploadPart, and their forms that copy from another object. */
final class ObjectWrites {
    static final String COPY_SOURCE = "x-amz-copy-source";

    private ObjectWrites() {}

    static void putObject(Exchange exchange) throws IOException {
        S3Request request = exchange.request();
        if (request.findHeader(COPY_SOURCE) != null) {
            copyObject(exchange);
        } else {
            storeBody(
                    exchange,
                    ObjectHeaders.createCommit(exchange, exchange.getName(), ObjectHeaders.parseAttributes(request)));
        }
    }

    static void uploadPart(Exchange exchange) throws IOException {
        S3Request request = exchange.request();
        ObjectHeaders.requireNoCondition(request);
        CommitObjectRequest commit = CommitObjectRequest.newBuilder()
                .setName(MultipartUploads.getUploadName(exchange).toBuilder()
                        .setPartNumber(request.getInteger("partNumber", 0, 1, ObjectPaths.MAX_PART_NUMBER)))
                .setInvocation(ObjectHeaders.parseInvocation(request))
                .build();
        if (request.findHeader(COPY_SOURCE) != null) {
            copyPart(exchange, commit);
        } else {
            storeBody(exchange, commit);
        }
    }

    private static void storeBody(Exchange exchange, CommitObjectRequest commit) throws IOException {
        Payload payload = exchange.openBody();
        // A client that awaits "100 Continue" gets a refusal before it sends its body.
        ObjectWriter writer = exchange.request().findHeader("expect") == null
                ? null
                : new ObjectWriter(exchange.client(), exchange.connection(), commit);
        if (!ObjectWriter.tryWriteSmallObject(exchange.client(), exchange.connection(), commit, payload)) {
            if (writer == null) {
                writer = new ObjectWriter(exchange.client(), exchange.connection(), commit);
            }
            payload.requireAlgorithm(
                    ChecksumAlgorithm.parseName(writer.getUpload().getChecksumAlgorithm()));
            var _ = writer.writeObject(payload);
        }
        ObjectHeaders.putETag(exchange, payload.getDigests());
        ObjectHeaders.putChecksum(exchange, payload.getDigests());
    }

    private static void copyObject(Exchange exchange) throws IOException {
        S3Request request = exchange.request();
        String directive = request.headers().getOrDefault("x-amz-metadata-directive", "COPY");
        boolean replacesHeaders = directive.equals("REPLACE");
        S3Error.INVALID_ARGUMENT.require(
                replacesHeaders || directive.equals("COPY"),
                "x-amz-metadata-directive must be COPY or REPLACE, got '" + directive + "'");
        S3Error.INVALID_ARGUMENT.require(
                request.findHeader(COPY_SOURCE + "-range") == null, "Only a part can be copied from a range");
        ObjectName sourceName = parseSource(exchange);
        S3Error.INVALID_REQUEST.require(
                replacesHeaders || !sourceName.equals(exchange.getName()),
                "A copy of an object to itself must replace its metadata");
        try (ObjectReader source = openSource(exchange, sourceName, RequestedRange.WHOLE)) {
            ObjectAttributes stored = source.getStatus().getAttributes();
            ObjectAttributes.Builder attributes = replacesHeaders
                    ? ObjectHeaders.parseAttributes(request)
                    : ObjectAttributes.newBuilder().addAllHeaders(stored.getHeadersList());
            ObjectWriter writer = ObjectWriter.createCopyWriter(
                    exchange.client(),
                    exchange.connection(),
                    ObjectHeaders.createCommit(exchange, exchange.getName(), attributes).toBuilder()
                            .setCopiedEtag(getCopiedETag(exchange, sourceName, source))
                            .build());
            String algorithm =
                    request.headers().getOrDefault("x-amz-checksum-algorithm", stored.getChecksumAlgorithm());
            copyRange(exchange, source, RequestedRange.WHOLE, writer, algorithm, "CopyObjectResult");
        }
    }

    private static void copyPart(Exchange exchange, CommitObjectRequest commit) throws IOException {
        String rangeText = exchange.request().findHeader(COPY_SOURCE + "-range");
        RequestedRange range = rangeText == null ? RequestedRange.WHOLE : RequestedRange.parseRange(rangeText);
        if (range == null || range.offset() < 0 || (rangeText != null && rangeText.endsWith("-"))) {
            throw new S3Exception(
                    S3Error.INVALID_ARGUMENT, COPY_SOURCE + "-range must be bytes=FIRST-LAST, got '" + rangeText + "'");
        }
        ObjectName sourceName = parseSource(exchange);
        try (ObjectReader source = openSource(exchange, sourceName, range)) {
            long sourceLength = source.getStatus().getLength();
            S3Error.INVALID_RANGE.require(
                    rangeText == null || range.getLength(sourceLength) == range.maxLength(),
                    "The range exceeds the source's " + sourceLength + " bytes");
            String copiedETag = getCopiedETag(exchange, sourceName, source);
            CommitObjectRequest.Builder partCommit = commit.toBuilder().setCopiedEtag(copiedETag);
            partCommit.getAttributesBuilder().setCopiedEtag(copiedETag);
            ObjectWriter writer =
                    ObjectWriter.createCopyWriter(exchange.client(), exchange.connection(), partCommit.build());
            copyRange(exchange, source, range, writer, writer.getUpload().getChecksumAlgorithm(), "CopyPartResult");
        }
    }

    /** Returns the ETag of {@code source} if the copy replaces that same file, and otherwise an empty string. */
    private static String getCopiedETag(Exchange exchange, ObjectName sourceName, ObjectReader source)
            throws IOException {
        return sourceName.equals(exchange.getName())
                ? source.getStatus().getAttributes().getEtag()
                : "";
    }

    private static ObjectName parseSource(Exchange exchange) throws IOException {
        String header = exchange.request().getHeader(COPY_SOURCE);
        S3Error.NOT_IMPLEMENTED.require(!header.contains("?versionId="), "KeelFS does not implement versions");
        // Go's clients encode a space as a plus sign, and all clients a plus sign as %2B.
        String path = UriEncoding.decodeText(new String(header.getBytes(ISO_8859_1), UTF_8).replace('+', ' '));
        String[] names = (path.startsWith("/") ? path.substring(1) : path).split("/", 2);
        S3Error.INVALID_ARGUMENT.require(
                names.length == 2 && !names[1].isEmpty(), COPY_SOURCE + " must be BUCKET/KEY, got '" + header + "'");
        return ObjectName.newBuilder()
                .setDirectory(exchange.registry().fetchDirectory(names[0]))
                .setKey(names[1])
                .build();
    }

    private static ObjectReader openSource(Exchange exchange, ObjectName name, RequestedRange range)
            throws IOException {
        var _ = exchange.readDocument(/* checksumsBody= */ false);
        ObjectReader source = new ObjectReader(exchange.client(), name, range.offset(), range.maxLength());
        S3Error.OPERATION_ABORTED.require(
                !source.getStatus().getOpenForWriting(),
                "The source " + name.getKey() + " is open for writing, so a copy could lack bytes that are saved");
        S3Error.PRECONDITION_FAILED.require(
                ReadConditions.checkModified(exchange.request(), COPY_SOURCE + "-", source.getStatus()),
                "The source has that ETag, or was not modified later");
        return source;
    }

    private static void copyRange(
            Exchange exchange,
            ObjectReader source,
            RequestedRange range,
            ObjectWriter writer,
            String algorithm,
            String resultName)
            throws IOException {
        long length = range.getLength(source.getStatus().getLength());
        Payload.checkLength(length, Payload.MAX_BYTES);
        source.selectRange(range.offset(), length);
        Payload payload;
        long modificationTime;
        try (ResponsePadding padding = new ResponsePadding(exchange.response(), exchange.connection())) {
            InputStream input = new ProxyInputStream(Channels.newInputStream(source)) {
                @Override
                protected void beforeRead(int byteCount) throws IOException {
                    padding.checkDelivered();
                }
            };
            payload = new Payload(input, length);
            payload.requireAlgorithm(ChecksumAlgorithm.parseName(algorithm));
            modificationTime = writer.writeObject(payload);
        }
        XmlWriter xml = XmlWriter.createResult(resultName)
                .addTime("LastModified", modificationTime == 0 ? System.currentTimeMillis() : modificationTime)
                .addETag(payload.getDigests().getEtag());
        ObjectHeaders.addChecksum(xml, payload.getDigests()).sendDocument(exchange.response());
    }
}
