package org.keelfs.metadata.admin;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.proto.ServiceState;

class NodeSelectionsTest {
    private final BitSet nodeIndexes = new BitSet();

    @Test
    void visitsEachOfThousandsOfNamedNodesTwiceAtMost() throws ClientException {
        List<String> names =
                IntStream.range(0, 3000).mapToObj(index -> "node-" + index).toList();
        AtomicInteger visitCount = new AtomicInteger();

        NodeSelections.selectMatches(
                createNodes(names),
                "name",
                names,
                node -> {
                    visitCount.incrementAndGet();
                    return node.name();
                },
                nodeIndexes);

        assertThat(nodeIndexes.cardinality()).isEqualTo(names.size());
        assertThat(visitCount).hasValueLessThanOrEqualTo(2 * names.size());
    }

    @Test
    void ignoresCaseOnlyWithoutAnExactMatch() throws ClientException {
        List<RosterNode> nodes = createNodes(List.of("aa", "AA", "bb", "BB"));

        NodeSelections.selectMatches(nodes, "name", List.of("AA", "Bb"), RosterNode::name, nodeIndexes);

        assertThat(nodeIndexes.stream()).containsExactly(1, 2, 3);
    }

    private static List<RosterNode> createNodes(List<String> names) {
        NodeAddress address = new NodeAddress("localhost", 1);
        return IntStream.range(0, names.size())
                .mapToObj(index -> new RosterNode(
                        index,
                        names.get(index),
                        "rack",
                        0,
                        address,
                        false,
                        ServiceState.IN_SERVICE,
                        0,
                        0,
                        IntList.of()))
                .toList();
    }
}
