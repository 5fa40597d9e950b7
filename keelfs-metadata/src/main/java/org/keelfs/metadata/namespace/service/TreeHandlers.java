package org.keelfs.metadata.namespace.service;

import java.time.Duration;
import org.keelfs.core.runtime.Clock;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.metadata.api.ClientRequest.ChangeAcl;
import org.keelfs.metadata.api.ClientRequest.Concat;
import org.keelfs.metadata.api.ClientRequest.Delete;
import org.keelfs.metadata.api.ClientRequest.GetXAttrs;
import org.keelfs.metadata.api.ClientRequest.Mkdirs;
import org.keelfs.metadata.api.ClientRequest.RemoveXAttr;
import org.keelfs.metadata.api.ClientRequest.Rename;
import org.keelfs.metadata.api.ClientRequest.Rename2;
import org.keelfs.metadata.api.ClientRequest.SetOwner;
import org.keelfs.metadata.api.ClientRequest.SetPermission;
import org.keelfs.metadata.api.ClientRequest.SetQuota;
import org.keelfs.metadata.api.ClientRequest.SetReplication;
import org.keelfs.metadata.api.ClientRequest.SetTimes;
import org.keelfs.metadata.api.ClientRequest.SetXAttr;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.SubtreeChecks;
import org.keelfs.metadata.namespace.change.AttributeCalls;
import org.keelfs.metadata.namespace.change.ConcatCalls;
import org.keelfs.metadata.namespace.change.DirectoryCalls;
import org.keelfs.metadata.namespace.change.OwnershipCollector;
import org.keelfs.metadata.namespace.change.RenameCalls;
import org.keelfs.metadata.namespace.change.TrashEmptier;
import org.keelfs.metadata.namespace.change.XAttrCalls;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.ReclaimEdit;

/** Wires the calls that change names and attributes, and the background work that follows them. */
final class TreeHandlers implements AutoCloseable {
    /** The pause between reclaim slices. It is longer than a call takes, so that no call waits for two of them. */
    private static final Duration RECLAIM_INTERVAL = Duration.ofMillis(4);

    private final CallSupport support;
    private final EventLoop loop;
    private final TrashEmptier trashEmptier;
    private final OwnershipCollector ownershipCollector;
    private boolean reclaimScheduled;
    private boolean quorumReached = true;
    private boolean closed;

    TreeHandlers(CallHandlers handlers, CallSupport support, SubtreeChecks subtreeChecks, EventLoop loop, Clock clock) {
        this.support = support;
        this.loop = loop;
        trashEmptier = new TrashEmptier(support, clock);
        ownershipCollector = new OwnershipCollector(support, loop);
        DirectoryCalls directories = new DirectoryCalls(support, subtreeChecks);
        RenameCalls renames = new RenameCalls(support, subtreeChecks);
        AttributeCalls attributes = new AttributeCalls(support);
        XAttrCalls xattrs = new XAttrCalls(support);
        handlers.addBooleanChange(Mkdirs.class, directories::mkdirs)
                .addBooleanChange(Delete.class, directories::delete)
                .addBooleanChange(Rename.class, renames::rename)
                .addVoidChange(Rename2.class, renames::rename2)
                .addVoidChange(Concat.class, new ConcatCalls(support)::concat)
                .addVoidChange(SetPermission.class, attributes::setPermission)
                .addVoidChange(SetOwner.class, attributes::setOwner)
                .addVoidChange(SetTimes.class, attributes::setTimes)
                .addBooleanChange(SetReplication.class, attributes::setReplication)
                .addVoidChange(SetQuota.class, attributes::setQuota)
                .addVoidChange(ChangeAcl.class, attributes::changeAcl)
                .addVoidChange(SetXAttr.class, xattrs::setXAttr)
                .addVoidChange(RemoveXAttr.class, xattrs::removeXAttr)
                .addQuery(GetXAttrs.class, (call, request) -> xattrs.getXAttrs(call.getUser(), request));
    }

    void setQuorumReached(boolean quorumReached) {
        this.quorumReached = quorumReached;
        trashEmptier.setQuorumReached(quorumReached);
    }

    /** Called every second outside safe mode. */
    void runMaintenance() {
        trashEmptier.runSlice();
        scheduleReclaim();
    }

    /** Starts to free the inodes and blocks of deleted subtrees and snapshots, if there are any. */
    void scheduleReclaim() {
        if (reclaimScheduled || !support.state().needsReclaim()) {
            return;
        }
        reclaimScheduled = true;
        loop.schedule(RECLAIM_INTERVAL, () -> {
            reclaimScheduled = false;
            if (!closed && quorumReached && support.cluster().replicas().findSafeModeReason() == null) {
                support.edits()
                        .appendServerEdit(NamespaceEdit.newBuilder()
                                .setReclaim(ReclaimEdit.newBuilder().setInNameOrder(true)));
                scheduleReclaim();
            }
        });
    }

    @Override
    public void close() {
        closed = true;
        ownershipCollector.close();
    }
}
