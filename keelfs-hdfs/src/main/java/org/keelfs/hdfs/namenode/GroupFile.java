package org.keelfs.hdfs.namenode;

import com.google.common.base.CharMatcher;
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
import org.keelfs.metadata.namespace.access.User;

/**
 * A file with lines of {@code group:password:id:user,user}. The two middle fields are ignored, and may be omitted. It is
 * parsed once for all users, and again when it has changed. Thread-safe.
 */
public final class GroupFile implements GroupSource {
    private static final Splitter FIELD_SPLITTER = Splitter.on(':').trimResults();
    private static final Splitter USER_SPLITTER = Splitter.on(',').trimResults().omitEmptyStrings();

    /** A user name with one of these is more likely a mistyped list, which would drop memberships. */
    private static final CharMatcher INVALID_USER_CHARACTERS =
            CharMatcher.whitespace().or(CharMatcher.anyOf(";\"#"));

    private final Path file;
    private final AtomicBoolean invalidated = new AtomicBoolean();
    private Map<String, Object> parsedAttributes = Map.of();
    private Map<String, List<String>> groupsByUser = Map.of();

    GroupFile(Path file) {
        this.file = file;
    }

    /** Returns the groups of each user that {@code file} names. */
    public static Map<String, List<String>> readMemberships(Path file) throws IOException {
        Map<String, List<String>> groupsByUser = new HashMap<>();
        List<String> lines = Files.readAllLines(file);
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index).replace("\uFEFF", "");
            List<String> fields =
                    FIELD_SPLITTER.splitToList(line.contains("#") ? line.replaceFirst("(^|\\h)#.*", "") : line);
            if (fields.equals(List.of(""))) {
                continue;
            }
            String group = fields.getFirst();
            if ((fields.size() != 2 && fields.size() != 4) || group.isEmpty() || group.contains("\"")) {
                throw createError(file, index, "expected group:user,user or group:x:id:user,user, without quotes");
            }
            for (String user : USER_SPLITTER.split(fields.getLast())) {
                if (INVALID_USER_CHARACTERS.matchesAnyOf(user)) {
                    throw createError(
                            file, index, "invalid user '" + user + "'; separate names with commas, without quotes");
                }
                groupsByUser.computeIfAbsent(user, _ -> new ArrayList<>()).add(group);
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
            groupsByUser = readMemberships(file);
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

    private static IOException createError(Path file, int lineIndex, String problem) {
        return new IOException(file + ", line " + (lineIndex + 1) + ": " + problem);
    }
}
