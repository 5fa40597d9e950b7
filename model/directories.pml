/*
 * Machines boot without their disks, and later with them (docs/internals/journal.md).
 *
 * Three journal nodes and two metadata servers. As in membership.pml, an election is one step, a heartbeat precedes every request,
 * and there are no timeouts and no waiver. No high-water mark reveals anything, as on an idle cluster.
 *
 * Node 0 and server 0 each switch to an empty directory and back, at any times. -DSNAPSHOT makes node 0 return on an old copy of its
 * only directory instead, and -DOLD_SERVER_DISK does so for server 0. With -DSECOND_NODE node 1 switches instead of server 0, so that a majority
 * can be on superseded directories. With -DGROW node 2 is joining, and node 0 fails only after it votes. Each -DBUG_* removes one rule.
 */

/* Server 0 is elected on its second directory, and then either server. With -DSECOND_NODE only the last election happens. */
#ifdef SECOND_NODE
#define MAX_ELECTIONS 1
#define DATA_WRITER 1
#else
#define MAX_ELECTIONS 2
#define DATA_WRITER 0
#endif

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) & BIT(n)) != 0)
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1))
#define IS_SUBSET(first, second) (((first) & ~(second)) == 0)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define NODES_WITH(predicate) ((predicate(0) -> 1 : 0) | (predicate(1) -> 2 : 0) | (predicate(2) -> 4 : 0))

/* Version 0 has two voters and a joining node. Version 1 has three voters. */
#define VOTERS(version) ((version) == 0 -> 3 : 7)
#define IS_MAJORITY(set, version) (COUNT((set) & VOTERS(version)) >= 2)
#ifdef BUG_IGNORE_JOINING_NODE
#define PARTICIPANTS(version) VOTERS(version)
#else
#define PARTICIPANTS(version) 7
#endif

/* A position is 8 * epoch + the number of records. */
#define EPOCH_OF(position) ((position) / 8)

/*
 * A table is a set of entries: bits 0 and 1 name the second directories of nodes 0 and 1, and SERVER_ENTRY that of server 0. A first
 * directory that has learned of its entry stays without a vote, because its registration would repeat that of the second.
 */
#define SERVER_ENTRY 4

/* The directory that a machine runs on */
#define FIRST 0
#define SECOND 1
#define RETURNED 2

typedef Disk {
    byte records;
    byte last;
    byte promised;
    byte table;
    bit version;            /* the newest committed membership that it knows */
    bit log_version;        /* its log has the membership of version 1 */
    bit recovering
}

typedef Node {
    Disk disk;
    byte directory;
    bit admitted;
    byte watermark_senders;
    byte watermark_position
}

typedef Watermark {
    byte epoch;
    byte position;
    byte table;
    bit version;
    bit complete
}

typedef Server {
    Watermark watermark;
    bit writing;
    bit serving;
    bit version;
    bit log_version;
    byte records;
    byte last;
    byte answers;           /* the voters that have acknowledged its last record */
    byte trusted            /* the promisers that have not restarted since */
}

Node node[3];
Disk hidden_disk[2];
Server server[2];
Watermark hidden_watermark;
byte server_directory;
bit registered;             /* ServerRegistrar.isRegistered, for the second directory */
byte election_count;
byte record_count;
bit data_written;

/* History variables, which only the assertions use. */
byte committed;
bit committed_version;
byte adopted[MAX_ELECTIONS + 2];

hidden byte i;
hidden byte best;
hidden byte verified;
hidden byte voting;

#define S server[s]
#define W server[s].watermark
#define N node[n]
#define D node[n].disk
#define EPOCH EPOCH_OF(S.last)

inline copy_disk(target, source) {
    target.records = source.records; target.last = source.last; target.promised = source.promised; target.table = source.table;
    target.version = source.version; target.log_version = source.log_version; target.recovering = source.recovering
}

inline clear_disk(target) {
    target.records = 0; target.last = 0; target.promised = 0; target.table = 0;
    target.version = 0; target.log_version = 0; target.recovering = 0
}

inline copy_watermark(target, source) {
    target.epoch = source.epoch; target.position = source.position; target.table = source.table;
    target.version = source.version; target.complete = source.complete
}

