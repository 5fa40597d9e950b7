package org.keelfs.metadata.recovery;

import org.keelfs.metadata.order.OrderSender;
import org.keelfs.metadata.placement.BlockPlacement;
import org.keelfs.metadata.replication.ClusterView;

/**
 * What the recovery attempts of one epoch share.
 *
 * @param permits limits the attempts that have orders outstanding on each node
 */
record RecoveryContext(
        ClusterView cluster,
        OrderSender orders,
        MemberOrders memberOrders,
        BlockPlacement placement,
        AnswerClassifier classifier,
        FenceSender fences,
        NodePermits permits) {}
