package org.keelfs.metadata.namespace.change;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.keelfs.metadata.api.AclEntry;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.ChangeAcl.Operation;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.namespace.Limits;

/** Applies one change to an inode's mode and ACL, by the rules of POSIX {@code setfacl} as HDFS follows them. */
final class AclEditor {
    /** In each of the two scopes, with the three base entries and the mask. */
    private static final int MAX_ENTRY_COUNT = 32;

    private record Key(AclEntry.Type type, String name) {}

    private static final Comparator<Key> ORDER = Comparator.comparing(Key::type).thenComparing(Key::name);
    private static final Key OWNER = new Key(AclEntry.Type.USER, "");
    private static final Key OWNING_GROUP = new Key(AclEntry.Type.GROUP, "");
    private static final Key MASK = new Key(AclEntry.Type.MASK, "");
    private static final Key OTHERS = new Key(AclEntry.Type.OTHER, "");
    private static final List<Key> BASE_KEYS = List.of(OWNER, OWNING_GROUP, OTHERS);

    private final int stickyBit;
    private final Map<Key, Integer> accessEntries;
    private final Map<Key, Integer> defaultEntries;

    AclEditor(int mode, List<AclEntry> entriesBeyondMode) {
        stickyBit = mode & ~0777;
        accessEntries = selectScope(entriesBeyondMode, false);
        defaultEntries = selectScope(entriesBeyondMode, true);
        accessEntries.put(accessEntries.isEmpty() ? OWNING_GROUP : MASK, (mode >> 3) & 7);
        accessEntries.put(OWNER, (mode >> 6) & 7);
        accessEntries.put(OTHERS, mode & 7);
    }

    void applyChange(Operation operation, List<AclEntry> entries) throws ClientException {
        checkValid(entries.size() <= 2 * MAX_ENTRY_COUNT, "a scope has more than " + MAX_ENTRY_COUNT + " entries");
        if (operation == Operation.REMOVE_ALL || (operation == Operation.REPLACE && entries.isEmpty())) {
            accessEntries.keySet().retainAll(BASE_KEYS);
            defaultEntries.clear();
            return;
        }
        if (operation == Operation.REMOVE_DEFAULT) {
            defaultEntries.clear();
            return;
        }
        Map<Key, Integer> accessChanges = selectScope(entries, false);
        Map<Key, Integer> defaultChanges = selectScope(entries, true);
        checkValid(
                operation == Operation.REMOVE_ENTRIES || accessChanges.size() + defaultChanges.size() == entries.size(),
                "two entries have the same scope, type and name");
        if (operation == Operation.REMOVE_ENTRIES) {
            // The removal of an absent entry is no change, so it must not recalculate the mask.
            accessChanges.keySet().retainAll(accessEntries.keySet());
            defaultChanges.keySet().retainAll(defaultEntries.keySet());
        }
        changeEntries(accessEntries, operation, accessChanges);
        checkValid(accessEntries.keySet().containsAll(BASE_KEYS), "the user, group and other entries are required");
        completeScope(accessEntries, accessChanges);
        changeEntries(defaultEntries, operation, defaultChanges);
        if (defaultEntries.keySet().stream().allMatch(MASK::equals)) {
            defaultEntries.clear();
        } else {
            BASE_KEYS.forEach(key -> defaultEntries.computeIfAbsent(key, accessEntries::get));
            completeScope(defaultEntries, defaultChanges);
        }
    }

    int getMode() {
        return stickyBit | toMode(accessEntries);
    }

    List<AclEntry> getEntriesBeyondMode() {
        List<AclEntry> entries = new ArrayList<>();
        accessEntries.forEach((key, access) -> entries.add(new AclEntry(false, key.type(), key.name(), access)));
        entries.removeIf(entry -> !entry.isMasked() || !accessEntries.containsKey(MASK));
        defaultEntries.forEach((key, access) -> entries.add(new AclEntry(true, key.type(), key.name(), access)));
        return entries;
    }

    private static void changeEntries(Map<Key, Integer> scope, Operation operation, Map<Key, Integer> changes) {
        if (operation == Operation.REMOVE_ENTRIES) {
            scope.keySet().removeAll(changes.keySet());
            return;
        }
        if (operation == Operation.REPLACE && !changes.isEmpty()) {
            scope.clear();
        }
        scope.putAll(changes);
    }

    /** Sets the mask of a changed scope to the union of the entries that it limits, unless the change names the mask. */
    private static void completeScope(Map<Key, Integer> scope, Map<Key, Integer> changes) throws ClientException {
        boolean hasNamedEntry = false;
        int union = scope.getOrDefault(OWNING_GROUP, 0);
        for (Map.Entry<Key, Integer> entry : scope.entrySet()) {
            Key key = entry.getKey();
            if (!key.name().isEmpty()) {
                checkValid(
                        key.type() == AclEntry.Type.USER || key.type() == AclEntry.Type.GROUP,
                        "an entry of type " + key.type() + " has a name");
                Limits.checkPrincipal("The length of a name in an ACL", key.name());
                hasNamedEntry = true;
                union |= entry.getValue();
            }
        }
        if (!changes.isEmpty() && !changes.containsKey(MASK) && (hasNamedEntry || scope.containsKey(MASK))) {
            scope.put(MASK, union);
        }
        checkValid(!hasNamedEntry || scope.containsKey(MASK), "named entries require a mask");
        checkValid(
                scope.size() <= MAX_ENTRY_COUNT,
                "a scope has " + scope.size() + " entries; the limit is " + MAX_ENTRY_COUNT);
    }

    private static Map<Key, Integer> selectScope(List<AclEntry> entries, boolean defaultScope) {
        Map<Key, Integer> scope = new TreeMap<>(ORDER);
        entries.stream()
                .filter(entry -> entry.defaultScope() == defaultScope)
                .forEach(entry -> scope.put(new Key(entry.type(), entry.name()), entry.access()));
        return scope;
    }

    private static int toMode(Map<Key, Integer> scope) {
        return scope.getOrDefault(OWNER, 0) << 6
                | scope.getOrDefault(MASK, scope.getOrDefault(OWNING_GROUP, 0)) << 3
                | scope.getOrDefault(OTHERS, 0);
    }

    private static void checkValid(boolean condition, String problem) throws ClientException {
        if (!condition) {
            throw new ClientException(ErrorKind.INVALID_ACL, "Invalid ACL: " + problem);
        }
    }
}
