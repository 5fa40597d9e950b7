package org.keelfs.metadata.namespace.change;

import static org.keelfs.metadata.namespace.access.Permissions.WRITE;

import java.util.List;
import java.util.Objects;
import org.keelfs.metadata.api.AclEntry;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.ChangeAcl;
import org.keelfs.metadata.api.ClientRequest.SetOwner;
import org.keelfs.metadata.api.ClientRequest.SetPermission;
import org.keelfs.metadata.api.ClientRequest.SetQuota;
import org.keelfs.metadata.api.ClientRequest.SetReplication;
import org.keelfs.metadata.api.ClientRequest.SetTimes;
import org.keelfs.metadata.api.Done;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.Quota;
import org.keelfs.metadata.namespace.AclTable;
import org.keelfs.metadata.namespace.Limits;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.Ownership;
import org.keelfs.metadata.namespace.QuotaTable;
import org.keelfs.metadata.namespace.access.PathResolver;
import org.keelfs.metadata.namespace.access.Permissions;
import org.keelfs.metadata.namespace.access.User;
import org.keelfs.metadata.namespace.call.Call;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.SetAttributesEdit;
import org.keelfs.metadata.namespace.proto.SetReplicationEdit;

/** Changes an inode's mode, owner, times and replication. */
public final class AttributeCalls {
    private final NamespaceState state;
    private final PathResolver resolver;
    private final Permissions permissions;
    private final EditWriter edits;

    public AttributeCalls(CallSupport support) {
        this.state = support.state();
        this.resolver = support.resolver();
        this.permissions = support.permissions();
        this.edits = support.edits();
    }

    public Done setPermission(Call call, SetPermission request) throws ClientException {
        int inode = resolveOwnedInode(call.getUser(), request.path());
        int permission = request.permission() & Limits.PERMISSION_MASK;
        return appendEdit(call, SetAttributesEdit.newBuilder().setInode(inode).setPermission(permission));
    }

    public Done setOwner(Call call, SetOwner request) throws ClientException {
        User user = call.getUser();
        int inode = resolveOwnedInode(user, request.path());
        if (!user.superuser() && request.owner() != null && !user.hasName(request.owner())) {
            throw new ClientException(
                    ErrorKind.ACCESS_DENIED, "User " + user.name() + " is not a superuser, and cannot change an owner");
        }
        if (!user.superuser() && request.group() != null && !user.groups().contains(request.group())) {
            throw new ClientException(
                    ErrorKind.ACCESS_DENIED, "User " + user.name() + " is not a member of group " + request.group());
        }
        Ownership current = state.getOwnership(inode);
        Ownership ownership = new Ownership(
                Objects.requireNonNullElse(request.owner(), current.owner()),
                Objects.requireNonNullElse(request.group(), current.group()));
        state.getOwnerships().checkStorable(ownership);
        return appendEdit(
                call,
                SetAttributesEdit.newBuilder()
                        .setInode(inode)
                        .setOwner(ownership.owner())
                        .setGroup(ownership.group()));
    }

    public Done setTimes(Call call, SetTimes request) throws ClientException {
        int inode = resolver.resolveInode(call.getUser(), request.path(), WRITE);
        SetAttributesEdit.Builder edit = SetAttributesEdit.newBuilder().setInode(inode);
        if (request.modificationTime() >= 0) {
            edit.setModificationTime(request.modificationTime());
        }
        if (request.accessTime() >= 0) {
            edit.setAccessTime(request.accessTime());
        }
        return appendEdit(call, edit);
    }

    public boolean setReplication(Call call, SetReplication request) throws ClientException {
        Limits.checkReplication(request.replication());
        int inode = resolver.resolvePath(call.getUser(), request.path()).getInode();
        permissions.checkAccess(call.getUser(), inode, WRITE);
        if (inode == 0 || state.getInodes().isDirectory(inode)) {
            return false;
        }
        int oldReplication = state.getInodes().getReplication(inode);
        long reservedLength = state.getFileBlocks().getUsage(inode).replicatedBytes() / oldReplication;
        state.getQuotas().checkFileGrowth(inode, reservedLength * (request.replication() - oldReplication));
        SetReplicationEdit.Builder edit =
                SetReplicationEdit.newBuilder().setInode(inode).setReplication(request.replication());
        edits.appendCallEdit(call, NamespaceEdit.newBuilder().setSetReplication(edit));
        return true;
    }

    public Done setQuota(Call call, SetQuota request) throws ClientException {
        if (!call.getUser().superuser()) {
            throw new ClientException(
                    ErrorKind.ACCESS_DENIED,
                    "User " + call.getUser().name() + " is not a superuser, and cannot set a quota");
        }
        Limits.checkRange(
                ErrorKind.ILLEGAL_ARGUMENT,
                "A quota",
                Math.min(request.nameCount(), request.spaceBytes()),
                Quota.UNLIMITED,
                Long.MAX_VALUE);
        int inode = resolveOwnedInode(call.getUser(), request.path());
        if (!state.getInodes().isDirectory(inode)) {
            throw new ClientException(
                    ErrorKind.NOT_DIRECTORY, "Cannot set a quota: " + request.path() + " is not a directory");
        }
        Quota current = state.getQuotas().getQuota(inode);
        Quota quota = new Quota(
                request.nameCount() == SetQuota.UNCHANGED ? current.nameCount() : request.nameCount(),
                request.spaceBytes() == SetQuota.UNCHANGED ? current.spaceBytes() : request.spaceBytes());

        if (current.equals(Quota.NONE)) {
            state.getQuotas().checkCapacity();
        }
        return appendEdit(call, SetAttributesEdit.newBuilder().setInode(inode).setQuota(QuotaTable.encodeQuota(quota)));
    }

    public Done changeAcl(Call call, ChangeAcl request) throws ClientException {
        int inode = resolveOwnedInode(call.getUser(), request.path());
        AclEditor editor = new AclEditor(
                state.getInodes().getPermission(inode), state.getAcls().getAcl(inode));
        editor.applyChange(request.operation(), request.entries());
        List<AclEntry> entries = editor.getEntriesBeyondMode();
        if (!state.getInodes().isDirectory(inode) && entries.stream().anyMatch(AclEntry::defaultScope)) {
            throw new ClientException(
                    ErrorKind.INVALID_ACL,
                    "Invalid ACL: " + request.path() + " is a file, and cannot have default entries");
        }
        SetAttributesEdit.Builder edit =
                SetAttributesEdit.newBuilder().setInode(inode).setPermission(editor.getMode());
        if (!entries.isEmpty() || state.getInodes().hasAcl(inode)) {

            state.getAcls().checkStorable(entries, state.getOwnership(inode).owner(), false);
            edit.setAcl(AclTable.encodeAcl(entries));
        }
        return appendEdit(call, edit);
    }

    private int resolveOwnedInode(User user, String path) throws ClientException {
        int inode = resolver.requireInode(resolver.resolvePath(user, path));
        permissions.checkOwner(user, inode);
        return inode;
    }

    private Done appendEdit(Call call, SetAttributesEdit.Builder edit) {
        edits.appendCallEdit(call, NamespaceEdit.newBuilder().setSetAttributes(edit));
        return Done.INSTANCE;
    }
}
