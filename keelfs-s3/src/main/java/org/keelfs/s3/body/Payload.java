package org.keelfs.s3.body;

import static java.util.Objects.requireNonNullElse;

import com.google.common.io.BaseEncoding;
import com.google.common.primitives.Longs;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOSupplier;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.s3.proto.ObjectAttributes;
import org.keelfs.s3.signature.SignatureChain;
import org.keelfs.s3.signature.SignatureVerifier;
import org.keelfs.s3.wire.S3Error;
import org.keelfs.s3.wire.S3Exception;
import org.keelfs.s3.wire.S3Request;

/** The bytes of an upload, with their digests. */
public final class Payload {
    /** S3's limit for one request. */
    public static final long MAX_BYTES = 5L << 30;

    private static final int BUFFER_BYTES = 64 << 10;
    private static final Pattern SHA256_HEX = Pattern.compile("[0-9a-fA-F]{64}");

    /** A digest that the request states. A trailer has its value only at the end of the body. */
    private record Expectation(ChecksumAlgorithm algorithm, IOSupplier<byte[]> value, S3Error error, String source) {}

    private InputStream input;
    private final long length;
    private final List<Expectation> expectations = new ArrayList<>();
    private final Map<ChecksumAlgorithm, byte[]> results = new EnumMap<>(ChecksumAlgorithm.class);
    private @Nullable ChecksumAlgorithm checksumAlgorithm;

    /** Wraps bytes that need no verification. {@code length} is negative if it is unknown. */
    public Payload(InputStream input, long length) {
        this.input = input;
        this.length = length;
    }

    /**
     * Checks the headers that describe {@code body}, and reads none of it.
     *
     * @param checksumsBody false if a checksum header describes something else, as in CompleteMultipartUpload
     */
    public static Payload openBody(
            S3Request request, @Nullable SignatureChain signatures, InputStream body, boolean checksumsBody)
            throws S3Exception {
        String payloadHash = request.headers()
                .getOrDefault(SignatureVerifier.PAYLOAD_HASH_HEADER, SignatureVerifier.UNSIGNED_PAYLOAD);
        ChunkedInput chunks = switch (payloadHash) {
            case "STREAMING-UNSIGNED-PAYLOAD-TRAILER" -> new ChunkedInput(body, null);
            case "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER" -> {
                S3Error.INVALID_REQUEST.require(signatures != null, "Signed chunks need Signature Version 4");
                yield new ChunkedInput(body, signatures);
            }
            default -> null;
        };
        long length = requireNonNullElse(
                Longs.tryParse(request.getHeader(chunks == null ? "content-length" : "x-amz-decoded-content-length")),
                -1L);
        checkLength(length, MAX_BYTES);
        Payload payload = new Payload(requireNonNullElse(chunks, body), length);
        if (chunks == null) {
            // Without this check, the framing would be stored as data.
            S3Error.INVALID_REQUEST.require(
                    request.findHeader("x-amz-trailer") == null
                            && !request.getHeader("content-encoding").contains("aws-chunked"),
                    "aws-chunked and trailers need a STREAMING value of " + SignatureVerifier.PAYLOAD_HASH_HEADER);
            payload.expectPayloadHash(payloadHash);
        }
        String md5 = request.findHeader("content-md5");
        if (md5 != null) {
            S3Error.INVALID_DIGEST.require(
                    ChecksumAlgorithm.MD5.isWellFormed(md5), "Content-MD5 is not the Base64 form of 16 bytes");
            payload.expectBase64(ChecksumAlgorithm.MD5, () -> md5, "Content-MD5");
        }
        if (checksumsBody) {
            payload.expectChecksum(request, chunks);
        }
        return payload;
    }

    /** Also computes a checksum of {@code algorithm}. It fails if the request states one of another. */
    public void requireAlgorithm(@Nullable ChecksumAlgorithm algorithm) throws S3Exception {
        if (algorithm != null) {
            S3Error.INVALID_REQUEST.require(
                    checksumAlgorithm == null || checksumAlgorithm == algorithm,
                    "The checksum must be of the algorithm " + algorithm + ", got " + checksumAlgorithm);
            checksumAlgorithm = algorithm;
        }
    }

    /** Receives a payload that is not empty and fits into one buffer, without verifying it. Returns false for any other. */
    public boolean tryReadAhead() throws IOException {
        if (length <= 0 || length > BUFFER_BYTES) {
            return false;
        }
        input = new SequenceInputStream(
                new ByteArrayInputStream(input.readNBytes((int) length)), CloseShieldInputStream.wrap(input));
        return true;
    }

