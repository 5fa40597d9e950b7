package org.keelfs.test.fuzz;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.keelfs.metadata.editlog.EditRecords;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.server.MetadataState;
import org.keelfs.test.simulation.FuzzedCluster;

/**
 * A record, applied after as many recorded ones as the first byte says. One that does not fit the state throws, which
 * halts a real server; it must not hang, exhaust memory or crash the JVM.
 */
final class EditRecordTarget implements FuzzTarget {
    private final FuzzedCluster cluster = new FuzzedCluster();
    private final List<EditRecord> records = cluster.getEditRecords();

    @Override
    public String getInstrumentedClasses() {
        return "org.keelfs.metadata.**";
    }

    @Override
    public List<byte[]> createSeedInputs() {
        List<byte[]> inputs = new ArrayList<>();
        for (EditRecord record : records) {
            inputs.add(RpcInputs.concatenate(new byte[] {(byte) inputs.size()}, record.toByteArray()));
        }
        return inputs;
    }

    @Override
    public void runInput(byte[] input) {
        if (input.length == 0) {
            return;
        }
        EditRecord record;
        try {
            record = EditRecords.parseRecord(ByteString.copyFrom(Arrays.copyOfRange(input, 1, input.length)));
        } catch (InvalidProtocolBufferException e) {
            return;
        }
        MetadataState state = cluster.createEmptyState();
        records.stream().limit(Byte.toUnsignedInt(input[0])).forEach(state::apply);
        try {
            state.apply(record);
        } catch (RuntimeException e) {
            return;
        }
        state.getDurableComponents().forEach(component -> component.saveSection());
    }
}
