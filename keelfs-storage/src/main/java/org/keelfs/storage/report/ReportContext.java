package org.keelfs.storage.report;

import java.util.function.LongSupplier;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.storage.replica.ReplicaInventory;

/**
 * What a node's report streams share.
 *
 * @param loop the loop on which all report classes run
 * @param namespaceId returns the node's namespace id, or 0 if it has none yet
 */
public record ReportContext(
        NodeRuntime runtime,
        EventLoop loop,
        String nodeName,
        ReplicaInventory inventory,
        LongSupplier namespaceId,
        ReadGate readGate) {}
