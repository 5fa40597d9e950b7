package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.metadata.api.ErrorKind.NAME_QUOTA_EXCEEDED;
import static org.keelfs.metadata.api.ErrorKind.SPACE_QUOTA_EXCEEDED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.api.ClientRequest.AddBlock;
import org.keelfs.metadata.api.ClientRequest.Append;
import org.keelfs.metadata.api.ClientRequest.Complete;
import org.keelfs.metadata.api.ClientRequest.Concat;
import org.keelfs.metadata.api.ClientRequest.GetContentSummary;
import org.keelfs.metadata.api.ClientRequest.Mkdirs;
import org.keelfs.metadata.api.ClientRequest.Rename;
import org.keelfs.metadata.api.ClientRequest.Rename2;
import org.keelfs.metadata.api.ClientRequest.SetQuota;
import org.keelfs.metadata.api.ClientRequest.SetReplication;
import org.keelfs.sim.junit.ExpectedToFail;

class QuotaTest extends NamespaceFixture {
    @Test
    void refusesEveryCallThatWouldExceedTheNameQuota() {
        writeFile("/q/d/f", 1);
        writeFile("/outside", 1);
        call(new SetQuota("/q", 4, SetQuota.UNCHANGED));
        failOver(image.copyThroughCheckpoint());

        assertRefused(NAME_QUOTA_EXCEEDED, new Mkdirs("/q/d/a/b", 0755, true));
        makeDirectory("/q/a", 0755);
        assertRefused(NAME_QUOTA_EXCEEDED, createRequest("/q/d/g", false));
        assertRefused(NAME_QUOTA_EXCEEDED, new Rename("/outside", "/q/d"));
        call(new Rename2("/outside", "/q/d/f", true, false));
        assertThat(call(new Rename("/q/d", "/q/a"))).isTrue();
    }

    @Test
    void refusesEveryCallThatWouldExceedTheSpaceQuota() {
        writeFile("/q/f", 100);
        writeFile("/q/g", 100);
        writeFile("/outside", 100);
        call(new SetReplication("/q/g", 1));
        call(new SetQuota("/q", SetQuota.UNCHANGED, 500));

        assertRefused(SPACE_QUOTA_EXCEEDED, new Append("/q/f", WRITER, false));
        assertRefused(SPACE_QUOTA_EXCEEDED, new SetReplication("/q/g", 3));
        assertRefused(SPACE_QUOTA_EXCEEDED, new Concat("/q/f", List.of("/q/g")));
        assertRefused(SPACE_QUOTA_EXCEEDED, new Rename("/outside", "/q"));
        call(createRequest("/q/h", false));
        assertRefused(SPACE_QUOTA_EXCEEDED, new AddBlock("/q/h", 0, WRITER, null, List.of()));
        assertThat(call(new SetReplication("/q/g", 2))).isTrue();
    }

    @Test
    void countsAnOpenBlockAsFullOnlyOnce() {
        makeDirectory("/q", 0755);
        call(new SetQuota("/q", SetQuota.UNCHANGED, 3 * 2 * BLOCK_SIZE));

        writeFile("/q/f", 2 * BLOCK_SIZE);

        assertThat(call(new GetContentSummary("/q")).spaceConsumed()).isEqualTo(3 * 2 * BLOCK_SIZE);
    }

    @Test
    void countsAnOversizedBlockOnceItIsClosed() {
        closeOversizedBlock();

        assertThat(call(new GetContentSummary("/q")).spaceConsumed()).isEqualTo(3 * 5 * BLOCK_SIZE);
        call(createRequest("/q/g", false));
        assertRefused(SPACE_QUOTA_EXCEEDED, new AddBlock("/q/g", 0, WRITER, null, List.of()));
    }

    @Test
    @ExpectedToFail(
            value = "A block that grows beyond its file's block size takes its directory over the space quota",
            failure = "Expecting actual: 15360L to be less than or equal to: 6144L")
    void keepsAnOversizedBlockWithinTheSpaceQuota() {
        closeOversizedBlock();

        assertThat(call(new GetContentSummary("/q")).spaceConsumed()).isLessThanOrEqualTo(3 * 2 * BLOCK_SIZE);
    }

    private void closeOversizedBlock() {
        makeDirectory("/q", 0755);
        call(new SetQuota("/q", SetQuota.UNCHANGED, 3 * 2 * BLOCK_SIZE));
        call(new Complete("/q/f", 0, WRITER, withLength(startFile("/q/f"), 5 * BLOCK_SIZE)));
    }
}
