package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientRequest.AddBlock;
import org.keelfs.metadata.api.ClientRequest.Append;
import org.keelfs.metadata.api.ClientRequest.Complete;
import org.keelfs.metadata.api.ClientRequest.Create;
import org.keelfs.metadata.api.ClientRequest.Truncate;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.sim.junit.ExpectedToFail;

/** Appends behind a block that a truncate has cut, with the arithmetic of Hadoop 3.4's {@code DFSOutputStream}. */
class AppendAlignmentTest extends NamespaceFixture {
    private static final String JAVA_WRITER = "DFSClient_NONMAPREDUCE_1_1";
    private static final long LARGE_BLOCK_SIZE = 1 << 20;
    private static final int CHUNK_BYTES = 512;
    private static final int PACKET_DATA_BYTES = 126 * CHUNK_BYTES;

    AppendAlignmentTest() {
        maxBlockCount = 100;
    }

    /** A record length of 0 stands for random ones. The file's limit of blocks is far below the number of appends. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 100, 1024, 4096})
    void everyReopenedBlockCanBeFilled(int recordBytes) {
        call(new Create("/f", 0644, WRITER, true, true, true, 3, LARGE_BLOCK_SIZE));
        call(new Complete("/f", 0, WRITER, withLength(addBlock("/f", null), 5000)));
        long fileLength = recordBytes == 4096 ? 4096 : 1001;
        call(new Truncate("/f", fileLength, WRITER));
        Random random = new Random(1);
        for (int index = 0; index < 600; index++) {
            LocatedBlock reopened = call(new Append("/f", JAVA_WRITER, false)).lastBlock();
            if (reopened != null) {
                assertThat(canFillBlock(reopened.block().length(), fileLength))
                        .as(
                                "block of %d bytes in a file of %d",
                                reopened.block().length(), fileLength)
                        .isTrue();
            }
            int addedBytes = recordBytes == 0 ? 1 + random.nextInt(10_000) : recordBytes;
            completeAppend(reopened, addedBytes);
            fileLength += addedBytes;
        }
    }

    @Test
    @ExpectedToFail(
            value =
                    "After more than 32 appends behind a short block, a stream of Hadoop 3.3 or 3.4 that flushes can fail at its block's end",
            failure = "offset of a reopened block within its chunk")
    void reopensOnlyBlocksInWhichAnyFlushIsSafe() {
        call(new Create("/f", 0644, WRITER, true, true, true, 3, LARGE_BLOCK_SIZE));
        call(new Complete("/f", 0, WRITER, withLength(addBlock("/f", null), 5000)));
        call(new Truncate("/f", 1001, WRITER));
        for (int index = 0; index < 40; index++) {
            LocatedBlock reopened = call(new Append("/f", JAVA_WRITER, false)).lastBlock();
            assertThat(reopened == null ? 0 : reopened.offset() % CHUNK_BYTES)
                    .as("offset of a reopened block within its chunk")
                    .isZero();
            completeAppend(reopened, 100);
        }
    }

    private void completeAppend(LocatedBlock reopened, int addedBytes) {
        BlockVersion last = reopened != null
                ? reopened.block()
                : call(new AddBlock("/f", 0, JAVA_WRITER, null, List.of())).block();
        call(new Complete("/f", 0, JAVA_WRITER, withLength(last, last.length() + addedBytes)));
    }

    private static boolean canFillBlock(long blockLength, long fileLength) {
        if (fileLength % LARGE_BLOCK_SIZE == 0) {
            return false;
        }
        long position = blockLength;
        if (fileLength % CHUNK_BYTES == 0) {
            position += Math.min(PACKET_DATA_BYTES, LARGE_BLOCK_SIZE - fileLength % LARGE_BLOCK_SIZE);
        } else {
            do {
                position += CHUNK_BYTES - fileLength % CHUNK_BYTES;
            } while (position % CHUNK_BYTES != 0 && position < LARGE_BLOCK_SIZE);
        }
        return position % CHUNK_BYTES == 0 && position <= LARGE_BLOCK_SIZE;
    }
}
