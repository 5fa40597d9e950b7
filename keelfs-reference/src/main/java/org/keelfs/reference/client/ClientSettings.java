package org.keelfs.reference.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;
import javax.xml.xpath.XPath;
import javax.xml.xpath.XPathExpressionException;
import javax.xml.xpath.XPathFactory;
import javax.xml.xpath.XPathNodes;
import org.w3c.dom.Node;
import org.xml.sax.InputSource;

/** Reads and writes the Hadoop settings of a client. */
public final class ClientSettings {
    public static final String RPC_ADDRESS_PREFIX = "dfs.namenode.rpc-address.";

    /** Names the {@code krb5.conf} of a secure cluster. Hadoop's own key names the user's ticket cache. */
    public static final String KERBEROS_CONFIG_KEY = "keelfs.bench.krb5-conf";

    static final String TICKET_CACHE_KEY = "hadoop.security.kerberos.ticket.cache.path";

    private static final String DEFAULT_URI_KEY = "fs.defaultFS";
    private static final List<String> ADDRESS_KEY_PREFIXES = List.of(
            DEFAULT_URI_KEY,
            "dfs.nameservices",
            "dfs.ha.namenodes.",
            RPC_ADDRESS_PREFIX,
            "dfs.client.failover.proxy.provider.");

    private ClientSettings() {}

    /**
     * Returns the entries that name the servers, without any timeout or retry setting. A client machine's router is then the
     * only address, as docs/operations/routers.md prescribes, because Hadoop 3.5 picks one of several at random.
     */
    public static Map<String, String> selectAddressSettings(Map<String, String> settings) {
        Map<String, String> selected = new HashMap<>(settings);
        selected.keySet().removeIf(key -> ADDRESS_KEY_PREFIXES.stream().noneMatch(key::startsWith));
        String authority = getDefaultUri(settings).getAuthority();
        selected.computeIfPresent(
                "dfs.ha.namenodes." + authority, (_, names) -> names.startsWith("local,") ? "local" : names);
        return selected;
    }

    /** Returns each {@code host:port} of the default file system, in the order in which clients try them. */
    public static List<String> getAddresses(Map<String, String> settings) {
        String authority = getDefaultUri(settings).getAuthority();
        String serverNames = settings.get("dfs.ha.namenodes." + authority);
        return serverNames == null
                ? List.of(authority)
                : Stream.of(serverNames.split(","))
                        .map(name -> getRequired(settings, RPC_ADDRESS_PREFIX + authority + "." + name.strip()))
                        .toList();
    }

    static URI getDefaultUri(Map<String, String> settings) {
        return URI.create(getRequired(settings, DEFAULT_URI_KEY));
    }

    /** Reads {@code core-site.xml} and {@code hdfs-site.xml}. Variables stay unexpanded, since clients differ in that. */
    public static Map<String, String> readSiteFiles(Path directory) throws IOException {
        Map<String, String> settings = new HashMap<>();
        XPath xpath = XPathFactory.newDefaultInstance().newXPath();
        for (Path file : List.of(directory.resolve("core-site.xml"), directory.resolve("hdfs-site.xml"))) {
            try (InputStream input = Files.newInputStream(file)) {
                for (Node property :
                        xpath.evaluateExpression("/configuration/property", new InputSource(input), XPathNodes.class)) {
                    settings.put(xpath.evaluate("name", property).strip(), xpath.evaluate("value", property));
                }
            } catch (XPathExpressionException error) {
                throw new IOException("cannot parse " + file + ": " + error.getMessage(), error);
            }
        }
        return settings;
    }

    /** Writes a Hadoop configuration file. */
    public static void writeFile(Path file, Map<String, String> settings) throws IOException {
        try (Writer output = Files.newBufferedWriter(file)) {
            XMLStreamWriter xml = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(output);
            xml.writeStartElement("configuration");
            for (Map.Entry<String, String> setting : settings.entrySet()) {
                xml.writeStartElement("property");
                writeElement(xml, "name", setting.getKey());
                writeElement(xml, "value", setting.getValue());
                xml.writeEndElement();
            }
            xml.writeEndDocument();
            xml.close();
        } catch (XMLStreamException error) {
            throw new IOException("cannot write " + file, error);
        }
    }

    private static void writeElement(XMLStreamWriter xml, String name, String text) throws XMLStreamException {
        xml.writeStartElement(name);
        xml.writeCharacters(text);
        xml.writeEndElement();
    }

    private static String getRequired(Map<String, String> settings, String key) {
        String value = settings.get(key);
        if (value == null) {
            throw new IllegalArgumentException("the client configuration lacks the key " + key);
        }
        return value.strip();
    }
}
