package org.keelfs.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.regex.Pattern;
import org.apache.commons.codec.DecoderException;
import org.apache.commons.codec.net.PercentCodec;

/** Decodes a request's text strictly. A replacement character for malformed bytes would give two names one file. */
public final class UrlText {
    private static final String INVALID_URL = "a URL must be percent-encoded UTF-8, got '%s'";

    private static final Pattern NON_ASCII = Pattern.compile("\\P{ASCII}+");

    private static final Escaper PATH_ESCAPER = new PercentEscaper("/-._~=", false);

    private UrlText() {}

    public static String escapePath(String path) {
        return PATH_ESCAPER.escape(path);
    }

    /** Makes {@code url} fit for a header, in which Jetty writes a character above U+00FF as a space. */
    public static String escapeNonAscii(String url) {
        return NON_ASCII.matcher(url).replaceAll(match -> URLEncoder.encode(match.group(), UTF_8));
    }

    public static String decodeEscapes(String text) {
        // Jetty has already replaced unescaped bytes that are malformed.
        if (text.contains("\uFFFD")) {
            throw new IllegalArgumentException(INVALID_URL.formatted(text));
        }
        try {
            return decodeUtf8(new PercentCodec().decode(text.getBytes(UTF_8)), INVALID_URL.formatted(text));
        } catch (DecoderException e) {
            throw new IllegalArgumentException(INVALID_URL.formatted(text), e);
        }
    }

    public static String decodeUtf8(byte[] bytes, String errorMessage) {
        try {
            return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException(errorMessage, e);
        }
    }
}