    /** Returns the whole verified payload, which must have at most {@code maxBytes}. */
    public byte[] readBytes(int maxBytes) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        copyTo(output, maxBytes);
        return output.toByteArray();
    }

    /** Copies the payload, and then verifies it. If this method fails, what it has written must be discarded. */
    public void copyTo(OutputStream output, long maxBytes) throws IOException {
        checkLength(length, maxBytes);
        Map<ChecksumAlgorithm, MessageDigest> digests = new EnumMap<>(ChecksumAlgorithm.class);
        Stream.concat(
                        expectations.stream().map(Expectation::algorithm),
                        Stream.of(ChecksumAlgorithm.MD5, checksumAlgorithm))
                .filter(Objects::nonNull)
                .forEach(algorithm -> digests.computeIfAbsent(algorithm, ChecksumAlgorithm::createDigest));
        byte[] buffer = new byte[length < 0 ? BUFFER_BYTES : Math.clamp(length + 1, 1, BUFFER_BYTES)];
        long totalBytes = 0;
        for (int byteCount; (byteCount = input.readNBytes(buffer, 0, buffer.length)) > 0; ) {
            totalBytes += byteCount;
            checkLength(totalBytes, maxBytes);
            for (MessageDigest digest : digests.values()) {
                digest.update(buffer, 0, byteCount);
            }
            output.write(buffer, 0, byteCount);
        }
        S3Error.INCOMPLETE_BODY.require(
                length < 0 || totalBytes == length,
                "The body has " + totalBytes + " bytes, but its stated length is " + length);
        digests.forEach((algorithm, digest) -> results.put(algorithm, digest.digest()));
        for (Expectation expected : expectations) {
            expected.error()
                    .require(
                            Arrays.equals(expected.value().get(), results.get(expected.algorithm())),
                            "The body does not match its " + expected.source());
        }
    }

    /** Returns the ETag and the checksum, after {@link #copyTo}. */
    public ObjectAttributes getDigests() {
        ObjectAttributes.Builder attributes =
                ObjectAttributes.newBuilder().setEtag(HexFormat.of().formatHex(results.get(ChecksumAlgorithm.MD5)));
        if (checksumAlgorithm != null) {
            attributes
                    .setChecksumAlgorithm(checksumAlgorithm.name())
                    .setChecksum(Base64.getEncoder().encodeToString(results.get(checksumAlgorithm)));
        }
        return attributes.build();
    }

    private void expectPayloadHash(String payloadHash) throws S3Exception {
        if (!payloadHash.equals(SignatureVerifier.UNSIGNED_PAYLOAD)) {
            S3Error.INVALID_ARGUMENT.require(
                    SHA256_HEX.matcher(payloadHash).matches(),
                    SignatureVerifier.PAYLOAD_HASH_HEADER + " has the unsupported value '" + payloadHash + "'");
            expectations.add(new Expectation(
                    ChecksumAlgorithm.SHA256,
                    () -> HexFormat.of().parseHex(payloadHash),
                    S3Error.CONTENT_SHA256_MISMATCH,
                    SignatureVerifier.PAYLOAD_HASH_HEADER));
        }
    }

    private void expectChecksum(S3Request request, @Nullable ChunkedInput chunks) throws S3Exception {
        ChecksumAlgorithm headerAlgorithm = ChecksumAlgorithm.findInHeaders(request);
        if (headerAlgorithm != null) {
            requireAlgorithm(headerAlgorithm);
            String name = headerAlgorithm.getHeaderName();
            expectBase64(headerAlgorithm, () -> request.getHeader(name), name);
        }
        String trailerName = request.getHeader("x-amz-trailer").toLowerCase(Locale.ROOT);
        if (chunks != null && !trailerName.isEmpty()) {
            ChecksumAlgorithm algorithm =
                    ChecksumAlgorithm.parseName(trailerName.replace(ChecksumAlgorithm.HEADER_PREFIX, ""));
            if (algorithm == null) {
                throw new S3Exception(S3Error.INVALID_REQUEST, "x-amz-trailer must name a checksum");
            }
            requireAlgorithm(algorithm);
            expectBase64(
                    algorithm,
                    () -> {
                        S3Error.MALFORMED_TRAILER.require(
                                chunks.getTrailers().keySet().equals(Set.of(trailerName)),
                                "The only trailer must be " + trailerName);
                        return chunks.getTrailers().getOrDefault(trailerName, "");
                    },
                    trailerName);
        }
        requireAlgorithm(ChecksumAlgorithm.parseName(request.getHeader("x-amz-sdk-checksum-algorithm")));
    }

    private void expectBase64(ChecksumAlgorithm algorithm, IOSupplier<String> text, String source) {
        expectations.add(new Expectation(
                algorithm,
                () -> {
                    S3Error.INVALID_REQUEST.require(
                            algorithm.isWellFormed(text.get()), "The value of " + source + " is malformed");
                    return BaseEncoding.base64().decode(text.get());
                },
                S3Error.BAD_DIGEST,
                source));
    }

    public static void checkLength(long length, long maxBytes) throws S3Exception {
        if (length > maxBytes) {
            throw new S3Exception(S3Error.ENTITY_TOO_LARGE, "This request may transfer at most " + maxBytes + " bytes");
        }
    }
}
