package org.keelfs.metadata.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import org.keelfs.metadata.checkpoint.DurableState;
import org.keelfs.metadata.proto.BalancerPolicy;

/** Whether the balancer runs, and with which limits. It is durable, so that a run outlasts a failover. Apply thread only. */
public final class BalancerState implements DurableState {
    private BalancerPolicy policy = BalancerPolicy.getDefaultInstance();

    public BalancerPolicy getPolicy() {
        return policy;
    }

    public void apply(BalancerPolicy newPolicy) {
        policy = newPolicy;
    }

    @Override
    public String getName() {
        return "balancer";
    }

    @Override
    public ByteString saveSection() {
        return policy.toByteString();
    }

    @Override
    public void loadSection(ByteString section) throws InvalidProtocolBufferException {
        policy = BalancerPolicy.parseFrom(section);
    }
}
