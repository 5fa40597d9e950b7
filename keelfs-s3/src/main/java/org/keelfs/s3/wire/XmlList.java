package org.keelfs.s3.wire;

import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** A request's XML body whose root holds text fields, and items that consist of text fields. */
public record XmlList(Map<String, String> fields, List<Map<String, String>> items) {
    private static final int MAX_FIELD_COUNT = 16;

    /** Parses a document with 1 to {@code maxItemCount} elements called {@code itemName}. */
    public static XmlList parseList(byte[] document, String itemName, int maxItemCount) throws S3Exception {
        XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        // These limits also count escaped characters. Without a DTD, no entity is larger than its reference.
        factory.setProperty("jdk.xml.maxGeneralEntitySizeLimit", 0);
        factory.setProperty("jdk.xml.totalEntitySizeLimit", 0);
        XmlList list = new XmlList(new HashMap<>(), new ArrayList<>());
        try {
            XMLStreamReader reader = factory.createXMLStreamReader(new ByteArrayInputStream(document));
            reader.nextTag();
            while (reader.nextTag() == XMLStreamConstants.START_ELEMENT) {
                if (!reader.getLocalName().equals(itemName)) {
                    readField(reader, list.fields());
                    continue;
                }
                S3Error.MALFORMED_XML.require(
                        list.items().size() < maxItemCount,
                        "The body has more than " + maxItemCount + " " + itemName + " elements");
                list.items().add(new HashMap<>());
                while (reader.nextTag() == XMLStreamConstants.START_ELEMENT) {
                    readField(reader, list.items().getLast());
                }
            }
        } catch (XMLStreamException e) {
            throw new S3Exception(S3Error.MALFORMED_XML, "The body is not the expected XML: " + e.getMessage());
        }
        S3Error.MALFORMED_XML.require(!list.items().isEmpty(), "The body has no " + itemName + " element");
        return list;
    }

    private static void readField(XMLStreamReader reader, Map<String, String> fields)
            throws XMLStreamException, S3Exception {
        String name = reader.getLocalName();
        S3Error.MALFORMED_XML.require(
                fields.put(name, reader.getElementText()) == null && fields.size() <= MAX_FIELD_COUNT,
                "The element " + name + " is repeated or unexpected");
    }
}
