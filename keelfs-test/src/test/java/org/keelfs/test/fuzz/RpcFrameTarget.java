package org.keelfs.test.fuzz;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.hadoop.thirdparty.protobuf.Descriptors.MethodDescriptor;
import org.keelfs.hdfs.rpc.EmbeddedRpcConnection;
import org.keelfs.test.simulation.FuzzedCluster;

/** The bytes of a whole RPC connection, delivered in two reads. */
final class RpcFrameTarget implements FuzzTarget {
    private final FuzzedCluster cluster = new FuzzedCluster();

    @Override
    public String getInstrumentedClasses() {
        return "org.keelfs.hdfs.**";
    }

    @Override
    public List<byte[]> createSeedInputs() throws IOException {
        List<byte[]> inputs = new ArrayList<>();
        for (MethodDescriptor method : RpcInputs.METHODS) {
            inputs.add(RpcInputs.concatenate(
                    RpcInputs.encodeHandshake("ana"),
                    RpcInputs.encodeCall(inputs.size(), method, RpcInputs.createRequest(method, "/a"))));
        }
        return inputs;
    }

    @Override
    public void runInput(byte[] input) {
        try (EmbeddedRpcConnection connection = cluster.connect()) {
            connection.receive(Arrays.copyOf(input, input.length / 2));
            connection.receive(Arrays.copyOfRange(input, input.length / 2, input.length));
            cluster.runBriefly();
            connection.drainResponses();
        }
    }
}
