package org.keelfs.bench.deployment;

import java.util.Locale;

/** The rows of the outage matrix, in the order in which they run. Unless stated, a fault affects the active server. */
public enum Fault {
    /** No fault. */
    CONTROL(Setup.DATASET, 0),
    /** Every metadata server is killed, and one is started. */
    COLD_RESTART(Setup.DATASET, 1),
    /** The same while further clients open files of 1,000 blocks. */
    RESTART_LARGE_OPENS(Setup.DATASET, 1),
    /** Every metadata server is killed, and the warmed-up spare process of one takes over. */
    SPARE_RESTART(Setup.DATASET, 1),
    /** The operator hands the active role over. */
    PLANNED(Setup.DATASET, 1),
    /** SIGKILL. */
    KILL(Setup.DATASET, 1),
    /** SIGSTOP. */
    PAUSE(Setup.DATASET, 1),
    /** The apply thread stops inside a system call, and all other threads run. */
    STUCK_THREAD(Setup.DATASET, 1),
    /** SIGSTOP for the server and its router, so that nothing on their machine answers or sends a reset. */
    DEAD_MACHINE(Setup.DATASET, 1),
    /** SIGKILL for the router that clients try first. */
    ROUTER_KILL(Setup.DATASET, 0),
    /** Each journal node, router and metadata server is restarted in turn, as in a rolling upgrade. */
    ROLLING_RESTART(Setup.DATASET, 1),
    /** Further clients send many opens of files of 1,000 blocks at once. */
    OPEN_BURST(Setup.DATASET, 0),
    /** Two journal nodes join, and two earlier ones leave. Then a third metadata server joins and leaves. */
    MEMBER_CHANGES(Setup.DATASET, 0),
    /** The server's machine exchanges nothing with any other. */
    CUT_OFF(Setup.RELAYED_DATASET, 1),
    /** It exchanges nothing with clients. */
    CLIENT_CUT(Setup.RELAYED_DATASET, 1),
    /** It receives no heartbeat and no block report. */
    STORAGE_CUT(Setup.RELAYED_DATASET, 1),
    /** Each of its round trips takes 400 ms longer. */
    DELAY(Setup.RELAYED_DATASET, 1),
    /** Each storage node is restarted in turn. */
    STORAGE_RESTART(Setup.REAL_STORAGE, 0),
    /** SIGSTOP for one storage node. */
    STORAGE_PAUSE(Setup.REAL_STORAGE, 0),
    /** SIGSTOP for one storage node that nothing can then kill, so that it sends no reset. */
    STORAGE_DEAD(Setup.REAL_STORAGE, 0),
    /** The same for one rack of three. */
    RACK_DEAD(Setup.REAL_STORAGE, 0),
    /** The same, together with the active server, its router and a journal node. */
    DOMAIN_DEAD(Setup.REAL_STORAGE, 1),
    /** SIGKILL for every process. They start again in random order. */
    SITE_POWER_LOSS(Setup.REAL_STORAGE, 1),
    /** One storage node runs for a tenth of each half second, so its heartbeats still arrive. */
    STORAGE_SLOW(Setup.REAL_STORAGE, 0);

    /** The cluster that a fault needs. */
    public enum Setup {
        /** The dataset on synthetic storage nodes, under the peak load. */
        DATASET,
        /** The same with each metadata machine behind a relay process. */
        RELAYED_DATASET,
        /** Nine storage node processes that write to disk. */
        REAL_STORAGE
    }

    private final Setup setup;
    private final int maxElectionCount;

    Fault(Setup setup, int maxElectionCount) {
        this.setup = setup;
        this.maxElectionCount = maxElectionCount;
    }

    public Setup getSetup() {
        return setup;
    }

    /** Returns the number of elections that the fault calls for. Each further one is a violation. */
    public int getMaxElectionCount() {
        return maxElectionCount;
    }

    /** Returns whether every metadata server is killed, so that one loads the checkpoint and replays the log. */
    public boolean isRestart() {
        return this == COLD_RESTART || this == RESTART_LARGE_OPENS || this == SPARE_RESTART;
    }

    /** Returns whether the fault can be applied to HDFS, which runs here without ZooKeeper, relays or routers. */
    public boolean appliesToHdfs() {
        return switch (this) {
            case CONTROL,
                    COLD_RESTART,
                    RESTART_LARGE_OPENS,
                    PLANNED,
                    KILL,
                    PAUSE,
                    OPEN_BURST,
                    STORAGE_PAUSE,
                    STORAGE_SLOW -> true;
            default -> false;
        };
    }

    /** Returns the name on the command line and in the results. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
