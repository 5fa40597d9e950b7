package org.keelfs.metadata.namespace;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.AclEntry;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.namespace.proto.SharedAcl;
import org.keelfs.metadata.namespace.proto.StoredAcl;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.table.UndoLog;

/**
 * The ACL entries of inodes beyond their modes: the masked access entries, and then all default entries. Inodes share
 * equal lists by id, so a tree that inherits one ACL costs 4 bytes an inode. Optimistic readers may call {@link #getAcl}.
 */
public final class AclTable {
    /** The heap that explicitly set lists may take. Inherited ones may double it, so that a full table stops no create. */
    private static final long MAX_HEAP_BYTES = 64L << 20;

    /** A user's lists may take this multiple of the bytes that remain free, so one user cannot fill the table. */
    private static final int SHARE_FACTOR = 4;

    /** A user with fewer bytes may add inherited lists even when nothing remains free. */
    private static final long MIN_INHERITED_SHARE_BYTES = 1 << 20;

    /** A user with fewer bytes may add any list, until all lists take three times {@link #MAX_HEAP_BYTES}. */
    private static final long MIN_SHARE_BYTES = 32 << 10;

    private static final int ENTRY_HEAP_BYTES = 96;

    /** By their stored numbers. */
    private static final List<AclEntry.Type> TYPES =
            List.of(AclEntry.Type.USER, AclEntry.Type.GROUP, AclEntry.Type.MASK, AclEntry.Type.OTHER);

    /** A distinct list, and the user towards whom it counts. */
    private static final class SharedList {
        final List<AclEntry> entries;
        final String user;

        /** What a new file and a new directory inherit, computed at first use. Apply thread only. */
        @Nullable
        InheritedLists inherited;

        SharedList(List<AclEntry> entries, String user) {
            this.entries = entries;
            this.user = user;
        }
    }

    private record InheritedLists(List<AclEntry> fileEntries, List<AclEntry> directoryEntries) {}

    private final InodeTable inodes;
    private final Object2IntOpenHashMap<List<AclEntry>> idsByAcl = new Object2IntOpenHashMap<>();
    private final Object2LongOpenHashMap<String> heapBytesByUser = new Object2LongOpenHashMap<>();
    private final OwnershipTable ownerships;
    private final BitSet usedIds = new BitSet();
    private final UndoLog undoLog;
    private volatile @Nullable SharedList[] listsById = new SharedList[1];
    private int[] referenceCountsById = new int[1];
    private long heapBytes;

    AclTable(InodeTable inodes, OwnershipTable ownerships, UndoLog undoLog) {
        this.ownerships = ownerships;
        this.undoLog = undoLog;
        this.inodes = inodes;
    }

    public static StoredAcl encodeAcl(List<AclEntry> acl) {
        StoredAcl.Builder stored = StoredAcl.newBuilder();
        acl.forEach(entry -> stored.addEntriesBuilder()
                .setDefaultScope(entry.defaultScope())
                .setType(TYPES.indexOf(entry.type()))
                .setName(entry.name())
                .setAccess(entry.access()));
        return stored.build();
    }

    public static List<AclEntry> decodeAcl(StoredAcl stored) {
        return stored.getEntriesList().stream()
                .map(entry -> new AclEntry(
                        entry.getDefaultScope(), TYPES.get(entry.getType()), entry.getName(), entry.getAccess()))
                .toList();
    }

    /** Returns the mode that the default entries among {@code entries} express, if there are any. */
    public static OptionalInt findDefaultMode(List<AclEntry> entries) {
        if (entries.isEmpty() || !entries.getLast().defaultScope()) {
            return OptionalInt.empty();
        }
        int mode = 0;
        // Entries are sorted by type, so a mask replaces the owning group's bits.
        for (AclEntry entry : entries) {
            if (entry.defaultScope() && entry.name().isEmpty()) {
                int shift = switch (entry.type()) {
                    case USER -> 6;
                    case GROUP, MASK -> 3;
                    case OTHER -> 0;
                };
                mode = (mode & ~(7 << shift)) | (entry.access() << shift);
            }
        }
        return OptionalInt.of(mode);
    }

    /** Returns what a new directory inherits from a parent with {@code parentAcl}. */
    static List<AclEntry> computeDirectoryAcl(List<AclEntry> parentAcl) {
        return computeInheritedLists(parentAcl).directoryEntries();
    }

    public List<AclEntry> getAcl(int inode) {
        SharedList list = inodes.hasAcl(inode) ? findList(inodes.getAclId(inode)) : null;
        return list == null ? List.of() : list.entries;
    }

    /** Fails unless {@code acl} is known or can be added for an inode of {@code owner}. */
    public void checkStorable(List<AclEntry> acl, String owner, boolean inherited) throws ClientException {
        if (!hasSpace(owner, inherited) && !acl.isEmpty() && !idsByAcl.containsKey(acl)) {
            throw new ClientException(
                    ErrorKind.IO,
                    "User " + owner + " cannot add a distinct ACL: that user's lists take "
                            + heapBytesByUser.getLong(owner) + " bytes, and all lists " + heapBytes + " of "
                            + MAX_HEAP_BYTES + ". Reuse or remove ACLs");
        }
    }

    /** Fails unless the ACLs that new children of {@code directory} inherit can be stored. */
    public void checkInheritable(int directory, String owner) throws ClientException {
        if (!hasSpace(owner, true)) {
            checkStorable(getInheritedAcl(directory, false), owner, true);
            checkStorable(getInheritedAcl(directory, true), owner, true);
        }
    }

