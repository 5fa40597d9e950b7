package org.keelfs.metadata.namespace.change;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.keelfs.metadata.namespace.access.Permissions.READ;
import static org.keelfs.metadata.namespace.access.Permissions.WRITE;

import com.google.protobuf.InvalidProtocolBufferException;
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
import org.keelfs.metadata.namespace.access.PathResolver;
import org.keelfs.metadata.namespace.access.Permissions;
import org.keelfs.metadata.namespace.access.User;
import org.keelfs.metadata.namespace.call.Call;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.SetXAttrsEdit;
import org.keelfs.metadata.namespace.proto.StoredXAttr;
import org.keelfs.metadata.namespace.proto.StoredXAttrs;
import org.keelfs.metadata.namespace.tree.InodeTable;

/** Extended attributes: the {@code user} namespace for everyone, and {@code trusted} for superusers. */
public final class XAttrCalls {
    private final InodeTable inodes;
    private final PathResolver resolver;
    private final Permissions permissions;
    private final EditWriter edits;

    public XAttrCalls(CallSupport support) {
        this.inodes = support.state().getInodes();
        this.resolver = support.resolver();
        this.permissions = support.permissions();
        this.edits = support.edits();
    }

    public List<ExtendedAttribute> getXAttrs(User user, GetXAttrs request) throws ClientException {
        for (ExtendedAttribute name : request.names()) {
            checkNamespace(user, name);
        }
        List<ExtendedAttribute> attributes = readAttributes(resolver.resolveInode(user, request.path(), READ));
        attributes.removeIf(attribute -> !isVisible(user, attribute));
        if (request.names().isEmpty()) {
            return attributes;
        }
        List<ExtendedAttribute> selected = new ArrayList<>();
        for (ExtendedAttribute name : request.names()) {
            selected.add(attributes.stream()
                    .filter(attribute -> hasSameName(attribute, name))
                    .findFirst()
                    .orElseThrow(() -> createError(ErrorKind.XATTR_NOT_FOUND, name, "does not exist")));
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
        List<ExtendedAttribute> attributes = readAttributes(inode);
        boolean existed = attributes.removeIf(existing -> hasSameName(existing, attribute));
        if (existed && !request.replace()) {
            throw createError(ErrorKind.IO, attribute, "exists, and the REPLACE flag is not set");
        }
        if (!existed && !request.create()) {
            throw createError(ErrorKind.IO, attribute, "does not exist, and the CREATE flag is not set");
        }
        attributes.addFirst(attribute);
        Limits.checkRange(ErrorKind.IO, "The number of attributes", attributes.size(), 0, Limits.MAX_XATTR_COUNT);
        return writeAttributes(call, inode, attributes);
    }

    public Done removeXAttr(Call call, RemoveXAttr request) throws ClientException {
        int inode = resolveForChange(call.getUser(), request.path(), request.attribute());
        List<ExtendedAttribute> attributes = readAttributes(inode);
        if (!attributes.removeIf(existing -> hasSameName(existing, request.attribute()))) {
            throw createError(ErrorKind.IO, request.attribute(), "does not exist");
        }
        return writeAttributes(call, inode, attributes);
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

    private List<ExtendedAttribute> readAttributes(int inode) {
        List<ExtendedAttribute> attributes = new ArrayList<>();
        try {
            for (StoredXAttr stored :
                    StoredXAttrs.parseFrom(inodes.getXAttrs(inode)).getAttributesList()) {
                Namespace namespace = stored.getTrusted() ? Namespace.TRUSTED : Namespace.USER;
                attributes.add(new ExtendedAttribute(namespace, stored.getName(), stored.getValue()));
            }
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the extended attributes of inode " + inode + " are corrupt", e);
        }
        return attributes;
    }

    private Done writeAttributes(Call call, int inode, List<ExtendedAttribute> attributes) throws ClientException {
        StoredXAttrs.Builder stored = StoredXAttrs.newBuilder();
        for (ExtendedAttribute attribute : attributes) {
            stored.addAttributes(StoredXAttr.newBuilder()
                    .setTrusted(attribute.namespace() == Namespace.TRUSTED)
                    .setName(attribute.name())
                    .setValue(attribute.value()));
        }
        SetXAttrsEdit edit =
                SetXAttrsEdit.newBuilder().setInode(inode).setAttributes(stored).build();
        if (!inodes.hasXAttrCapacity(edit.getSerializedSize())) {
            throw new ClientException(ErrorKind.IO, "The table of extended attributes is full");
        }
        edits.appendCallEdit(call, NamespaceEdit.newBuilder().setSetXattrs(edit));
        return Done.INSTANCE;
    }

    private static void checkNamespace(User user, ExtendedAttribute attribute) throws ClientException {
        if (!isVisible(user, attribute)) {
            throw createError(ErrorKind.ACCESS_DENIED, attribute, "is in a namespace closed to user " + user.name());
        }
    }

    private static boolean isVisible(User user, ExtendedAttribute attribute) {
        return attribute.namespace() == Namespace.USER
                || (attribute.namespace() == Namespace.TRUSTED && user.superuser());
    }

    private static boolean hasSameName(ExtendedAttribute first, ExtendedAttribute second) {
        return first.namespace() == second.namespace() && first.name().equals(second.name());
    }

    private static ClientException createError(ErrorKind kind, ExtendedAttribute attribute, String problem) {
        return new ClientException(
                kind, "Extended attribute " + attribute.namespace() + "." + attribute.name() + " " + problem);
    }
}
