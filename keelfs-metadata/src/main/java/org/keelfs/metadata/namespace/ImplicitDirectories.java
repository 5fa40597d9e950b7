package org.keelfs.metadata.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.List;
import org.keelfs.metadata.api.AclEntry;
import org.keelfs.metadata.api.Quota;
import org.keelfs.metadata.namespace.tree.InodeTable;

/**
 * Decides what access a directory that S3 creates grants, and which directories are only prefixes of keys and go with the last of
 * them. A later upload creates such a directory again, and that must give nobody more access.
 */
public final class ImplicitDirectories {
    private static final int OWNER_WRITE_EXECUTE = 0300;
    private static final int STICKY_BIT = 01000;
    private static final long DELETED_KEY_BIT = 2;

    private final InodeTable inodes;
    private final AclTable acls;
    private final OwnershipTable ownerships;
    private final QuotaTable quotas;
    private final StoredObjects objects;

    ImplicitDirectories(
            InodeTable inodes, AclTable acls, OwnershipTable ownerships, QuotaTable quotas, StoredObjects objects) {
        this.inodes = inodes;
        this.acls = acls;
        this.ownerships = ownerships;
        this.quotas = quotas;
        this.objects = objects;
    }

    /**
     * Returns the mode of a directory that S3 creates below {@code parent}. Unless it {@code copiesAcl}, the mask of the parent's
     * ACL must not become the access of a group, nor may a named user or group gain write access by losing its entry.
     */
    public int getNewMode(int parent, boolean copiesAcl) {
        int mode = inodes.getPermission(parent) | OWNER_WRITE_EXECUTE;
        List<AclEntry> acl = acls.getAcl(parent);
        if (hasDefaultEntries(acl)) {
            return mode & (AclTable.findDefaultMode(acl).orElseThrow() | ~0777);
        }
        int mask = (mode >> 3) & 7;
        for (AclEntry entry : copiesAcl ? List.<AclEntry>of() : acl) {
            if (entry.name().isEmpty()) {
                mode &= ~070 | entry.access() << 3;
            } else if ((entry.access() & mask & 3) == 1) {
                mode &= ~022;
            }
        }
        return mode;
    }

    /** Returns the ACL of a directory that S3 creates below {@code parent}: what its default entries give, or else the parent's. */
    List<AclEntry> getNewAcl(int parent) {
        List<AclEntry> acl = acls.getAcl(parent);
        return hasDefaultEntries(acl) ? AclTable.computeDirectoryAcl(acl) : acl;
    }

    /**
     * Returns whether {@code directory} is only a prefix of keys. That holds if it has no settings of its own, or if they have not
     * changed since S3 deleted its key, or since an upload created it, unless a new directory would now grant more.
     */
    public boolean isImplicit(int directory) {
        if (objects.hasAttributes(directory) || inodes.isSnapshotRoot(directory)) {
            return false;
        }
        int parent = inodes.getParent(directory);
        long fingerprint = objects.getFingerprint(directory);
        long currentFingerprint = fingerprint == 0 ? -1 : hashSettings(directory);
        if (fingerprint == (currentFingerprint ^ DELETED_KEY_BIT)) {
            return true;
        }
        if (!getOwnership(directory).group().equals(getOwnership(parent).group())
                || !acls.getAcl(directory).equals(getNewAcl(parent))) {
            return false;
        }
        // With the sticky bit inverted, each bit grants something.
        int grantedBits = (inodes.getPermission(directory) | OWNER_WRITE_EXECUTE) ^ STICKY_BIT;
        int newGrantedBits = (getNewMode(parent, /* copiesAcl= */ true) | OWNER_WRITE_EXECUTE) ^ STICKY_BIT;
        if (fingerprint == currentFingerprint || fingerprint == hashSettingIds(directory)) {
            return (newGrantedBits & ~grantedBits) == 0;
        }
        return grantedBits == newGrantedBits
                && inodes.getOwnershipId(directory) == inodes.getOwnershipId(parent)
                && quotas.getQuota(directory).equals(Quota.NONE)
                && countAttributes(directory) == 0;
    }

    /** Returns the fingerprint of a directory that an upload has created, or whose key S3 has deleted. It is never 0. */
    long computeFingerprint(int directory, boolean hashesValues, boolean isDeletedKey) {
        return hashesValues
                ? hashSettings(directory) ^ (isDeletedKey ? DELETED_KEY_BIT : 0)
                : hashSettingIds(directory);
    }

    private long hashSettings(int directory) {
        Hasher hasher = Hashing.murmur3_128().newHasher().putInt(inodes.getPermission(directory));
        putName(hasher, getOwnership(directory).owner());
        putName(hasher, getOwnership(directory).group());
        return finishHash(
                hasher.putBytes(AclTable.encodeAcl(acls.getAcl(directory)).toByteArray()), directory);
    }

    /** The fingerprint of feature version 4. Ids are reused, so it is no evidence of the access that a directory grants. */
    private long hashSettingIds(int directory) {
        return finishHash(
                Hashing.murmur3_128()
                        .newHasher()
                        .putInt(inodes.getOwnershipId(directory))
                        .putInt(inodes.getPermission(directory))
                        .putInt(inodes.getAclId(directory)),
                directory);
    }

    private long finishHash(Hasher hasher, int directory) {
        Quota quota = quotas.getQuota(directory);
        hasher.putLong(quota.nameCount()).putLong(quota.spaceBytes()).putInt(countAttributes(directory));
        return hasher.hash().asLong() | 1;
    }

    private int countAttributes(int directory) {
        return inodes.countXAttrs(directory) - (objects.hasHiddenAttribute(directory) ? 1 : 0);
    }

    private Ownership getOwnership(int inode) {
        return ownerships.getOwnership(inodes.getOwnershipId(inode));
    }

    private static void putName(Hasher hasher, String name) {
        hasher.putInt(name.length()).putString(name, UTF_8);
    }

    private static boolean hasDefaultEntries(List<AclEntry> acl) {
        return !acl.isEmpty() && acl.getLast().defaultScope();
    }
}
