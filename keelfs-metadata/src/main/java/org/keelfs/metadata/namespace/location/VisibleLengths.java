package org.keelfs.metadata.namespace.location;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.api.NodeLocation;
import org.keelfs.metadata.recovery.MeasuredBlock;
import org.keelfs.metadata.recovery.MemberAnswer;
import org.keelfs.metadata.recovery.OpenBlock;

/** Presents the decision on an open block's length in the form that each kind of reader understands. */
public final class VisibleLengths {
    private VisibleLengths() {}

    /** Returns the length that the server has decided, if the block of a reader's request carries one in {@code numBytes}. */
    public static OptionalLong decodeDecidedLength(long numBytes) {
        return numBytes < 0 ? OptionalLong.of(~numBytes) : OptionalLong.empty();
    }

    /**
     * Returns {@code located} for a stream that sends it to its nodes in turn, and takes the first length that it gets. A node returns a
     * length that {@link #decodeDecidedLength} finds, and otherwise its own acknowledged length if that is not below the block's.
     */
    static LocatedBlock locateForStream(LocatedBlock located, MeasuredBlock measured) {
        OpenBlock block = measured.block();
        List<NodeLocation> nodes = sortNodes(located, measured.answers());
        // Such a reader would get the recorded length from an old disk, or from a member that lacks the block.
        boolean mayMeetOldDisk = block.recordedLength() == 0 || block.mayAppendWithoutNewStamp();
        OptionalLong visibleLength = measured.decision().visibleLength();
        if (visibleLength.isPresent()) {
            boolean asksMember = !mayMeetOldDisk && measured.answers().stream().anyMatch(MemberAnswer::isAcknowledged);
            return replaceLocations(located, asksMember ? block.recordedLength() : ~visibleLength.getAsLong(), nodes);
        }
        if (measured.answers().stream().noneMatch(MemberAnswer::isWitness)) {
            // The reader may reach members that this server cannot. They refuse it unless they have bytes that no old
            // disk has.
            return replaceLocations(located, block.recordedLength() + (mayMeetOldDisk ? 1 : 0), nodes);
        }
        // Without locations Hadoop's client fails after 12 s, unless the length is 0.
        return replaceLocations(located, Math.max(1, block.recordedLength()), List.of());
    }

    /** Presents the visible bytes of the open {@code lastBlock} of {@code located} as those of a closed one. Null if they are unknown. */
    static @Nullable LocatedBlocks completeLastBlock(
            LocatedBlocks located, LocatedBlock lastBlock, MeasuredBlock measured) {
        OptionalLong length = measured.decision().visibleLength();
        if (length.isEmpty()) {
            return null;
        }
        LocatedBlock completed =
                replaceLocations(lastBlock, length.getAsLong(), sortNodes(lastBlock, measured.answers()));
        List<LocatedBlock> blocks = new ArrayList<>(located.blocks());
        blocks.removeIf(block -> block.offset() == lastBlock.offset());
        if (length.getAsLong() > 0) {
            blocks.add(completed);
        }
        return located.withCompletedLastBlock(blocks, completed);
    }

    /** Lists the members that know the length first, and then those with the longest replicas. */
    private static List<NodeLocation> sortNodes(LocatedBlock located, List<MemberAnswer> answers) {
        Comparator<MemberAnswer> order = Comparator.comparing((MemberAnswer answer) -> !answer.isAcknowledged())
                .thenComparingLong(answer -> answer.isAcknowledged() ? 0 : -answer.getUsableLength())
                .thenComparing(MemberAnswer::kind);
        return IntStream.range(0, answers.size())
                .boxed()
                .sorted(Comparator.comparing(answers::get, order))
                .map(located.nodes()::get)
                .toList();
    }

    private static LocatedBlock replaceLocations(LocatedBlock block, long numBytes, List<NodeLocation> nodes) {
        BlockVersion version =
                new BlockVersion(block.block().blockId(), block.block().generation(), numBytes);
        return new LocatedBlock(version, block.offset(), nodes, block.tokenSource());
    }
}