inline clear_watermark(target) {
    target.epoch = 0; target.position = 0; target.table = 0; target.version = 0; target.complete = 0
}

inline end_epoch(index) {
    server[index].writing = 0; server[index].serving = 0; server[index].version = 0; server[index].log_version = 0;
    server[index].records = 0; server[index].last = 0; server[index].answers = 0; server[index].trusted = 0
}

inline append_record() {
    S.records = S.records | BIT(record_count); record_count++; S.last++; S.answers = 0
}

#ifdef BUG_IGNORE_NODE_ENTRY
#define IS_NODE_SUPERSEDED(n) false
#else
#define IS_NODE_SUPERSEDED(n) (node[n].directory == RETURNED && HAS(node[n].disk.table, n))
#endif

#ifdef BUG_IGNORE_SERVER_ENTRY
#define KNOWS_SERVER_ENTRY(table) false
#else
#define KNOWS_SERVER_ENTRY(table) (((table) & SERVER_ENTRY) != 0)
#endif

#define IS_VOTING(n) (!node[n].disk.recovering && !IS_NODE_SUPERSEDED(n))
#define IS_COMPLETE (W.complete && !(s == 0 && server_directory == RETURNED && KNOWS_SERVER_ENTRY(W.table)))
#define HAS_WATERMARKS(n) (node[n].watermark_senders == 3)
#define IS_VOTER(n) (IS_VOTING(n) && (node[n].admitted || HAS(S.trusted, n) || HAS_WATERMARKS(n)))
/* A node's report precedes its acknowledgement, and NodeLink.updateRefusal ignores the watermarks of a node that lacks an entry. */
#define CONFIRMS_WITHOUT_SAVE(n) (IS_VOTER(n) && node[n].disk.promised <= EPOCH && IS_SUBSET(node[n].disk.table, W.table) && \
        !KNOWS_SERVER_ENTRY(W.table & ~node[n].disk.table))
#define CONFIRMS(n) (CONFIRMS_WITHOUT_SAVE(n) && IS_SUBSET(W.table, node[n].disk.table))
#define HAS_SAVED_SERVER_ENTRY(n) ((node[n].disk.table & SERVER_ENTRY) != 0)
#define HAS_UNSAVED_MAJORITY (S.writing && IS_MAJORITY(S.answers, S.version))

/* LogReplica.verifyDisk and WatermarkCollector.discardSupersededWatermarks, at a heartbeat of server s. */
inline send_heartbeat(index) {
#ifndef BUG_KEEP_SUPERSEDED_WATERMARK
    if
    :: KNOWS_SERVER_ENTRY(W.table & ~node[index].disk.table) -> node[index].watermark_senders = node[index].watermark_senders & 2
    :: else
    fi;
#endif
    if
    :: S.version > node[index].disk.version ->
        node[index].disk.version = 1; node[index].watermark_senders = 0; node[index].watermark_position = 0
    :: else
    fi;
    node[index].disk.table = node[index].disk.table | W.table
}

/* NodeLinks.absorbReport. The acknowledgements of a node that it discredits no longer count. */
inline absorb_report(index) {
    if
    :: !IS_SUBSET(node[index].disk.table, W.table) -> W.table = W.table | node[index].disk.table; S.answers = 0
    :: else
    fi;
    skip
}

inline restart_node() {
    N.admitted = 0; N.watermark_senders = 0; N.watermark_position = 0;
    server[0].trusted = server[0].trusted & ~BIT(n); server[1].trusted = server[1].trusted & ~BIT(n)
}

#ifdef BUG_ADMIT_BEFORE_SAVE
#define IS_CONFIRMED IS_MAJORITY(NODES_WITH(CONFIRMS_WITHOUT_SAVE), S.version)
#else
#define IS_CONFIRMED IS_MAJORITY(NODES_WITH(CONFIRMS), S.version)
#endif

