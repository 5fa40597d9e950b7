package org.keelfs.test.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.hadoop.thirdparty.protobuf.Descriptors.MethodDescriptor;
import org.apache.hadoop.thirdparty.protobuf.InvalidProtocolBufferException;
import org.keelfs.hdfs.rpc.EmbeddedRpcConnection;
import org.keelfs.test.simulation.FuzzedCluster;

/**
 * A method index and its request, in a valid frame. Every call must be answered, and no argument may halt the active
 * server or the standby that replays it.
 */
final class ClientCallTarget implements FuzzTarget {
    /** Calls build on each other's files, until a new cluster frees the tables. */
    private static final int CALLS_PER_CLUSTER = 1000;

    private FuzzedCluster cluster;
    private int callCount;

    @Override
    public String getInstrumentedClasses() {
        return "org.keelfs.hdfs.**:org.keelfs.metadata.**";
    }

    @Override
    public List<byte[]> createSeedInputs() {
        List<byte[]> inputs = new ArrayList<>();
        for (MethodDescriptor method : RpcInputs.METHODS) {
            for (String path : List.of("/new/file", "/a", "/b")) {
                inputs.add(RpcInputs.concatenate(
                        new byte[] {(byte) method.getIndex()}, RpcInputs.createRequest(method, path)));
            }
        }
        return inputs;
    }

    @Override
    public void runInput(byte[] input) throws IOException {
        if (callCount++ % CALLS_PER_CLUSTER == 0) {
            cluster = new FuzzedCluster();
        }
        if (input.length == 0) {
            return;
        }
        MethodDescriptor method = RpcInputs.METHODS.get(Byte.toUnsignedInt(input[0]) % RpcInputs.METHODS.size());
        byte[] frame;
        try {
            frame = RpcInputs.encodeCall(callCount, method, Arrays.copyOfRange(input, 1, input.length));
        } catch (InvalidProtocolBufferException e) {
            return;
        }
        try (EmbeddedRpcConnection connection = cluster.connect()) {
            // Safe mode would hide the changes from every later call, and only a superuser can enter it.
            connection.receive(RpcInputs.encodeHandshake(method.getName().equals("setSafeMode") ? "ana" : "root"));
            connection.receive(frame);
            assertThat(cluster.getSimulation().tryRunUntil(connection::drainResponses, Duration.ofMinutes(2)))
                    .as("%s is answered", method.getName())
                    .isTrue();
        }
    }
}
