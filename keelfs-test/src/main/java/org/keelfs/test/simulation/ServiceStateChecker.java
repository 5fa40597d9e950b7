package org.keelfs.test.simulation;

import static org.keelfs.test.simulation.Violations.check;

import java.util.List;
import java.util.stream.Stream;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.proto.ServiceState;
import org.keelfs.metadata.proto.ServiceStateChange;

/** Checks, after each committed record, that the server puts no decommissioned node into a pipeline or leaves it in one. */
final class ServiceStateChecker {
    private final ReferenceState reference;

    ServiceStateChecker(ReferenceState reference) {
        this.reference = reference;
    }

    void observeRecord(EditRecord record) {
        NamespaceEdit edit = record.getNamespace();
        Stream.of(
                        edit.getAddBlock().getMembersList(),
                        edit.getAppend().getMembersList(),
                        edit.getReserveBlock().getMembersList())
                .flatMap(List::stream)
                .map(reference.state.roster()::getNode)
                .forEach(node -> check(
                        node.serviceState() != ServiceState.DECOMMISSIONED,
                        "P1: %s chose the decommissioned node %s",
                        edit.getChangeCase(),
                        node.name()));
        ServiceStateChange change = record.getRoster().getServiceState();
        if (change.getState() == ServiceState.DECOMMISSIONED) {
            change.getNodeIndexesList().forEach(this::checkInNoPipeline);
        }
    }

    private void checkInNoPipeline(int nodeIndex) {
        String name = reference.state.roster().getNode(nodeIndex).name();
        for (BlockFacts facts : reference.getLiveBlocks()) {
            check(
                    !reference.state.blocks().isOpen(facts.blockId)
                            || !reference.getMembers(facts.blockId).contains(name),
                    "P1: %s was decommissioned while in the pipeline of block %d",
                    name,
                    facts.blockId);
        }
    }
}
