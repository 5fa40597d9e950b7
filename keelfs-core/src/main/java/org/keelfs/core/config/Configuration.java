package org.keelfs.core.config;

import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** An immutable set of settings. Key names ignore case, and spaces around keys and values are ignored. */
public final class Configuration {
    private final String sourceName;
    private final SortedMap<String, String> textsByName = new TreeMap<>();
    /** The file and line of each entry that was read from a file. */
    private final Map<String, String> locationsByName;

    /** Creates a configuration whose errors name {@code sourceName}. */
    public Configuration(String sourceName, Map<String, String> entries) {
        this(sourceName, entries, Map.of());
    }

    private Configuration(String sourceName, Map<String, String> entries, Map<String, String> locationsByName) {
        this.sourceName = sourceName;
        this.locationsByName = locationsByName;
        entries.forEach((name, text) -> textsByName.put(normalizeName(name), text.strip()));
    }

    public static Configuration of(Map<String, String> entries) {
        return new Configuration("configuration", entries);
    }

    /** Reads a {@link ConfigurationFile}, in which no key may be set twice. */
    public static Configuration load(Path file) {
        Map<String, String> entries = new HashMap<>();
        Map<String, String> locationsByName = new HashMap<>();
        for (ConfigurationFile.Entry entry : ConfigurationFile.readEntries(file)) {
            String name = normalizeName(entry.name());
            String earlierLocation = locationsByName.put(name, entry.line().getLocation());
            if (earlierLocation != null) {
                throw entry.line().createError("key '" + entry.name() + "' is already set at " + earlierLocation);
            }
            entries.put(name, entry.value());
        }
        return new Configuration(file.toString(), entries, locationsByName);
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
                    getLocation(key.name()) + ": key '" + key.name() + "' has the invalid value '" + text
                            + "'; expected " + key.allowedValues(),
                    e);
        }
    }

    /** Returns a copy in which {@code overrides} replace the existing entries. */
    public Configuration with(Map<String, String> overrides) {
        Map<String, String> entries = new TreeMap<>(textsByName);
        overrides.forEach((name, text) -> entries.put(normalizeName(name), text));
        Map<String, String> locations = new HashMap<>(locationsByName);
        overrides.keySet().forEach(name -> locations.remove(normalizeName(name)));
        return new Configuration(sourceName, entries, locations);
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

    /** Returns {@code FILE:LINE} of the key called {@code name}, or the source's name if no line sets that key. */
    public String getLocation(String name) {
        return locationsByName.getOrDefault(name, sourceName);
    }

    private static String normalizeName(String name) {
        return name.strip().toLowerCase(Locale.ROOT);
    }
}