proctype Link(byte s; byte n) {
end:
    do
    :: d_step { send_heartbeat(n) }
    :: d_step { absorb_report(n) }
    :: d_step { /* WatermarkCollector.onHeartbeat */
        !N.admitted && !HAS(N.watermark_senders, s) && !HAS_UNSAVED_MAJORITY && W.version <= D.version ->
        absorb_report(n); send_heartbeat(n);
        if
        :: IS_COMPLETE ->
            S.answers = S.answers & ~BIT(n);
            N.watermark_senders = N.watermark_senders | BIT(s);
            N.watermark_position = MAX(N.watermark_position, W.position);
            D.promised = MAX(D.promised, W.epoch)
        :: else
        fi;
        skip
    }
    :: d_step { /* An append. */
        S.writing && EPOCH >= D.promised && D.version <= S.version ->
        absorb_report(n); send_heartbeat(n);
        D.promised = EPOCH; D.records = S.records; D.last = S.last; D.log_version = S.log_version;
        S.answers = S.answers | (IS_VOTER(n) && !IS_SUBSET(S.records, committed) -> BIT(n) : 0)
    }
    :: d_step { /* NodeRegistrar.registerDirectory */
        S.serving && D.recovering && D.last == S.last -> W.table = W.table | BIT(n)
    }
    :: d_step { /* Follower.sendRound admits the node. */
        !N.admitted && S.serving && D.last == S.last && D.promised == EPOCH && !IS_NODE_SUPERSEDED(n) &&
        (!D.recovering || HAS(W.table, n)) && IS_CONFIRMED ->
        send_heartbeat(n);
        D.recovering = 0; N.admitted = 1; N.watermark_senders = 0; N.watermark_position = 0
    }
    od
}

/* Election.isQuorum, for the nodes in the set answered. Those without a vote are exempt. */
inline elect() {
    best = 3; verified = 0; voting = 0;
    for (i : 0 .. 2) {
        W.table = W.table | (HAS(answered, i) -> node[i].disk.table : 0)
    }
    for (i : 0 .. 2) {
        if
        :: HAS(answered, i) ->
            send_heartbeat(i);
            version = MAX(version, node[i].disk.version);
            voting = voting | (IS_VOTING(i) -> BIT(i) : 0)
        :: else
        fi
    }
    for (i : 0 .. 2) {
        best = (HAS(voting & VOTERS(version), i) && (best == 3 || node[i].disk.last > node[best % 3].disk.last) -> i : best)
    }
    for (i : 0 .. 2) {
        verified = verified | (HAS(voting, i) && IS_COMPLETE && node[best % 3].disk.last >= W.position && (node[i].admitted ||
                (HAS_WATERMARKS(i) && node[i].disk.version == version && node[best % 3].disk.last >= node[i].watermark_position))
                -> BIT(i) : 0)
    }
    if
    :: IS_MAJORITY(voting, version) && (IS_SUBSET(PARTICIPANTS(version), answered) || IS_MAJORITY(verified, version)) &&
            (IS_COMPLETE || (server_directory == SECOND && registered)) ->
        assert(IS_SUBSET(committed, node[best].disk.records));
        election_count++; adopted[election_count + 1] = node[best].disk.records;
        S.writing = 1; S.serving = 0; S.version = version; S.log_version = node[best].disk.log_version; S.trusted = voting;
        S.records = node[best].disk.records; S.last = 8 * (election_count + 1) + node[best].disk.last % 8; append_record();
        W.epoch = (voting == 7 && version == 1 -> W.epoch : EPOCH);
        for (i : 0 .. 2) {
            node[i].disk.promised = (HAS(voting, i) -> EPOCH : node[i].disk.promised);
            S.trusted = S.trusted & ~(node[i].admitted -> BIT(i) : 0)
        }
    :: else
    fi;
    skip
}

