package org.keelfs.test.simulation;

import java.util.HashMap;
import java.util.Map;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.sim.SimulatedNode;

/** Checks that a storage node which has carried out an order never carries out a later-arriving one of an older epoch. */
final class OrderFenceChecker {
    private record OrderId(SimulatedNode server, SimulatedNode node, long sequenceNumber) {}

    /** {@code fencedEpoch} is the highest epoch that the node had obeyed when the order arrived. */
    private record Arrival(Order order, long fencedEpoch) {}

    private final Map<OrderId, Arrival> arrivals = new HashMap<>();
    private final Map<SimulatedNode, Long> obeyedEpochs = new HashMap<>();

    /** Discards what a node has seen, because it has lost the disk that says so. */
    void resetNode(SimulatedNode node) {
        obeyedEpochs.remove(node);
    }

    void observeOrder(SimulatedNode server, SimulatedNode node, Order order) {
        // A result does not name its epoch, so an order is not checked if an earlier one with its id is unanswered.
        arrivals.merge(
                new OrderId(server, node, order.getSequenceNumber()),
                new Arrival(order, obeyedEpochs.getOrDefault(node, 0L)),
                (_, _) -> new Arrival(Order.getDefaultInstance(), 0));
    }

    /** Results are seen as they are sent, because a deposed server has usually closed its connection. */
    void observeSentMessage(SimulatedNode source, SimulatedNode target, Object message) {
        if (message instanceof OrderResult result) {
            Arrival arrival = arrivals.remove(new OrderId(target, source, result.getSequenceNumber()));
            // A length query changes nothing, and has no epoch.
            if (arrival != null && !arrival.order().hasQueryLength() && result.getOutcome() == Outcome.OUTCOME_DONE) {
                long epoch = arrival.order().getEpoch();
                Violations.check(epoch >= arrival.fencedEpoch(), "I9: %s obeyed %s", source, arrival);
                obeyedEpochs.merge(source, epoch, Math::max);
            }
        }
    }
}
