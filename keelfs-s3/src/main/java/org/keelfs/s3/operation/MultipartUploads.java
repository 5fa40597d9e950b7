package org.keelfs.s3.operation;

import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.HttpURI;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.namespace.object.ObjectPaths;
import org.keelfs.metadata.s3.proto.CommitObjectRequest;
import org.keelfs.metadata.s3.proto.ObjectAttributes;
import org.keelfs.metadata.s3.proto.ObjectListing;
import org.keelfs.metadata.s3.proto.ObjectName;
import org.keelfs.metadata.s3.proto.ObjectStatus;
import org.keelfs.s3.body.ChecksumAlgorithm;
import org.keelfs.s3.cluster.ObjectWriter;
import org.keelfs.s3.wire.S3Error;
import org.keelfs.s3.wire.S3Exception;
import org.keelfs.s3.wire.S3Request;
import org.keelfs.s3.wire.XmlList;
import org.keelfs.s3.wire.XmlWriter;

/** Starts, completes and aborts multipart uploads. */
final class MultipartUploads {
    private static final long MIN_PART_BYTES = 5 << 20;
    private static final Pattern MD5_HEX = Pattern.compile("[0-9a-f]{32}");
    private static final int MAX_COMMIT_ATTEMPT_COUNT = 10;
    private static final int TIME_DIGIT_COUNT = 12;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** A part as the request to complete an upload lists it. */
    private record ChosenPart(int number, String etag, Map<String, String> fields) {
        boolean hasValidETag() {
            return MD5_HEX.matcher(etag).matches();
        }
    }

    private MultipartUploads() {}

    static void createUpload(Exchange exchange) throws IOException {
        S3Request request = exchange.request();
        ObjectHeaders.requireNoCondition(request);
        ObjectAttributes.Builder attributes = ObjectHeaders.parseAttributes(request);
        ChecksumAlgorithm algorithm = ChecksumAlgorithm.parseName(request.getHeader("x-amz-checksum-algorithm"));
        if (algorithm != null) {
            String type = request.headers()
                    .getOrDefault(
                            "x-amz-checksum-type",
                            algorithm == ChecksumAlgorithm.CRC64NVME ? "FULL_OBJECT" : "COMPOSITE");
            S3Error.INVALID_REQUEST.require(
                    type.equals("COMPOSITE") || (type.equals("FULL_OBJECT") && algorithm.isCrc()),
                    "The checksum type " + type + " cannot be used with " + algorithm);
            attributes.setChecksumAlgorithm(algorithm.name()).setCompositeChecksum(type.equals("COMPOSITE"));
            exchange.putHeader("x-amz-checksum-algorithm", algorithm.name());
            exchange.putHeader("x-amz-checksum-type", type);
        }
        var _ = exchange.readDocument(/* checksumsBody= */ false);
        String uploadId = createUploadId();
        exchange.client()
                .startUpload(
                        exchange.getName().toBuilder().setUploadId(uploadId).build(), attributes.build());
        XmlWriter.createResult("InitiateMultipartUploadResult")
                .addField("Bucket", request.bucket())
                .addField("Key", request.key())
                .addField("UploadId", uploadId)
                .sendDocument(exchange.response());
    }

    static void abortUpload(Exchange exchange) throws IOException {
        ObjectHeaders.requireNoCondition(exchange.request());
        exchange.client().abortUpload(getUploadName(exchange));
        exchange.response().setStatus(HttpStatus.NO_CONTENT_204);
    }

    static void completeUpload(Exchange exchange) throws IOException {
        ObjectName name = getUploadName(exchange);
        List<ChosenPart> chosenParts = parseParts(exchange.readDocument(/* checksumsBody= */ false));
        ObjectAttributes attributes;
        try {
            attributes = commitCurrentParts(exchange, name, chosenParts);
        } catch (S3Exception e) {
            attributes = e.getError() == S3Error.NO_SUCH_UPLOAD ? findEarlierResult(exchange, name, chosenParts) : null;
            if (attributes == null) {
                throw e;
            }
        }
        XmlWriter xml = XmlWriter.createResult("CompleteMultipartUploadResult")
                .addField(
                        "Location",
                        HttpURI.build(exchange.httpRequest().getHttpURI())
                                .query(null)
                                .asString())
                .addField("Bucket", exchange.request().bucket())
                .addField("Key", name.getKey())
                .addETag(attributes.getEtag());
        ObjectHeaders.addChecksum(xml, attributes)
                .addOptionalField("ChecksumType", ObjectHeaders.getChecksumType(attributes))
                .sendDocument(exchange.response());
    }

