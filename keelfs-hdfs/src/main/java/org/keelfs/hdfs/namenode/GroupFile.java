package org.keelfs.hdfs.namenode;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.keelfs.core.config.AccountNames;
import org.keelfs.core.config.ConfigurationException;
import org.keelfs.core.config.OperatorFile;
import org.keelfs.metadata.namespace.access.User;

/**
 * A file with lines of {@code group:password:id:user,user}. The two middle fields are ignored, and may be omitted. It is
 * parsed once for all users, and again when it has changed. Thread-safe.
 */
public final class GroupFile implements GroupSource {
    private static final Splitter FIELD_SPLITTER = Splitter.on(':').trimResults();
    private static final Splitter USER_SPLITTER = Splitter.on(',').trimResults().omitEmptyStrings();

    private final Path file;
    private final AtomicBoolean invalidated = new AtomicBoolean();
    private Map<String, Object> parsedAttributes = Map.of();
    private Map<String, List<String>> groupsByUser = Map.of();

    GroupFile(Path file) {
        this.file = file;
    }

    /** Returns the groups of each user that {@code file} names, or throws {@link ConfigurationException}. */
    public static Map<String, List<String>> readMemberships(Path file) {
        Map<String, List<String>> groupsByUser = new HashMap<>();
        for (OperatorFile.Line line : OperatorFile.readLines(file)) {
            List<String> fields = FIELD_SPLITTER.splitToList(line.text());
            if (fields.size() != 2 && (fields.size() != 4 || !fields.get(2).matches("[0-9]*"))) {
                throw line.createError("expected group:user,user or group:x:id:user,user");
            }
            try {
                String group = AccountNames.parseGroupName(fields.getFirst());
                for (String user : USER_SPLITTER.split(fields.getLast())) {
                    groupsByUser
                            .computeIfAbsent(AccountNames.parseUserName(user), _ -> new ArrayList<>())
                            .add(group);
                }
            } catch (IllegalArgumentException e) {
                throw line.createError(String.valueOf(e.getMessage()));
            }
        }
        return groupsByUser;
    }

    @Override
    public synchronized Set<String> readGroups(String user) throws IOException {
        if (invalidated.getAndSet(false)) {
            parsedAttributes = Map.of();
        }
        // The attributes are read first, so that a change during the parse causes another.
        Map<String, Object> attributes = Files.readAttributes(file, "fileKey,lastModifiedTime,size");
        if (!attributes.equals(parsedAttributes)) {
            try {
                groupsByUser = readMemberships(file);
            } catch (ConfigurationException e) {
                throw new IOException(e.getMessage(), e);
            }
            parsedAttributes = attributes;
        }
        return Stream.of(user, User.getShortName(user))
                .flatMap(name -> groupsByUser.getOrDefault(name, List.of()).stream())
                .collect(Collectors.toUnmodifiableSet());
    }

    /** Does not wait for a running parse, so a network thread may call it. */
    @Override
    public void invalidateCache() {
        invalidated.set(true);
    }
}
