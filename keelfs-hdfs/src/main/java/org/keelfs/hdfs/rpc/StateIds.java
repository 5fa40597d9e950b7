package org.keelfs.hdfs.rpc;

import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RPCTraceInfoProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcRequestHeaderProto;
import org.keelfs.metadata.api.CallOrigin;
import org.keelfs.metadata.api.ClientProfile;

/**
 * Carries a router's part of a {@link CallOrigin} in the state id of a change's header, which KeelFS does not otherwise use.
 *
 * <pre>
 * connection id                              if the client sends no retry count
 * (arrival position + 1) * 256 + router id   otherwise
 * </pre>
 *
 * <p>The change's age is the parent id of the header's trace info, which is unused too.
 */
public final class StateIds {
    private static final int ROUTER_ID_BITS = 8;

    private StateIds() {}

    public static long encodeStateId(int routerId, long arrivalPosition) {
        return (arrivalPosition + 1) << ROUTER_ID_BITS | routerId;
    }

    public static RPCTraceInfoProto encodeAge(int ageMillis) {
        return RPCTraceInfoProto.newBuilder().setParentId(ageMillis).build();
    }

    /** Leaves out the router and the position for a client whose calls each stay at one router. */
    public static CallOrigin decodeOrigin(RpcCall call, int requestHash, ClientProfile profile) {
        RpcRequestHeaderProto header = call.getHeader();
        long stateId = header.getStateId();
        int ageMillis = Math.clamp(header.getTraceInfo().getParentId(), 0, CallOrigin.MAX_AGE_MILLIS);
        long targetVersion = GatewaySignatures.decodeTargetVersion(header);
        if (!profile.mayDuplicateCallsAcrossRouters()) {
            return new CallOrigin(
                    requestHash,
                    header.getRetryCount() < 0 ? (int) stateId : 0,
                    call.getSessionId(),
                    0,
                    CallOrigin.NO_POSITION,
                    ageMillis,
                    targetVersion);
        }
        int routerId = (int) stateId & ((1 << ROUTER_ID_BITS) - 1);
        return new CallOrigin(
                requestHash,
                0,
                call.getSessionId(),
                routerId,
                (stateId >>> ROUTER_ID_BITS) - 1,
                ageMillis,
                targetVersion);
    }
}