    void inheritAcl(int directory, int child) {
        if (inodes.hasAcl(directory)) {
            setAcl(child, getInheritedAcl(directory, inodes.isDirectory(child)));
        }
    }

    void setAcl(int inode, List<AclEntry> acl) {
        int oldId = inodes.getAclId(inode);
        int newId = idsByAcl.getInt(acl);
        if (newId == 0 && !acl.isEmpty()) {
            newId = usedIds.nextClearBit(1);
        }
        if (newId != oldId) {
            List<AclEntry> oldAcl = getAcl(inode);
            addReferences(
                    newId,
                    acl,
                    ownerships.getOwnership(inodes.getOwnershipId(inode)).owner(),
                    1);
            inodes.setAclId(inode, newId);
            addReferences(oldId, oldAcl, "", -1);
        }
    }

    /** Copies two arrays. Any thread can consume the result, which encodes the lists as they are now. */
    Supplier<Stream<SharedAcl>> captureAcls() {
        @Nullable SharedList[] lists = listsById.clone();
        int[] referenceCounts = referenceCountsById.clone();
        return () -> IntStream.range(1, lists.length)
                .filter(aclId -> lists[aclId] != null)
                .mapToObj(aclId -> {
                    SharedList list = requireNonNull(lists[aclId]);
                    return SharedAcl.newBuilder()
                            .setAclId(aclId)
                            .setUser(list.user)
                            .setReferenceCount(referenceCounts[aclId])
                            .setAcl(encodeAcl(list.entries))
                            .build();
                });
    }

    void loadAcls(List<SharedAcl> acls) {
        acls.forEach(shared -> addReferences(
                shared.getAclId(), decodeAcl(shared.getAcl()), shared.getUser(), shared.getReferenceCount()));
    }

    /** An optimistic reader can pass any number as {@code aclId}. */
    private @Nullable SharedList findList(int aclId) {
        @Nullable SharedList[] lists = listsById;
        return aclId > 0 && aclId < lists.length ? lists[aclId] : null;
    }

    private List<AclEntry> getInheritedAcl(int directory, boolean childIsDirectory) {
        SharedList list = findList(inodes.getAclId(directory));
        if (list == null) {
            return List.of();
        }
        if (list.inherited == null) {
            list.inherited = computeInheritedLists(list.entries);
        }
        return childIsDirectory ? list.inherited.directoryEntries() : list.inherited.fileEntries();
    }

    /** Default entries without a mask only restrict a child's mode. */
    private static InheritedLists computeInheritedLists(List<AclEntry> acl) {
        List<AclEntry> defaults = acl.stream().filter(AclEntry::defaultScope).toList();
        List<AclEntry> inherited = new ArrayList<>();
        if (defaults.stream().anyMatch(entry -> entry.type() == AclEntry.Type.MASK)) {
            defaults.stream()
                    .filter(AclEntry::isMasked)
                    .forEach(entry -> inherited.add(new AclEntry(false, entry.type(), entry.name(), entry.access())));
        }
        List<AclEntry> fileEntries = List.copyOf(inherited);
        inherited.addAll(defaults);
        return new InheritedLists(fileEntries, inherited.equals(acl) ? acl : List.copyOf(inherited));
    }

    /** A new list counts towards {@code newUser} for as long as any inode has it. */
    private void addReferences(int aclId, List<AclEntry> acl, String newUser, int delta) {
        if (aclId == 0) {
            return;
        }
        SharedList list = findList(aclId);
        String user = list == null ? newUser : list.user;
        undoLog.addAction(() -> addReferences(aclId, acl, user, -delta));
        if (aclId >= referenceCountsById.length) {
            referenceCountsById = Arrays.copyOf(referenceCountsById, 2 * aclId);
            listsById = Arrays.copyOf(listsById, 2 * aclId);
        }
        referenceCountsById[aclId] += delta;
        if (list == null) {
            listsById[aclId] = new SharedList(acl, user);
            idsByAcl.put(acl, aclId);
            usedIds.set(aclId);
            addHeapBytes(user, estimateHeapBytes(acl));
        } else if (referenceCountsById[aclId] == 0) {
            listsById[aclId] = null;
            idsByAcl.removeInt(acl);
            usedIds.clear(aclId);
            addHeapBytes(user, -estimateHeapBytes(acl));
        }
    }

    private void addHeapBytes(String user, long byteCount) {
        heapBytes += byteCount;
        if (heapBytesByUser.addTo(user, byteCount) + byteCount == 0) {
            heapBytesByUser.removeLong(user);
        }
    }

    private boolean hasSpace(String user, boolean inherited) {
        long shareBytes = SHARE_FACTOR * (MAX_HEAP_BYTES - heapBytes);
        long limitBytes = inherited ? Math.max(2 * shareBytes, MIN_INHERITED_SHARE_BYTES) : shareBytes;
        long userBytes = heapBytesByUser.getLong(user);
        return userBytes < MIN_SHARE_BYTES
                ? heapBytes < 3 * MAX_HEAP_BYTES
                : heapBytes < 2 * MAX_HEAP_BYTES && userBytes < limitBytes;
    }

    private static long estimateHeapBytes(List<AclEntry> acl) {
        return acl.stream()
                .mapToLong(entry -> ENTRY_HEAP_BYTES + 2L * entry.name().length())
                .sum();
    }
}
