package org.keelfs.core.config;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.SortedMap;
import java.util.TreeMap;

/** An immutable set of settings. Key names ignore case, and spaces around keys and values are ignored. */
public final class Configuration {
    private final String sourceName;
    private final SortedMap<String, String> textsByName = new TreeMap<>();

    /** Creates a configuration whose errors name {@code sourceName}. */
    public Configuration(String sourceName, Map<String, String> entries) {
        this.sourceName = sourceName;
        entries.forEach((name, text) -> textsByName.put(normalizeName(name), text.strip()));
    }

    public static Configuration of(Map<String, String> entries) {
        return new Configuration("configuration", entries);
    }

    /** Reads a UTF-8 properties file, in which no key may be set twice. A {@code #} after a space starts a comment. */
    public static Configuration load(Path file) {
        Map<String, String> entries = new TreeMap<>();
        Properties properties = new Properties() {
            @Override
            public synchronized Object put(Object name, Object text) {
                if (entries.put(normalizeName(name.toString()), text.toString()) != null) {
                    throw new ConfigurationException(file + ": key '" + name + "' is set more than once");
                }
                return text;
            }
        };
        try {
            String text = Files.readString(file).replace("\uFEFF", "").replaceAll("\\h", " ");
            properties.load(new StringReader(text.replaceAll(" #.*", "")));
        } catch (IOException | IllegalArgumentException e) {
            throw new ConfigurationException(file + ": cannot read it as a UTF-8 properties file: " + e, e);
        }
        return new Configuration(file.toString(), entries);
    }

    /** Returns the value of {@code key}, or its default. */
    public <T> T get(ConfigKey<T> key) {
        return find(key)
                .orElseThrow(() -> new ConfigurationException(
                        sourceName + ": key '" + key.name() + "' is required; expected " + key.allowedValues()));
    }

    /** Returns the value of {@code key} or its default, or empty if it has neither. */
    public <T> Optional<T> find(ConfigKey<T> key) {
        String text = textsByName.getOrDefault(key.name(), key.defaultText());
        if (text == null) {
            return Optional.empty();
        }
        try {
            return Optional.of(key.parser().apply(text));
        } catch (IllegalArgumentException e) {
            throw new ConfigurationException(
                    sourceName + ": key '" + key.name() + "' has the invalid value '" + text + "'; expected "
                            + key.allowedValues(),
                    e);
        }
    }

    /** Returns a copy in which {@code overrides} replace the existing entries. */
    public Configuration with(Map<String, String> overrides) {
        Map<String, String> entries = new TreeMap<>(textsByName);
        overrides.forEach((name, text) -> entries.put(normalizeName(name), text));
        return new Configuration(sourceName, entries);
    }

    public Configuration with(ConfigKey<?> key, Object value) {
        return with(Map.of(key.name(), value.toString()));
    }

    /** Returns the entries that are set explicitly. */
    public SortedMap<String, String> getEntries() {
        return Collections.unmodifiableSortedMap(textsByName);
    }

    public String getSourceName() {
        return sourceName;
    }

    private static String normalizeName(String name) {
        return name.strip().toLowerCase(Locale.ROOT);
    }
}
