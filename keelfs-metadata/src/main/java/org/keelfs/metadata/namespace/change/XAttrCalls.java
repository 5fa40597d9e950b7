package org.keelfs.metadata.namespace.change;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.keelfs.metadata.namespace.access.Permissions.READ;
import static org.keelfs.metadata.namespace.access.Permissions.WRITE;

import java.util.ArrayList;
import java.util.List;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.GetXAttrs;
import org.keelfs.metadata.api.ClientRequest.RemoveXAttr;
import org.keelfs.metadata.api.ClientRequest.SetXAttr;
import org.keelfs.metadata.api.Done;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.ExtendedAttribute;
import org.keelfs.metadata.api.ExtendedAttribute.Namespace;
import org.keelfs.metadata.namespace.Limits;
import org.keelfs.metadata.namespace.StoredObjects;
import org.keelfs.metadata.namespace.TruncateMarkers;
import org.keelfs.metadata.namespace.access.PathResolver;
import org.keelfs.metadata.namespace.access.Permissions;
import org.keelfs.metadata.namespace.access.ReadPathResolver;
import org.keelfs.metadata.namespace.access.User;
import org.keelfs.metadata.namespace.call.Call;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.StoredXAttr;
import org.keelfs.metadata.namespace.proto.UpdateXAttrEdit;
import org.keelfs.metadata.namespace.tree.InodeTable;

/** Extended attributes: the {@code user} namespace for everyone, and {@code trusted} for superusers. */
public final class XAttrCalls {
    /** The largest attribute with its framing and index entry. */
    private static final int MAX_STORED_BYTES = Limits.MAX_XATTR_BYTES + 128;

    private final InodeTable inodes;
    private final PathResolver resolver;
    private final ReadPathResolver readResolver;
    private final Permissions permissions;
    private final EditWriter edits;
    private final TruncateMarkers markers;
    private final StoredObjects objects;

    public XAttrCalls(CallSupport support) {
        this.inodes = support.state().getInodes();
        this.resolver = support.resolver();
        this.permissions = support.permissions();
        this.readResolver = new ReadPathResolver(support.state(), resolver, permissions);
        this.edits = support.edits();
        this.markers = new TruncateMarkers(support.state());
        this.objects = support.state().getStoredObjects();
    }

    public List<ExtendedAttribute> getXAttrs(User user, GetXAttrs request) throws ClientException {
        for (ExtendedAttribute name : request.names()) {
            checkNamespace(user, name);
        }
        int inode = readResolver.resolveInode(user, request.path(), READ);
        if (request.names().isEmpty()) {
            return inodes.getXAttrs(inode).stream()
                    .filter(stored -> !isReserved(stored))
                    .map(XAttrCalls::decodeAttribute)
                    .filter(attribute -> isVisible(user, attribute))
                    .toList();
        }
        List<ExtendedAttribute> selected = new ArrayList<>();
        // Without repeats, the reply is no larger than the inode's attributes.
        for (StoredXAttr key : request.names().stream()
                .map(name -> encodeAttribute(name).toBuilder().clearValue().build())
                .distinct()
                .toList()) {
            StoredXAttr stored = inodes.findXAttr(inode, key);
            if (stored == null) {
                throw createError(ErrorKind.XATTR_NOT_FOUND, decodeAttribute(key), "does not exist");
            }
            selected.add(decodeAttribute(stored));
        }
        return selected;
    }

    public Done setXAttr(Call call, SetXAttr request) throws ClientException {
        ExtendedAttribute attribute = request.attribute();
        long byteCount = (long) attribute.name().getBytes(UTF_8).length
                + attribute.value().size();
        Limits.checkRange(
                ErrorKind.INVALID_ARGUMENT,
                "The size of an attribute's name and value",
                byteCount,
                0,
                Limits.MAX_XATTR_BYTES);
        int inode = resolveForChange(call.getUser(), request.path(), attribute);
        if (!request.create() && !request.replace()) {
            throw createError(ErrorKind.INVALID_ARGUMENT, attribute, "needs the CREATE or the REPLACE flag");
        }
        boolean existed = inodes.findXAttr(inode, encodeAttribute(attribute)) != null;
        if (existed && !request.replace()) {
            throw createError(ErrorKind.IO, attribute, "exists, and the REPLACE flag is not set");
        }
        if (!existed && !request.create()) {
            throw createError(ErrorKind.IO, attribute, "does not exist, and the CREATE flag is not set");
        }
        if (!existed) {
            Limits.checkRange(
                    ErrorKind.IO,
                    "The number of attributes",
                    inodes.countXAttrs(inode)
                            + (markers.getMarker(inode) == TruncateMarkers.NONE ? 1L : 0L)
                            - (objects.hasHiddenAttribute(inode) ? 1 : 0),
                    0,
                    Limits.MAX_XATTR_COUNT);
        }
        return appendEdit(call, inode, encodeAttribute(attribute), false);
    }

