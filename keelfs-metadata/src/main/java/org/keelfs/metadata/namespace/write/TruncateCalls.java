package org.keelfs.metadata.namespace.write;

import static org.keelfs.metadata.namespace.access.Permissions.WRITE;

import org.jspecify.annotations.Nullable;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.Truncate;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.namespace.Limits;
import org.keelfs.metadata.namespace.access.PathResolver;
import org.keelfs.metadata.namespace.call.Call;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.change.XAttrCalls;
import org.keelfs.metadata.namespace.prefixcopy.PrefixCopyCalls;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.TruncateEdit;
import org.keelfs.metadata.namespace.tree.InodeTable;

/** Truncates files. One record cuts the file, seals the block that it cuts and sets the marker. No storage node takes part. */
public final class TruncateCalls {
    private final InodeTable inodes;
    private final PathResolver resolver;
    private final LeaseManager leaseManager;
    private final EditWriter edits;
    private final PrefixCopyCalls prefixCopyCalls;

    public TruncateCalls(CallSupport support, LeaseManager leaseManager, PrefixCopyCalls prefixCopyCalls) {
        this.inodes = support.state().getInodes();
        this.resolver = support.resolver();
        this.leaseManager = leaseManager;
        this.edits = support.edits();
        this.prefixCopyCalls = prefixCopyCalls;
    }

    /** Returns null while the call is held, which happens only before feature version 4. */
    @Nullable
    public Boolean truncate(Call call, Truncate request) throws ClientException {
        long newLength = request.newLength();
        Limits.checkRange(ErrorKind.INVALID_ARGUMENT, "The new length", newLength, 0, Long.MAX_VALUE);
        int file = resolver.resolveFile(call.getUser(), request.path(), WRITE);
        leaseManager.ensureClosed(file, request.clientName());
        Limits.checkRange(ErrorKind.INVALID_ARGUMENT, "The new length", newLength, 0, inodes.getLength(file));
        if (newLength == inodes.getLength(file)) {
            return true;
        }
        prefixCopyCalls.checkUnchangedWhileHeld(call, file, request.path());
        TruncateEdit.Builder edit = TruncateEdit.newBuilder().setInode(file).setNewLength(newLength);
        if (edits.isAtLeast(FeatureVersion.SEALED_BLOCKS)) {
            XAttrCalls.checkReserve(inodes, file);
        } else if (newLength > 0 && !prefixCopyCalls.tryAddCopy(call, request.path(), edit)) {
            return null;
        }
        edits.appendCallEdit(call, NamespaceEdit.newBuilder().setTruncate(edit));
        return true;
    }
}