proctype MetadataServer(byte s) {
    byte answered;
    bit version;
end:
    do
    :: atomic {
        election_count == MAX_ELECTIONS - 1 || (election_count == 0 && s == 0 && server_directory == SECOND) ->
        if
        :: answered = 3
        :: answered = 5
        :: answered = 6
        :: answered = 7
        fi;
        d_step { end_epoch(s); version = W.version; elect(); answered = 0; version = 0 }
    }
    :: d_step { /* QuorumWriter.advanceCommit */
        HAS_UNSAVED_MAJORITY ->
        for (i : EPOCH + 1 .. election_count + 1) {
            assert(IS_SUBSET(S.records, adopted[i]))
        }
        if
        :: S.answers != 7 || S.log_version > S.version -> W.epoch = EPOCH; W.position = S.last; W.version = MAX(W.version, S.log_version)
        :: else
        fi;
        committed = committed | S.records; committed_version = committed_version | S.log_version;
        S.version = S.log_version; S.answers = 0; S.serving = 1
    }
    :: d_step { S.serving && !S.log_version -> S.log_version = 1; append_record() }
    :: d_step { S.serving && S.version && s == DATA_WRITER && !data_written -> data_written = 1; append_record() }
    od
}

#ifdef BUG_REGISTER_ON_MAJORITY
#define IS_SAVED_BY_OTHER_SERVER true
#else
#define IS_SAVED_BY_OTHER_SERVER (server[1].serving && (server[1].watermark.table & SERVER_ENTRY) != 0)
#endif

#define NEWEST_VERSION (node[0].disk.version | node[1].disk.version)
#define IS_ADMITTED(n) (node[n].admitted && IS_VOTING(n))

proctype ServerMachine() {
    byte s;
end:
    do
    :: d_step {
        server_directory == FIRST ->
        server_directory = SECOND; end_epoch(0); copy_watermark(hidden_watermark, W);
#ifndef OLD_SERVER_DISK
        clear_watermark(W); W.table = SERVER_ENTRY
#endif
    }
    :: d_step { /* ServerRegistrar.isSaved */
        server_directory == SECOND && !registered && (IS_SUBSET(PARTICIPANTS(NEWEST_VERSION), NODES_WITH(HAS_SAVED_SERVER_ENTRY)) ||
                (IS_MAJORITY(NODES_WITH(HAS_SAVED_SERVER_ENTRY), NEWEST_VERSION) && IS_SAVED_BY_OTHER_SERVER)) ->
        registered = 1
    }
    :: d_step { /* WatermarkStore.completeFrom, which journal.pml checks. It bounds what the first directory holds. */
        registered && !W.complete && IS_MAJORITY(NODES_WITH(IS_ADMITTED), NEWEST_VERSION) ->
        W.complete = 1; W.epoch = MAX(W.epoch, hidden_watermark.epoch); W.position = MAX(W.position, hidden_watermark.position);
        W.version = MAX(W.version, hidden_watermark.version)
    }
    :: d_step {
        server_directory == SECOND ->
        server_directory = RETURNED; registered = 0; end_epoch(0);
        copy_watermark(W, hidden_watermark); clear_watermark(hidden_watermark)
    }
    od
}

proctype NodeMachine(byte n) {
end:
    do
#ifdef SNAPSHOT
    :: d_step { N.directory == FIRST -> N.directory = SECOND; copy_disk(hidden_disk[n], D) }
#else
    :: d_step {
        N.directory == FIRST && committed_version && NODES_WITH(IS_ADMITTED) == 7 ->
        N.directory = SECOND; copy_disk(hidden_disk[n], D); clear_disk(D); D.recovering = 1; restart_node()
    }
#endif
    :: d_step {
        N.directory == SECOND && committed_version ->
        N.directory = RETURNED; copy_disk(D, hidden_disk[n]); clear_disk(hidden_disk[n]); restart_node()
    }
    od
}

init {
    byte s;
    byte n;
    atomic {
#ifndef GROW
        committed_version = 1;
#endif
        for (n : 0 .. 2) {
            N.admitted = 1; D.promised = 1; D.last = 8; D.version = committed_version; D.log_version = committed_version
        }
        s = 1; S.writing = 1; S.serving = 1; S.last = 8; S.version = committed_version; S.log_version = committed_version;
        for (s : 0 .. 1) {
            W.complete = 1;
            run MetadataServer(s);
            for (n : 0 .. 2) {
                run Link(s, n)
            }
        }
        run NodeMachine(0);
#ifdef SECOND_NODE
        run NodeMachine(1);
#else
        run ServerMachine();
#endif
        n = 0; s = 0
    }
}
