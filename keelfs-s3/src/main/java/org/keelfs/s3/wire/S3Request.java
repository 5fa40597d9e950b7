package org.keelfs.s3.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.server.Request;
import org.jspecify.annotations.Nullable;

/**
 * The head of a request.
 *
 * @param rawPath the path as it was sent
 * @param bucket empty for a request about all buckets
 * @param key empty for a request about a bucket
 * @param virtualHosted whether the host name, and not the path, names the bucket
 * @param parameters the decoded query
 * @param headers by lower-case name, with repeated values joined by commas, and with one character for each byte
 */
public record S3Request(
        String method,
        String rawPath,
        String bucket,
        String key,
        boolean virtualHosted,
        SortedMap<String, String> parameters,
        SortedMap<String, String> headers) {
    public static final String AMZ_PREFIX = "x-amz-";

    /** A host name that is a bucket's name, a dot and one of {@code domains} selects that bucket. */
    public static S3Request parseRequest(Request request, List<String> domains) throws S3Exception {
        SortedMap<String, String> headers = new TreeMap<>();
        for (HttpField field : request.getHeaders()) {
            headers.merge(field.getLowerCaseName(), field.getValue(), (first, second) -> first + "," + second);
        }
        // Jetty's own decoding would resolve dots, and drop whatever follows a semicolon.
        String rawPath = String.valueOf(request.getHttpURI().getPath());
        S3Error.INVALID_URI.require(rawPath.startsWith("/"), "The path must start with a slash");
        Optional<String> hostBucket = findHostBucket(request, domains);
        String[] names = (hostBucket.map(bucket -> bucket + "/").orElse("")
                        + UriEncoding.decodeText(rawPath.substring(1)))
                .split("/", 2);
        return new S3Request(
                request.getMethod(),
                rawPath,
                names[0],
                names.length > 1 ? names[1] : "",
                hostBucket.isPresent(),
                parseQuery(requireNonNullElse(request.getHttpURI().getQuery(), "")),
                headers);
    }

    /** Returns the bucket that the host name of {@code request} selects. */
    public static Optional<String> findHostBucket(Request request, List<String> domains) {
        String host = Request.getServerName(request).toLowerCase(Locale.ROOT);
        return domains.stream()
                .filter(domain -> host.endsWith("." + domain) && !domains.contains(host))
                .map(domain -> host.substring(0, host.length() - domain.length() - 1))
                .findFirst();
    }

    /** Returns the headers, together with the {@code x-amz-} headers that a presigned URL has moved into its query. */
    public SortedMap<String, String> collectAmzHeaders() {
        SortedMap<String, String> amzHeaders = new TreeMap<>();
        parameters.forEach((name, value) ->
                amzHeaders.put(name.toLowerCase(Locale.ROOT), new String(value.getBytes(UTF_8), ISO_8859_1)));
        amzHeaders.putAll(headers);
        amzHeaders.keySet().removeIf(name -> !name.startsWith(AMZ_PREFIX));
        return amzHeaders;
    }

    /** Returns this request with the result of {@link #collectAmzHeaders} as headers only. */
    public S3Request withHoistedHeaders() {
        SortedMap<String, String> allHeaders = new TreeMap<>(headers);
        allHeaders.putAll(collectAmzHeaders());
        SortedMap<String, String> otherParameters = new TreeMap<>(parameters);
        otherParameters.keySet().removeIf(name -> name.toLowerCase(Locale.ROOT).startsWith(AMZ_PREFIX));
        return new S3Request(method, rawPath, bucket, key, virtualHosted, otherParameters, allHeaders);
    }

    public @Nullable String findHeader(String name) {
        return headers.get(name);
    }

    /** Returns an empty string for an absent header. */
    public String getHeader(String name) {
        return headers.getOrDefault(name, "");
    }

    public boolean hasParameter(String name) {
        return parameters.containsKey(name);
    }

    /** Returns an empty string for an absent parameter. */
    public String getParameter(String name) {
        return parameters.getOrDefault(name, "");
    }

    /** Returns a parameter that must be an integer from {@code min} to {@code max}. */
    public int getInteger(String name, int defaultValue, int min, int max) throws S3Exception {
        Integer value = Ints.tryParse(parameters.getOrDefault(name, Integer.toString(defaultValue)));
        if (value == null || value < min || value > max) {
            throw new S3Exception(
                    S3Error.INVALID_ARGUMENT,
                    name + " must be an integer from " + min + " to " + max + ", got '" + getParameter(name) + "'");
        }
        return value;
    }

    private static SortedMap<String, String> parseQuery(String query) throws S3Exception {
        SortedMap<String, String> parameters = new TreeMap<>();
        for (String pair : Splitter.on('&').omitEmptyStrings().split(query.replace('+', ' '))) {
            String[] fields = pair.split("=", 2);
            String name = UriEncoding.decodeText(fields[0]);
            String previous = parameters.put(name, fields.length > 1 ? UriEncoding.decodeText(fields[1]) : "");
            S3Error.INVALID_ARGUMENT.require(previous == null, "The query has the parameter " + name + " twice");
        }
        return parameters;
    }
}
