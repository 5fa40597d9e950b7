package org.keelfs.metadata.admin;

import java.util.List;
import java.util.Locale;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.keelfs.metadata.recovery.LossPreview;
import org.keelfs.metadata.recovery.OpenBlock;

/** What {@code declare-lost --blocks} tells the operator before it asks for confirmation. */
final class BlockLossText {
    private static final int MAX_LISTED_BLOCK_COUNT = 1000;

    private BlockLossText() {}

    static String describeLoss(long unreportedCount, List<LossPreview> previews, LongFunction<String> pathsByBlockId) {
        String summary = String.format(
                Locale.ROOT,
                "%,d blocks have no reported replica; 'keelfs admin fsck' lists them. Safe mode will stop waiting for"
                        + " them. Their files stay, and are readable again if a replica returns.%n"
                        + "%,d open blocks cannot be recovered. Each closes at the longest prefix that verifies on any"
                        + " replica, even if saved bytes are lost.",
                unreportedCount,
                previews.size());
        String lines = previews.stream()
                .limit(MAX_LISTED_BLOCK_COUNT)
                .map(preview -> System.lineSeparator() + describeBlock(preview, pathsByBlockId))
                .collect(Collectors.joining());
        int unlistedCount = previews.size() - MAX_LISTED_BLOCK_COUNT;
        return summary
                + lines
                + (unlistedCount > 0 ? String.format(Locale.ROOT, "%n  and %,d more", unlistedCount) : "");
    }

    private static String describeBlock(LossPreview preview, LongFunction<String> pathsByBlockId) {
        OpenBlock block = preview.block();
        String outcome = preview.keptLength() == 0 && block.savedLength() > 0
                ? String.format(
                        Locale.ROOT,
                        "closes at the %,d bytes from before its append, which are unreadable until a replica returns",
                        block.savedLength())
                : String.format(Locale.ROOT, "keeps %,d bytes", preview.keptLength());
        return String.format(
                Locale.ROOT,
                "  Block %d of %s %s; its writer recorded %,d.",
                block.blockId(),
                pathsByBlockId.apply(block.blockId()),
                outcome,
                block.recordedLength());
    }
}
