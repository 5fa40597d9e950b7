package org.keelfs.metadata.namespace;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.keelfs.metadata.api.AclEntry;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.namespace.proto.SharedAcl;
import org.keelfs.metadata.namespace.proto.StoredAcl;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.table.UndoLog;

/**
 * The ACL entries of inodes beyond their modes: the masked access entries, and then all default entries. Inodes share
 * equal lists by id, so a tree that inherits one ACL costs 4 bytes an inode. {@link #getAcl} is thread-safe.
 */
public final class AclTable {
    /** The heap that explicitly set lists may take. Inherited ones may double it, so that a full table stops no create. */
    private static final long MAX_HEAP_BYTES = 64L << 20;

    /** A user's lists may take this multiple of the bytes that remain free, so one user cannot fill the table. */
    private static final int SHARE_FACTOR = 4;

    /** A user with fewer bytes may add inherited lists even when nothing remains free. */
    private static final long MIN_INHERITED_SHARE_BYTES = 1 << 20;

    private static final int ENTRY_HEAP_BYTES = 96;

    /** By their stored numbers. */
    private static final List<AclEntry.Type> TYPES =
            List.of(AclEntry.Type.USER, AclEntry.Type.GROUP, AclEntry.Type.MASK, AclEntry.Type.OTHER);

    private final InodeTable inodes;
    private final Map<Integer, List<AclEntry>> aclsById = new ConcurrentHashMap<>();
    private final Object2IntOpenHashMap<List<AclEntry>> idsByAcl = new Object2IntOpenHashMap<>();
    private final Int2IntOpenHashMap referenceCountsById = new Int2IntOpenHashMap();
    private final Map<Integer, String> usersById = new HashMap<>();
    private final Object2LongOpenHashMap<String> heapBytesByUser = new Object2LongOpenHashMap<>();
    private final OwnershipTable ownerships;
    private final BitSet usedIds = new BitSet();
    private final UndoLog undoLog;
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

    static List<AclEntry> decodeAcl(StoredAcl stored) {
        return stored.getEntriesList().stream()
                .map(entry -> new AclEntry(
                        entry.getDefaultScope(), TYPES.get(entry.getType()), entry.getName(), entry.getAccess()))
                .toList();
    }

    public List<AclEntry> getAcl(int inode) {
        return inodes.hasAcl(inode) ? aclsById.getOrDefault(inodes.getAclId(inode), List.of()) : List.of();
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
        int newId = acl.isEmpty() ? 0 : idsByAcl.getOrDefault(acl, usedIds.nextClearBit(1));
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

    List<SharedAcl> saveAcls() {
        return usedIds.stream()
                .mapToObj(aclId -> SharedAcl.newBuilder()
                        .setAclId(aclId)
                        .setUser(usersById.getOrDefault(aclId, ""))
                        .setReferenceCount(referenceCountsById.get(aclId))
                        .setAcl(encodeAcl(aclsById.getOrDefault(aclId, List.of())))
                        .build())
                .toList();
    }

    void loadAcls(List<SharedAcl> acls) {
        acls.forEach(shared -> addReferences(
                shared.getAclId(), decodeAcl(shared.getAcl()), shared.getUser(), shared.getReferenceCount()));
    }

    /** Default entries without a mask only restrict a child's mode. */
    private List<AclEntry> getInheritedAcl(int directory, boolean childIsDirectory) {
        List<AclEntry> defaults =
                getAcl(directory).stream().filter(AclEntry::defaultScope).toList();
        List<AclEntry> inherited = new ArrayList<>();
        if (defaults.stream().anyMatch(entry -> entry.type() == AclEntry.Type.MASK)) {
            defaults.stream()
                    .filter(AclEntry::isMasked)
                    .forEach(entry -> inherited.add(new AclEntry(false, entry.type(), entry.name(), entry.access())));
        }
        if (childIsDirectory) {
            inherited.addAll(defaults);
        }
        return List.copyOf(inherited);
    }

    /** A new list counts towards {@code newUser} for as long as any inode has it. */
    private void addReferences(int aclId, List<AclEntry> acl, String newUser, int delta) {
        if (aclId == 0) {
            return;
        }
        String user = usersById.getOrDefault(aclId, newUser);
        undoLog.addAction(() -> addReferences(aclId, acl, user, -delta));
        int oldCount = referenceCountsById.addTo(aclId, delta);
        if (oldCount == 0) {
            aclsById.put(aclId, acl);
            idsByAcl.put(acl, aclId);
            usedIds.set(aclId);
            usersById.put(aclId, user);
            addHeapBytes(user, estimateHeapBytes(acl));
        } else if (oldCount + delta == 0) {
            referenceCountsById.remove(aclId);
            aclsById.remove(aclId);
            idsByAcl.removeInt(acl);
            usedIds.clear(aclId);
            usersById.remove(aclId);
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
        return heapBytes < 2 * MAX_HEAP_BYTES && heapBytesByUser.getLong(user) < limitBytes;
    }

    private static long estimateHeapBytes(List<AclEntry> acl) {
        return acl.stream()
                .mapToLong(entry -> ENTRY_HEAP_BYTES + 2L * entry.name().length())
                .sum();
    }
}