    static ObjectName getUploadName(Exchange exchange) throws IOException {
        String uploadId = exchange.request().getParameter("uploadId");
        // Without an id, the name would be that of the object.
        S3Error.NO_SUCH_UPLOAD.require(!uploadId.isEmpty(), "The upload id is empty");
        return exchange.getName().toBuilder().setUploadId(uploadId).build();
    }

    /** Returns the time at the start of an id from {@link #createUploadId}, or 0 for a name that its owner has changed. */
    static long getStartTime(String uploadId) {
        return requireNonNullElse(
                Longs.tryParse(uploadId.substring(0, Math.min(uploadId.length(), TIME_DIGIT_COUNT)), 16), 0L);
    }

    /** The ids of one key sort by the time of their start, as a listing needs. */
    private static String createUploadId() {
        byte[] randomBytes = new byte[10];
        RANDOM.nextBytes(randomBytes);
        return HexFormat.of().toHexDigits(System.currentTimeMillis(), TIME_DIGIT_COUNT)
                + HexFormat.of().formatHex(randomBytes);
    }

    private static List<ChosenPart> parseParts(byte[] document) throws S3Exception {
        List<ChosenPart> parts = new ArrayList<>();
        for (Map<String, String> fields :
                XmlList.parseList(document, "Part", ObjectPaths.MAX_PART_NUMBER).items()) {
            Integer number = Ints.tryParse(fields.getOrDefault("PartNumber", "").strip());
            if (number == null) {
                throw new S3Exception(S3Error.MALFORMED_XML, "A Part element has no valid PartNumber");
            }
            S3Error.INVALID_PART_ORDER.require(
                    parts.isEmpty() || number > parts.getLast().number(), "The part numbers must ascend");
            parts.add(new ChosenPart(number, ObjectHeaders.unquoteTag(fields.getOrDefault("ETag", "")), fields));
        }
        return parts;
    }

    /** A commit fails if a part is replaced after the listing. A repeat of its upload replaces it by one with the same ETag. */
    private static ObjectAttributes commitCurrentParts(Exchange exchange, ObjectName name, List<ChosenPart> chosenParts)
            throws IOException {
        ObjectListing listing = exchange.client().listUploads(name);
        for (int attempt = 1; ; attempt++) {
            try {
                return commitParts(exchange, name, chosenParts, listing);
            } catch (S3Exception e) {
                if (e.getError() != S3Error.INVALID_PART) {
                    throw e;
                }
                ObjectListing staleListing = listing;
                listing = exchange.client().listUploads(name);
                if (listing.equals(staleListing)) {
                    throw e;
                }
                S3Error.SERVICE_UNAVAILABLE.require(
                        attempt < MAX_COMMIT_ATTEMPT_COUNT, "The parts keep being replaced; repeat the request");
            }
        }
    }

    /** The commit names the parts by their file ids in {@code listing}. */
    private static ObjectAttributes commitParts(
            Exchange exchange, ObjectName name, List<ChosenPart> chosenParts, ObjectListing listing)
            throws IOException {
        List<ObjectStatus> parts = matchParts(chosenParts, listing.getEntriesList());
        long length = parts.stream().mapToLong(ObjectStatus::getLength).sum();
        String statedLength = exchange.request().findHeader("x-amz-mp-object-size");
        S3Error.INVALID_REQUEST.require(
                statedLength == null || statedLength.equals(Long.toString(length)),
                "The parts have " + length + " bytes, not " + statedLength);
        ObjectAttributes.Builder attributes = listing.getUpload().toBuilder()
                .clearKey()
                .setEtag(computeETag(chosenParts))
                .setRequestId(name.getUploadId());
        addChecksum(exchange.request(), attributes, parts);
        CommitObjectRequest commit = ObjectHeaders.createCommit(exchange, name, attributes).toBuilder()
                .setCopiedEtag(getCopiedETag(parts))
                .addAllSourceFileIds(parts.stream().map(ObjectStatus::getFileId).toList())
                .build();
        var _ = ObjectWriter.commitObject(exchange.client(), exchange.connection(), commit);
        return commit.getAttributes();
    }

    /** Returns the ETag of the version of the upload's own key from which {@code parts} were copied, or an empty string. */
    private static String getCopiedETag(List<ObjectStatus> parts) throws S3Exception {
        List<String> etags = parts.stream()
                .map(part -> part.getAttributes().getCopiedEtag())
                .filter(etag -> !etag.isEmpty())
                .distinct()
                .toList();
        S3Error.OPERATION_ABORTED.require(etags.size() <= 1, "The object was changed between the copies of its parts");
        return etags.isEmpty() ? "" : etags.getFirst();
    }

