package org.keelfs.s3.signature;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.io.BaseEncoding;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.keelfs.metadata.s3.proto.CredentialRequest;
import org.keelfs.metadata.s3.proto.S3Credential;
import org.keelfs.s3.wire.S3Error;
import org.keelfs.s3.wire.S3Exception;
import org.keelfs.s3.wire.S3Request;
import org.keelfs.s3.wire.UriEncoding;

/** Accepts Signature Version 4 in a header or in a presigned URL, and Version 2 in a presigned URL. Thread-safe. */
public final class SignatureVerifier {
    public static final String PAYLOAD_HASH_HEADER = "x-amz-content-sha256";
    public static final String UNSIGNED_PAYLOAD = "UNSIGNED-PAYLOAD";

    private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(15);
    private static final Duration MAX_URL_LIFETIME = Duration.ofDays(7);
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);
    private static final Pattern CREDENTIAL =
            Pattern.compile("([^/]{1,128})/(([0-9]{8})/([\\w.-]{0,64})/s3/aws4_request)");
    private static final Pattern SPACES = Pattern.compile("[ \t]+");
    private static final String SIGNATURE_PARAMETER = "X-Amz-Signature";

    /** With those that start with {@code response-}, the parameters that Version 2 signs. */
    private static final Set<String> SUBRESOURCES = Set.of(
            "acl",
            "cors",
            "delete",
            "lifecycle",
            "location",
            "logging",
            "notification",
            "partNumber",
            "policy",
            "restore",
            "tagging",
            "torrent",
            "uploadId",
            "uploads",
            "versionId",
            "versioning",
            "versions",
            "website");

    /** The fields of a Version 4 signature. {@code malformedError} is the code for one that is invalid. */
    private record Claim(
            String credential,
            String signedHeaders,
            String signature,
            String time,
            String payloadHash,
            S3Error malformedError) {}

    private final CredentialSource credentials;

    public SignatureVerifier(CredentialSource credentials) {
        this.credentials = credentials;
    }

    /** Verifies the head of a request that has arrived at {@code now}. */
    public Caller verifyRequest(S3Request request, Instant now) throws IOException {
        String authorization = request.findHeader("authorization");
        boolean isVersion4Url = request.hasParameter("X-Amz-Algorithm");
        if (authorization != null) {
            S3Error.INVALID_ARGUMENT.require(
                    !isVersion4Url && !request.hasParameter("Signature"), "A request must have only one signature");
            return verifyVersion4(request, parseHeader(request, authorization, now));
        }
        if (isVersion4Url) {
            return verifyVersion4(request, parseQuery(request, now));
        }
        S3Error.ACCESS_DENIED.require(request.hasParameter("AWSAccessKeyId"), "The request is not signed");
        return verifyVersion2(request, now);
    }

    private static Claim parseHeader(S3Request request, String authorization, Instant now) throws S3Exception {
        S3Error.INVALID_REQUEST.require(
                authorization.startsWith(SignatureChain.ALGORITHM + " "),
                "The authorization mechanism you have provided is not supported. Please use " + SignatureChain.ALGORITHM
                        + ".");
        Map<String, String> fields = new HashMap<>();
        for (String field :
                Splitter.on(',').trimResults().split(authorization.substring(SignatureChain.ALGORITHM.length()))) {
            String[] pair = field.split("=", 2);
            fields.put(pair[0], pair[pair.length - 1]);
        }
        S3Error.INVALID_REQUEST.require(
                request.findHeader(PAYLOAD_HASH_HEADER) != null, "The header " + PAYLOAD_HASH_HEADER + " is missing");
        String amzDate = request.findHeader("x-amz-date");
        Instant time = amzDate != null
                ? parseTime(amzDate, TIME_FORMAT, S3Error.ACCESS_DENIED)
                : parseTime(request.getHeader("date"), DateTimeFormatter.RFC_1123_DATE_TIME, S3Error.ACCESS_DENIED);
        S3Error.REQUEST_TIME_TOO_SKEWED.require(
                Duration.between(time, now).abs().compareTo(MAX_CLOCK_SKEW) <= 0,
                "The request's time " + time + " is too far from the gateway's");
        return new Claim(
                fields.getOrDefault("Credential", ""),
                fields.getOrDefault("SignedHeaders", ""),
                fields.getOrDefault("Signature", ""),
                TIME_FORMAT.format(time),
                request.getHeader(PAYLOAD_HASH_HEADER),
                S3Error.AUTHORIZATION_HEADER_MALFORMED);
    }

    private static Claim parseQuery(S3Request request, Instant now) throws S3Exception {
        S3Error malformed = S3Error.AUTHORIZATION_QUERY_PARAMETERS_ERROR;
        malformed.require(
                request.getParameter("X-Amz-Algorithm").equals(SignatureChain.ALGORITHM),
                "X-Amz-Algorithm must be " + SignatureChain.ALGORITHM);
        Long lifetimeSeconds = Longs.tryParse(request.getParameter("X-Amz-Expires"));
        if (lifetimeSeconds == null || lifetimeSeconds < 0 || lifetimeSeconds > MAX_URL_LIFETIME.toSeconds()) {
            throw new S3Exception(malformed, "X-Amz-Expires must be from 0 to " + MAX_URL_LIFETIME.toSeconds());
        }
        Instant time = parseTime(request.getParameter("X-Amz-Date"), TIME_FORMAT, malformed);
        S3Error.ACCESS_DENIED.require(!time.isAfter(now.plus(MAX_CLOCK_SKEW)), "Request is not valid yet");
        S3Error.ACCESS_DENIED.require(!now.isAfter(time.plusSeconds(lifetimeSeconds)), "Request has expired");
        String signedHeaders = request.getParameter("X-Amz-SignedHeaders");
        return new Claim(
                request.getParameter("X-Amz-Credential"),
                signedHeaders,
                request.getParameter(SIGNATURE_PARAMETER),
                TIME_FORMAT.format(time),
                signedHeaders.contains(PAYLOAD_HASH_HEADER)
                        ? request.getHeader(PAYLOAD_HASH_HEADER)
                        : request.parameters().getOrDefault("X-Amz-Content-Sha256", UNSIGNED_PAYLOAD),
                malformed);
    }

    private Caller verifyVersion4(S3Request request, Claim claim) throws IOException {
        Matcher scope = CREDENTIAL.matcher(claim.credential());
        claim.malformedError()
                .require(
                        scope.matches() && claim.time().startsWith(scope.group(3)),
                        "The credential must be KEY/DATE/REGION/s3/aws4_request, with the request's date");
        Set<String> signedNames = new LinkedHashSet<>(Splitter.on(';').splitToList(claim.signedHeaders()));
        for (String name : request.headers().keySet()) {
            boolean needsSignature = name.equals(PAYLOAD_HASH_HEADER)
                    ? replacesSignedHash(request)
                    : name.equals("host") || name.startsWith(S3Request.AMZ_PREFIX);
            if (needsSignature && !signedNames.contains(name)) {
                throw new S3Exception(S3Error.ACCESS_DENIED, "The header " + name + " is not signed");
            }
        }
        S3Credential credential = fetchCredential(CredentialRequest.newBuilder()
                .setAccessKeyId(scope.group(1))
                .setDate(scope.group(3))
                .setRegion(scope.group(4)));
        S3Error.REQUEST_TIME_TOO_SKEWED.require(
                !credential.getSigningKey().isEmpty(), "The request's date is too far from the metadata server's");
        SignatureChain signatures =
                new SignatureChain(credential.getSigningKey().toByteArray(), claim.time(), scope.group(2));
        signatures.verifyHead(createCanonicalRequest(request, signedNames, claim), claim.signature());
        return new Caller(credential.getUser(), signatures);
    }

    /** Returns whether the payload hash header would take the place of another hash in the signed query. */
    private static boolean replacesSignedHash(S3Request request) {
        return request.parameters().entrySet().stream()
                .filter(parameter -> parameter.getKey().equalsIgnoreCase(PAYLOAD_HASH_HEADER))
                .map(Map.Entry::getValue)
                .anyMatch(
                        hash -> !hash.equals(UNSIGNED_PAYLOAD) && !hash.equals(request.getHeader(PAYLOAD_HASH_HEADER)));
    }

    private static String createCanonicalRequest(S3Request request, Set<String> signedNames, Claim claim)
            throws S3Exception {
        Map<String, String> query = new TreeMap<>();
        request.parameters()
                .forEach((name, value) ->
                        query.put(UriEncoding.encodeComponent(name), UriEncoding.encodeComponent(value)));
        query.remove(SIGNATURE_PARAMETER);
        StringBuilder headers = new StringBuilder();
        for (String name : signedNames) {
            headers.append(name)
                    .append(':')
                    .append(SPACES.matcher(request.getHeader(name)).replaceAll(" "))
                    .append('\n');
        }
        return String.join(
                "\n",
                request.method(),
                UriEncoding.encodePath(UriEncoding.decodeText(request.rawPath())),
                Joiner.on('&').withKeyValueSeparator('=').join(query),
                headers,
                claim.signedHeaders(),
                claim.payloadHash());
    }

    private Caller verifyVersion2(S3Request request, Instant now) throws IOException {
        Long expirySeconds = Longs.tryParse(request.getParameter("Expires"));
        S3Error.ACCESS_DENIED.require(
                expirySeconds != null && now.getEpochSecond() <= expirySeconds, "Request has expired");
        S3Error.SIGNATURE_DOES_NOT_MATCH.require(
                BaseEncoding.base64().canDecode(request.getParameter("Signature")), "The signature is not Base64");
        StringJoiner text = new StringJoiner("\n")
                .add(request.method())
                .add(request.getHeader("content-md5"))
                .add(request.getHeader("content-type"))
                .add(request.getParameter("Expires"));
        request.collectAmzHeaders()
                .forEach((name, value) -> text.add(name + ":" + new String(value.getBytes(ISO_8859_1), UTF_8)));
        StringJoiner subresources = new StringJoiner("&", "?", "").setEmptyValue("");
        request.parameters().forEach((name, value) -> {
            if (SUBRESOURCES.contains(name) || name.startsWith("response-")) {
                subresources.add(value.isEmpty() ? name : name + "=" + value);
            }
        });
        String path = (request.virtualHosted() ? "/" + request.bucket() : "") + request.rawPath();
        text.add((request.key().isEmpty() && !path.endsWith("/") ? path + "/" : path) + subresources);
        S3Credential credential = fetchCredential(CredentialRequest.newBuilder()
                .setAccessKeyId(request.getParameter("AWSAccessKeyId"))
                .setVersion2StringToSign(text.toString())
                .setVersion2Signature(
                        ByteString.copyFrom(BaseEncoding.base64().decode(request.getParameter("Signature")))));
        S3Error.SIGNATURE_DOES_NOT_MATCH.require(
                credential.getVersion2SignatureMatches(),
                "The signature of the request does not match. Check the secret key");
        return new Caller(credential.getUser(), null);
    }

    private S3Credential fetchCredential(CredentialRequest.Builder request) throws IOException {
        S3Credential credential = credentials.fetchCredential(request.build());
        S3Error.INVALID_ACCESS_KEY_ID.require(!credential.getUser().isEmpty(), "The access key does not exist");
        return credential;
    }

    private static Instant parseTime(String text, DateTimeFormatter format, S3Error error) throws S3Exception {
        try {
            return format.parse(text, Instant::from);
        } catch (DateTimeParseException _) {
            throw new S3Exception(error, "The request needs a valid x-amz-date or Date, got '" + text + "'");
        }
    }
}