    public Done removeXAttr(Call call, RemoveXAttr request) throws ClientException {
        int inode = resolveForChange(call.getUser(), request.path(), request.attribute());
        StoredXAttr key =
                encodeAttribute(request.attribute()).toBuilder().clearValue().build();
        if (inodes.findXAttr(inode, key) == null) {
            throw createError(ErrorKind.IO, request.attribute(), "does not exist");
        }
        return appendEdit(call, inode, key, true);
    }

    private int resolveForChange(User user, String path, ExtendedAttribute attribute) throws ClientException {
        checkNamespace(user, attribute);
        int inode = resolver.requireInode(resolver.resolvePath(user, path));
        if (inodes.isDirectory(inode) && permissions.isSticky(inode)) {
            permissions.checkOwner(user, inode);
        } else {
            permissions.checkAccess(user, inode, WRITE);
        }
        return inode;
    }

    /** Fails unless {@code inode} can take one more attribute of any size. */
    public static void checkCapacity(InodeTable inodes, int inode) throws ClientException {
        if (!hasCapacity(inodes, inode)) {
            throw new ClientException(ErrorKind.IO, "The table of extended attributes is full");
        }
    }

    public static boolean hasCapacity(InodeTable inodes, int inode) {
        return inodes.hasXAttrCapacity(getMaxAddedBytes(inodes, inode));
    }

    /** Like {@link #checkCapacity}, for a call that removes data. It may use the cells that other calls must leave free. */
    public static void checkReserve(InodeTable inodes, int inode) throws ClientException {
        if (!inodes.hasXAttrReserve(getMaxAddedBytes(inodes, inode))) {
            throw new ClientException(ErrorKind.IO, "The table of extended attributes is full, and so is its reserve");
        }
    }

    /** A change copies every attribute that a snapshot shares, or that has the format of version 1. */
    private static int getMaxAddedBytes(InodeTable inodes, int inode) {
        return (inodes.countXAttrs(inode) + 1) * MAX_STORED_BYTES;
    }

    private Done appendEdit(Call call, int inode, StoredXAttr attribute, boolean remove) throws ClientException {
        if (remove) {
            checkReserve(inodes, inode);
        } else {
            checkCapacity(inodes, inode);
        }
        UpdateXAttrEdit.Builder update = UpdateXAttrEdit.newBuilder()
                .setInode(inode)
                .setAttribute(attribute)
                .setRemove(remove);
        edits.appendCallEdit(call, NamespaceEdit.newBuilder().setUpdateXattr(update));
        return Done.INSTANCE;
    }

    private static void checkNamespace(User user, ExtendedAttribute attribute) throws ClientException {
        if (!isVisible(user, attribute)) {
            throw createError(ErrorKind.ACCESS_DENIED, attribute, "is in a namespace closed to user " + user.name());
        }
        if (isReserved(encodeAttribute(attribute))) {
            throw createError(ErrorKind.ACCESS_DENIED, attribute, "is reserved for the server");
        }
    }

    private static boolean isReserved(StoredXAttr attribute) {
        return TruncateMarkers.isMarker(attribute) || StoredObjects.isHiddenAttribute(attribute);
    }

    private static boolean isVisible(User user, ExtendedAttribute attribute) {
        return attribute.namespace() == Namespace.USER
                || (attribute.namespace() == Namespace.TRUSTED && user.superuser());
    }

    private static StoredXAttr encodeAttribute(ExtendedAttribute attribute) {
        return StoredXAttr.newBuilder()
                .setTrusted(attribute.namespace() == Namespace.TRUSTED)
                .setName(attribute.name())
                .setValue(attribute.value())
                .build();
    }

    private static ExtendedAttribute decodeAttribute(StoredXAttr stored) {
        return new ExtendedAttribute(
                stored.getTrusted() ? Namespace.TRUSTED : Namespace.USER, stored.getName(), stored.getValue());
    }

    private static ClientException createError(ErrorKind kind, ExtendedAttribute attribute, String problem) {
        return new ClientException(
                kind, "Extended attribute " + attribute.namespace() + "." + attribute.name() + " " + problem);
    }
}
