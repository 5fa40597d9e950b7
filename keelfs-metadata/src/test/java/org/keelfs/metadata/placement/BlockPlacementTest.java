package org.keelfs.metadata.placement;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.AbstractIntList;
import it.unimi.dsi.fastutil.ints.IntList;
import org.junit.jupiter.api.Test;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.metadata.report.BlockCluster;
import org.keelfs.metadata.report.BlockServer;

class BlockPlacementTest {
    private static final int NODE_COUNT = 40;

    private int visitCount;

    @Test
    void visitsEachHolderOnceWhileItRanksEveryNode() {
        BlockServer server = new BlockCluster(NODE_COUNT, 4).active;
        NodeRuntime runtime = server.machine.getRuntime();
        IntList holders = new AbstractIntList() {
            @Override
            public int getInt(int position) {
                visitCount++;
                return position;
            }

            @Override
            public int size() {
                return NODE_COUNT;
            }
        };
        try (BlockPlacement placement = new BlockPlacement(
                runtime,
                server.roster,
                server.liveness,
                server.accounting,
                new NodeHealth(runtime.getEventLoop("apply"), server.roster, server.liveness),
                new SpaceReservations(runtime.getClock(), server.blocks, _ -> 1))) {
            assertThat(placement.chooseRepairTarget(1, holders, _ -> false, _ -> 0, 1))
                    .isEqualTo(BlockPlacement.NO_NODE);
        }

        assertThat(visitCount).isEqualTo(NODE_COUNT);
    }
}
