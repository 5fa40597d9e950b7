package org.keelfs.core.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.net.ProtocolViolationException;
import org.keelfs.core.report.proto.FullReportChunk;
import org.keelfs.core.report.proto.ReplicaStatus;

class FullReportChunkCodecTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 63, 1000, ReplicaBatch.CAPACITY})
    void decodesWhatItEncoded(int replicaCount) {
        for (int shift = 0; shift < Long.SIZE; shift++) {
            ReplicaBatch batch = createRandomBatch(replicaCount, shift);
            ReplicaBatch decoded = new ReplicaBatch();

            FullReportChunkCodec.decode(FullReportChunkCodec.encode("volume", batch), decoded);

            assertThat(listEntries(decoded)).isEqualTo(listEntries(batch));
        }
    }

    @Test
    void rejectsChunkWithWrongLengthOrCount() {
        FullReportChunk chunk = FullReportChunkCodec.encode("volume", createRandomBatch(10, 0));
        ByteString entries = chunk.getEntries();

        assertThat(List.of(
                        chunk.toBuilder().setEntries(entries.substring(0, entries.size() - 1)),
                        chunk.toBuilder().setEntries(entries.concat(ByteString.copyFromUtf8("x"))),
                        chunk.toBuilder().setReplicaCount(11),
                        chunk.toBuilder().setReplicaCount(-1),
                        chunk.toBuilder().setReplicaCount(ReplicaBatch.CAPACITY + 1)))
                .allSatisfy(malformed -> assertThatThrownBy(
                                () -> FullReportChunkCodec.decode(malformed.build(), new ReplicaBatch()))
                        .isInstanceOf(ProtocolViolationException.class));
    }

    @Test
    void digestIgnoresOrderAndLengthOfUnfinalizedReplica() {
        ReplicaDigest first = new ReplicaDigest();
        first.add(1, 1, 10, ReplicaStatus.REPLICA_STATUS_UNFINALIZED);
        first.add(2, 2, 10, ReplicaStatus.REPLICA_STATUS_FINALIZED);
        ReplicaDigest second = new ReplicaDigest();
        second.add(2, 2, 11, ReplicaStatus.REPLICA_STATUS_FINALIZED);
        second.add(1, 1, 99, ReplicaStatus.REPLICA_STATUS_UNFINALIZED);
        assertThat(first.matches(second.toMessage("volume"))).isFalse();

        second.remove(2, 2, 11, ReplicaStatus.REPLICA_STATUS_FINALIZED);
        second.add(2, 2, 10, ReplicaStatus.REPLICA_STATUS_FINALIZED);

        assertThat(first.matches(second.toMessage("volume"))).isTrue();
    }

    /** Returns entries whose values have {@code 64 - shift} bits. */
    private static ReplicaBatch createRandomBatch(int replicaCount, int shift) {
        SplittableRandom random = new SplittableRandom(shift);
        ReplicaBatch batch = new ReplicaBatch();
        for (int index = 0; index < replicaCount; index++) {
            batch.add(
                    random.nextLong() >>> shift,
                    random.nextLong() >>> shift,
                    random.nextBoolean() ? 128 << 20 : random.nextLong() >>> shift,
                    ReplicaStatus.forNumber(random.nextInt(3)));
        }
        return batch;
    }

    private static List<List<?>> listEntries(ReplicaBatch batch) {
        return IntStream.range(0, batch.size())
                .<List<?>>mapToObj(index -> List.of(
                        batch.getBlockId(index), batch.getStamp(index), batch.getLength(index), batch.getStatus(index)))
                .toList();
    }
}
