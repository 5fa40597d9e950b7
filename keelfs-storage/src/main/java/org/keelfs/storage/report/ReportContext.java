package org.keelfs.storage.report;

import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.keelfs.core.report.proto.RunningOrders;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.storage.replica.ReplicaInventory;

/**
 * What a node's report streams share.
 *
 * @param loop the loop on which all report classes run
 * @param namespaceId returns the node's namespace id, or 0 if it has none yet
 * @param runningOrders returns the running orders once no order before the given epoch can start, and otherwise empty
 * @param orderResetter closes the order connections, and returns the running orders unless another can still start
 * @param heartbeatTrigger sends a heartbeat to every server ahead of the interval
 */
public record ReportContext(
        NodeRuntime runtime,
        EventLoop loop,
        String nodeName,
        ReplicaInventory inventory,
        LongSupplier namespaceId,
        ReadGate readGate,
        LongFunction<Optional<RunningOrders>> runningOrders,
        Supplier<Optional<RunningOrders>> orderResetter,
        Runnable heartbeatTrigger) {}
