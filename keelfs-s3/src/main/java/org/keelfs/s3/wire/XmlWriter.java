package org.keelfs.s3.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Response;

/** Builds the XML body of a response. */
public final class XmlWriter {
    public static final String DECLARATION = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";

    private static final DateTimeFormatter TIME_FORMAT = DateTimeFormatter.ofPattern(
                    "uuuu-MM-dd'T'HH:mm:ss'.000Z'", Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    private final StringBuilder text = new StringBuilder();
    private final Deque<String> openElements = new ArrayDeque<>();

    private XmlWriter() {}

    public static XmlWriter createResult(String rootName) {
        XmlWriter writer = new XmlWriter();
        writer.openElements.push(rootName);
        writer.text.append('<').append(rootName).append(" xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\">");
        return writer;
    }

    /** Clients recognize an error only without a namespace. */
    public static XmlWriter createError() {
        return new XmlWriter().beginElement("Error");
    }

    public XmlWriter beginElement(String name) {
        openElements.push(name);
        text.append('<').append(name).append('>');
        return this;
    }

    public XmlWriter endElement() {
        text.append("</").append(openElements.pop()).append('>');
        return this;
    }

    /** Like S3, it writes a control character as a reference, which XML 1.0 forbids. Clients ask for URL encoding to avoid that. */
    public XmlWriter addField(String name, Object value) {
        beginElement(name);
        String content = value.toString();
        for (int index = 0; index < content.length(); index++) {
            char character = content.charAt(index);
            switch (character) {
                case '&' -> text.append("&amp;");
                case '<' -> text.append("&lt;");
                case '>' -> text.append("&gt;");
                case '"' -> text.append("&quot;");
                default -> {
                    if (character < ' ') {
                        text.append("&#").append((int) character).append(';');
                    } else {
                        text.append(character);
                    }
                }
            }
        }
        return endElement();
    }

    /** Adds nothing for an empty {@code value}. */
    public XmlWriter addOptionalField(String name, String value) {
        return value.isEmpty() ? this : addField(name, value);
    }

    /** Drops the milliseconds, so that a listing agrees with the {@code Last-Modified} header. */
    public XmlWriter addTime(String name, long timeMillis) {
        return addField(name, TIME_FORMAT.format(Instant.ofEpochMilli(timeMillis)));
    }

    public XmlWriter addETag(String etag) {
        return addField("ETag", '"' + etag + '"');
    }

    public XmlWriter addUser(String name, String user) {
        return beginElement(name)
                .addField("ID", user)
                .addField("DisplayName", user)
                .endElement();
    }

    /** Ends all elements, and sends the document as the body of {@code response}. One that has started early has the {@link #DECLARATION} already. */
    public void sendDocument(Response response) throws IOException {
        while (!openElements.isEmpty()) {
            endElement();
        }
        byte[] bytes = (response.isCommitted() ? text.toString() : DECLARATION + text).getBytes(UTF_8);
        if (!response.isCommitted()) {
            response.getHeaders()
                    .put(HttpHeader.CONTENT_TYPE, "application/xml")
                    .put(HttpHeader.CONTENT_LENGTH, bytes.length);
        }
        Content.Sink.write(response, true, ByteBuffer.wrap(bytes));
    }
}
