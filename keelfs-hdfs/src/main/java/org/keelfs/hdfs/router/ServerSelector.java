package org.keelfs.hdfs.router;

import static org.keelfs.metadata.api.CallOrigin.NO_POSITION;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.proto.ServiceState;
import org.keelfs.metadata.api.proto.ServiceState.Role;

/** Decides from the servers' announcements where calls go. A wrong choice costs only time. It does no I/O. */
final class ServerSelector {
    static final int NONE = -1;

    /** Null while there is no link. */
    private @Nullable ServiceState[] states = new ServiceState[0];

    private final BitSet memberIndexes = new BitSet();
    /** The servers that neither answer nor refuse connections: hung, dead or cut off. */
    private final BitSet silentServers = new BitSet();

    /** The last position of the retry cache that each link has carried, or {@code NO_POSITION}. */
    private long[] positions = new long[0];

    ServerSelector(int serverCount) {
        IntStream.range(0, serverCount).forEach(this::addServer);
    }

    void addServer(int serverIndex) {
        memberIndexes.set(serverIndex);
        int slotCount = states.length;
        if (serverIndex >= slotCount) {
            states = Arrays.copyOf(states, serverIndex + 1);
            positions = Arrays.copyOf(positions, serverIndex + 1);
            Arrays.fill(positions, slotCount, positions.length, NO_POSITION);
        }
    }

    /** The server's state stays until its link has closed. */
    void removeServer(int serverIndex) {
        memberIndexes.clear(serverIndex);
        silentServers.clear(serverIndex);
    }

    /** Returns whether servers with a lower and with a higher index exist. */
    boolean isBetweenServers(int serverIndex) {
        return memberIndexes.nextSetBit(0) < serverIndex && serverIndex < memberIndexes.length() - 1;
    }

    int getServerCount() {
        return memberIndexes.cardinality();
    }

    void setState(int serverIndex, @Nullable ServiceState state) {
        states[serverIndex] = state;
        if (state == null) {
            positions[serverIndex] = NO_POSITION;
        }
    }

    void setPosition(int serverIndex, long position) {
        positions[serverIndex] = position;
    }

    /** Returns {@code NO_POSITION} for {@link #NONE}. */
    long getPosition(int serverIndex) {
        return serverIndex == NONE ? NO_POSITION : positions[serverIndex];
    }

    void setSilent(int serverIndex, boolean silent) {
        silentServers.set(serverIndex, silent && memberIndexes.get(serverIndex));
    }

    @Nullable
    ServiceState findState(int serverIndex) {
        return serverIndex == NONE ? null : states[serverIndex];
    }

    IntStream streamLinkedServers() {
        return IntStream.range(0, states.length).filter(index -> states[index] != null);
    }

    /** Returns the server that announces the highest epoch, or {@link #NONE}. A hung server never withdraws its own. */
    int findActiveServer() {
        int activeIndex = NONE;
        long highestEpoch = -1;
        for (int index = 0; index < states.length; index++) {
            ServiceState state = states[index];
            if (state != null && state.getRole() == Role.ACTIVE && state.getEpoch() > highestEpoch) {
                activeIndex = index;
                highestEpoch = state.getEpoch();
            }
        }
        return activeIndex;
    }

    /** Returns a linked server that is not silent, or {@link #NONE}. */
    int findAnsweringServer() {
        return streamLinkedServers()
                .filter(index -> !silentServers.get(index))
                .findFirst()
                .orElse(NONE);
    }

    /** Returns a standby that knows of an active server which this router does not hear, or {@link #NONE}. */
    int findRelay() {
        return findResponsiveServer(Role.ACTIVE) == NONE && findResponsiveServer(Role.CANDIDATE) == NONE
                ? findResponsiveServer(Role.STANDBY)
                : NONE;
    }

    /** Returns whether the evidence says that a server is active out of this router's reach. */
    boolean isCutOff() {
        return findRelay() != NONE || (mayBeCutOff() && findResponsiveServer(Role.ISOLATED) != NONE);
    }

    /** Returns whether only a silent server could be active, or become so. */
    private boolean mayBeCutOff() {
        return !silentServers.isEmpty()
                && findResponsiveServer(Role.ACTIVE) == NONE
                && findResponsiveServer(Role.CANDIDATE) == NONE;
    }

    private int findResponsiveServer(Role role) {
        for (int index = 0; index < states.length; index++) {
            ServiceState state = states[index];
            if (state != null && state.getRole() == role && !silentServers.get(index)) {
                return index;
            }
        }
        return NONE;
    }
}
