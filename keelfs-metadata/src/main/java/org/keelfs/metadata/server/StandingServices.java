package org.keelfs.metadata.server;

import java.io.IOException;
import org.keelfs.metadata.membership.Liveness;
import org.keelfs.metadata.membership.VolumeAccounting;

/** Wires the services that run in every role: heartbeats, block reports and the safe mode rule. */
public final class StandingServices implements AutoCloseable {
    private final MetadataState state;
    private final Liveness liveness;
    private final VolumeAccounting accounting;

    StandingServices(ServerContext context, MetadataState state) throws IOException {
        this.state = state;
        liveness = new Liveness(context.configuration(), state.roster());
        accounting = new VolumeAccounting(state.roster());
    }

    public Liveness getLiveness() {
        return liveness;
    }

    public VolumeAccounting getAccounting() {
        return accounting;
    }

    /** Called once the tables may be read, before the log is replayed. */
    void onCheckpointLoaded() {}

    void onCaughtUp() {
        state.safeMode().onCaughtUp();
    }

    @Override
    public void close() {
        state.safeMode().close();
    }
}
