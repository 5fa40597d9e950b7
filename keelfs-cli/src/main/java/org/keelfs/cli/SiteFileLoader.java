package org.keelfs.cli;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import org.apache.hadoop.conf.Configuration;
import org.jspecify.annotations.Nullable;

/** Serves a configuration as the resource core-site.xml. Hadoop's Avro reader ignores the shell's, and loads its own. */
final class SiteFileLoader extends ClassLoader {
    private static final String RESOURCE_NAME = "core-site.xml";

    private final URL resourceUrl;

    SiteFileLoader(ClassLoader parent, Configuration configuration) throws IOException {
        super(parent);
        resourceUrl = URL.of(URI.create("memory:/" + RESOURCE_NAME), new URLStreamHandler() {
            @Override
            protected URLConnection openConnection(URL url) {
                return new URLConnection(url) {
                    @Override
                    public void connect() {}

                    @Override
                    public InputStream getInputStream() throws IOException {
                        ByteArrayOutputStream xml = new ByteArrayOutputStream();
                        configuration.writeXml(xml);
                        return new ByteArrayInputStream(xml.toByteArray());
                    }
                };
            }
        });
    }

    @Override
    protected @Nullable URL findResource(String name) {
        return name.equals(RESOURCE_NAME) ? resourceUrl : null;
    }
}
