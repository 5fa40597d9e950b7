package org.keelfs.metadata.namespace.write;

import static org.keelfs.metadata.namespace.access.Permissions.WRITE;

import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.Truncate;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.namespace.Limits;
import org.keelfs.metadata.namespace.access.PathResolver;
import org.keelfs.metadata.namespace.call.Call;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.change.XAttrCalls;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.TruncateEdit;
import org.keelfs.metadata.namespace.tree.InodeTable;

/** Truncates files. One record cuts the file, seals the block that it cuts and sets the marker. No storage node takes part. */
public final class TruncateCalls {
    private final InodeTable inodes;
    private final PathResolver resolver;
    private final LeaseManager leaseManager;
    private final EditWriter edits;

    public TruncateCalls(CallSupport support, LeaseManager leaseManager) {
        this.inodes = support.state().getInodes();
        this.resolver = support.resolver();
        this.leaseManager = leaseManager;
        this.edits = support.edits();
    }

    public Boolean truncate(Call call, Truncate request) throws ClientException {
        long newLength = request.newLength();
        Limits.checkRange(ErrorKind.INVALID_ARGUMENT, "The new length", newLength, 0, Long.MAX_VALUE);
        int file = resolver.resolveFile(call.getUser(), request.path(), WRITE);
        leaseManager.ensureClosed(file, request.clientName());
        Limits.checkRange(ErrorKind.INVALID_ARGUMENT, "The new length", newLength, 0, inodes.getLength(file));
        if (newLength == inodes.getLength(file)) {
            return true;
        }
        XAttrCalls.checkReserve(inodes, file);
        TruncateEdit.Builder edit = TruncateEdit.newBuilder().setInode(file).setNewLength(newLength);
        edits.appendCallEdit(call, NamespaceEdit.newBuilder().setTruncate(edit));
        return true;
    }
}