    private static List<ObjectStatus> matchParts(List<ChosenPart> chosenParts, List<ObjectStatus> storedParts)
            throws S3Exception {
        Map<Integer, ObjectStatus> partsByNumber = new HashMap<>();
        storedParts.forEach(part -> partsByNumber.put(UploadListings.getPartNumber(part), part));
        List<ObjectStatus> parts = new ArrayList<>();
        for (ChosenPart chosen : chosenParts) {
            ObjectStatus part = partsByNumber.getOrDefault(chosen.number(), ObjectStatus.getDefaultInstance());
            ObjectAttributes stored = part.getAttributes();
            String statedChecksum = chosen.fields().getOrDefault("Checksum" + stored.getChecksumAlgorithm(), "");
            S3Error.INVALID_PART.require(
                    chosen.hasValidETag()
                            && stored.getEtag().equals(chosen.etag())
                            && (statedChecksum.isEmpty() || statedChecksum.equals(stored.getChecksum())),
                    "Part " + chosen.number() + " is missing, or has another ETag or checksum");
            S3Error.ENTITY_TOO_SMALL.require(
                    part.getLength() >= MIN_PART_BYTES || parts.size() == chosenParts.size() - 1,
                    "Part " + chosen.number() + " is not the last, and has fewer than " + MIN_PART_BYTES + " bytes");
            parts.add(part);
        }
        return parts;
    }

    private static String computeETag(List<ChosenPart> parts) {
        MessageDigest digest = ChecksumAlgorithm.MD5.createDigest();
        parts.forEach(part -> digest.update(HexFormat.of().parseHex(part.etag())));
        return HexFormat.of().formatHex(digest.digest()) + "-" + parts.size();
    }

    /** Derives the object's checksum from those of its parts, and compares it with the one that the request states. */
    private static void addChecksum(S3Request request, ObjectAttributes.Builder attributes, List<ObjectStatus> parts)
            throws S3Exception {
        ChecksumAlgorithm statedAlgorithm = ChecksumAlgorithm.findInHeaders(request);
        if (statedAlgorithm != null && attributes.getChecksumAlgorithm().isEmpty()) {
            attributes.setChecksumAlgorithm(statedAlgorithm.name()).setCompositeChecksum(!statedAlgorithm.isCrc());
        }
        ChecksumAlgorithm algorithm = ChecksumAlgorithm.parseName(attributes.getChecksumAlgorithm());
        if (algorithm == null) {
            return;
        }
        S3Error.INVALID_REQUEST.require(
                (statedAlgorithm == null || statedAlgorithm == algorithm)
                        && parts.stream()
                                .allMatch(part -> part.getAttributes()
                                        .getChecksumAlgorithm()
                                        .equals(algorithm.name())),
                "The upload and all of its parts must have checksums of one algorithm");
        MessageDigest composite = algorithm.createDigest();
        byte[] crc = algorithm.createDigest().digest();
        for (ObjectStatus part : parts) {
            byte[] checksum = Base64.getDecoder().decode(part.getAttributes().getChecksum());
            if (attributes.getCompositeChecksum()) {
                composite.update(checksum);
            } else {
                crc = algorithm.combineCrcs(crc, checksum, part.getLength());
            }
        }
        String value = Base64.getEncoder().encodeToString(attributes.getCompositeChecksum() ? composite.digest() : crc);
        attributes.setChecksum(attributes.getCompositeChecksum() ? value + "-" + parts.size() : value);
        String stated = request.findHeader(algorithm.getHeaderName());
        S3Error.BAD_DIGEST.require(
                stated == null || stated.equals(value) || stated.equals(attributes.getChecksum()),
                "The object does not match its " + algorithm.getHeaderName());
    }

    /** Returns the object's attributes if this same request has completed the upload before, through any gateway. */
    private static @Nullable ObjectAttributes findEarlierResult(
            Exchange exchange, ObjectName name, List<ChosenPart> parts) throws IOException {
        try {
            ObjectAttributes stored =
                    exchange.client().getStatus(exchange.getName()).getAttributes();
            return stored.getRequestId().equals(name.getUploadId())
                            && parts.stream().allMatch(ChosenPart::hasValidETag)
                            && stored.getEtag().equals(computeETag(parts))
                    ? stored
                    : null;
        } catch (S3Exception e) {
            if (e.getError() == S3Error.NO_SUCH_KEY) {
                return null;
            }
            throw e;
        }
    }
}
