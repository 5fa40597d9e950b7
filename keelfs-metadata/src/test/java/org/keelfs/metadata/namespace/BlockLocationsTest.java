package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.metadata.api.ErrorKind.RETRIABLE;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelfs.core.token.BlockTokens;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.ClientRequest.ReportBadBlocks;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.NodeLocation;

class BlockLocationsTest extends NamespaceFixture {
    @Test
    void returnsTheRequestedRangeButEveryBlockToAStreamThatOpens() {
        writeFile("/f", 15 * BLOCK_SIZE);
        assertThat(call(new GetBlockLocations("/f", 1023, 2)).blocks())
                .extracting(LocatedBlock::offset)
                .containsExactly(0L, 1024L);
        assertThat(call(new GetBlockLocations("/f", 0, 2048)).blocks()).hasSize(2);
        assertThat(call(new GetBlockLocations("/f", 15 * BLOCK_SIZE, Long.MAX_VALUE))
                        .blocks())
                .isEmpty();
        assertThat(call(new GetBlockLocations("/f", 0, 10 * BLOCK_SIZE)).blocks())
                .hasSize(15);
    }

    @Test
    void endsReplyBeforeFirstUnreportedBlock() {
        writeFile("/f", 3 * BLOCK_SIZE);
        cluster.nodesByBlock.put(getBlocks("/f").get(1).blockId(), new int[0]);
        cluster.safeMode = true;
        cluster.unaccountedVolume = true;
        simulation.runFor(Duration.ofMinutes(1));
        assertThat(getBlocks("/f")).hasSize(1);
        assertRefused(RETRIABLE, new GetBlockLocations("/f", BLOCK_SIZE, 1));
    }

    @Test
    void givesAStreamThatOpensPlaceholdersForUnreportedBlocks() {
        writeFile("/f", 3 * BLOCK_SIZE);
        List<BlockVersion> blocks = getBlocks("/f");
        cluster.nodesByBlock.put(blocks.get(1).blockId(), new int[0]);
        cluster.unaccountedVolume = true;
        GetBlockLocations open = new GetBlockLocations("/f", 0, 10 * BLOCK_SIZE);

        List<LocatedBlock> located = call(open).blocks();
        assertThat(located).extracting(LocatedBlock::block).isEqualTo(blocks);
        assertThat(located.get(1).nodes())
                .isEqualTo(located.getFirst().nodes().stream()
                        .map(NodeLocation::toPlaceholder)
                        .toList());
        assertThat(located.get(1).issueToken().toByteArray()).isEqualTo(BlockTokens.createPlaceholderToken());
        assertThat(located.getLast().issueToken().toByteArray())
                .isNotEmpty()
                .isNotEqualTo(BlockTokens.createPlaceholderToken());
        assertRefused(RETRIABLE, new GetBlockLocations("/f", BLOCK_SIZE, 10 * BLOCK_SIZE));

        cluster.nodesByBlock.put(blocks.getFirst().blockId(), new int[0]);
        assertRefused(RETRIABLE, open);
    }

    @Test
    void grantsAStreamNoTokenForALaterRange() {
        writeFile("/f", 3 * BLOCK_SIZE);
        LocatedBlock block = call(new GetBlockLocations("/f", BLOCK_SIZE, 10 * BLOCK_SIZE))
                .blocks()
                .getFirst();
        assertThat(block.nodes()).isNotEmpty();
        assertThat(block.issueToken()).isEmpty();
        assertThat(call(new GetBlockLocations("/f", BLOCK_SIZE, BLOCK_SIZE))
                        .blocks()
                        .getFirst()
                        .issueToken())
                .isNotEmpty();
    }

    @Test
    void callsBlockMissingOnlyAfterItsReceiptsHadTimeToArrive() {
        cluster.nodesByBlock.put(writeFile("/f", 1).blockId(), new int[0]);
        assertRefused(RETRIABLE, new GetBlockLocations("/f", 0, 1));
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(call(new GetBlockLocations("/f", 0, 1)).blocks().getFirst().nodes())
                .isEmpty();
    }

    @Test
    void listsLocalNodeFirstAndSilentNodeLast() {
        writeFile("/f", 1);
        cluster.silentNodes.add(0);
        for (int attempt = 0; attempt < 3; attempt++) {
            assertThat(call(new GetBlockLocations("/f", 0, 1)).lastBlock().nodes())
                    .extracting(NodeLocation::name)
                    .containsExactly("1", "2", "0");
        }
    }

    @Test
    void listsRestartedMemberOfOpenBlockAfterTheOthers() {
        startFile("/f");
        cluster.processStartNanos[0] = 30;
        cluster.processStartNanos[1] = 20;
        cluster.processStartNanos[2] = 10;
        for (int attempt = 0; attempt < 3; attempt++) {
            assertThat(call(new GetBlockLocations("/f", 0, 1)).lastBlock().nodes())
                    .extracting(NodeLocation::name)
                    .containsExactly("2", "1", "0");
        }
    }

    @Test
    void passesClaimOfCorruptionToTheNode() {
        BlockVersion block = writeFile("/f", 1);
        call(new ReportBadBlocks(List.of(
                new ReportBadBlocks.BadBlock(block, List.of("2", "unknown")),
                new ReportBadBlocks.BadBlock(new BlockVersion(-1, 0, 0), List.of("1")))));
        assertThat(cluster.verifiedNodes).containsExactly(2);
    }
}
