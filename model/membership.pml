/*
 * Journal nodes and metadata servers join and leave through the log, while one journal node returns with an old disk
 * (docs/internals/journal.md).
 *
 * journal.pml checks the steps of an election, and this model checks which nodes and watermarks count in one. So an election
 * is one step with any set of nodes, and epochs are unique. A log is a set of records, which an append replaces. A heartbeat
 * precedes every request. There are no timeouts (invariant I2), and no waiver. A joining node counts in no majority, so its record
 * is left out: it starts as admitted, and is joining in the membership before the one that lets it vote.
 *
 * One of -DREPLACE, -DSHRINK, -DGROW, -DSERVERS and -DREMOVE_SERVER selects the changes.
 * -DOLD_DISK=INDEX lets that node restart on
 * its first disk. Each -DBUG_* removes one rule. -DBUG_COPY=INDEX makes that node a copy whose original then returns as it was,
 * without the process ids of copies.pml.
 */

#if defined(REPLACE)
#define NODE_COUNT 4
#define VOTERS(version) ((version) == 0 -> 7 : ((version) == 1 -> 15 : 11))
#elif defined(SHRINK)
#define NODE_COUNT 4
#define VOTERS(version) ((version) == 0 -> 7 : ((version) == 1 -> 3 : 11))
#elif defined(GROW)
#define NODE_COUNT 5
#define VOTERS(version) ((version) == 0 -> 7 : ((version) == 1 -> 15 : 31))
#else
#define NODE_COUNT 3
#define VOTERS(version) 7
#endif

/* NodeLinks.getParticipants */
#ifdef BUG_IGNORE_JOINING_NODE
#define PARTICIPANTS(version) VOTERS(version)
#else
#define PARTICIPANTS(version) (COUNT(VOTERS(version)) % 2 == 0 -> VOTERS(version) | VOTERS(version + 1) : VOTERS(version))
#endif

#ifdef SERVERS
#define SERVER_SET(version) ((version) == 0 -> 1 : ((version) == 1 -> 3 : 2))
#else
#define SERVER_SET(version) 3
#endif

#ifdef REMOVE_SERVER
#undef SERVER_SET
#define SERVER_SET(version) ((version) == 0 -> 3 : 2)
#endif

#ifndef MAX_VERSION
#define MAX_VERSION 2
#endif
#ifndef MAX_ELECTIONS
#define MAX_ELECTIONS 1
#endif

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) & BIT(n)) != 0)
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define IS_MAJORITY(set, version) (2 * COUNT((set) & VOTERS(version)) > COUNT(VOTERS(version)))
#define IS_SUBSET(first, second) (((first) & ~(second)) == 0)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* A position is 8 * epoch + the number of records. */
#define EPOCH_OF(position) ((position) / 8)

#define IDLE 0
#define ELECTED 1
#define ACTIVE 2

typedef Log {
    byte records;
    byte last;
    byte version            /* of its last membership record */
}

typedef Node {
    Log log;
    byte promised;
    byte version;           /* the newest committed membership that it knows */
    bit admitted;
    byte watermark_senders;
    byte watermark_position
}

typedef Server {
    Log log;
    byte phase;
    byte version;           /* while it holds an epoch; otherwise it may know any committed membership */
    byte answers;           /* the voters that have acknowledged its last record */
    byte trusted;           /* the promisers that have not restarted since */
    byte watermark_epoch;
    byte watermark_position;
    byte watermark_version
}

Node node[NODE_COUNT];
Server server[2];
byte record_count;
byte election_count;
bit data_written;
#ifdef BUG_COPY
#define OLD_DISK BUG_COPY
Node original;
#endif

/* History variables, which only the assertions use. */
byte committed;
byte committed_version;
byte adopted[MAX_ELECTIONS + 2];
byte won_epochs;

hidden byte i;
hidden byte best;
hidden byte verified;
hidden byte newest;

#define S server[s]
#define N node[n]
#define EPOCH EPOCH_OF(S.log.last)
#define HAS_WATERMARKS(n) IS_SUBSET(SERVER_SET(node[n].version), node[n].watermark_senders)

inline copy_log(target, source) {
    target.records = source.records; target.last = source.last; target.version = source.version
}

inline end_epoch() {
    S.phase = IDLE; S.version = 0; S.answers = 0; S.trusted = 0; S.log.records = 0; S.log.last = 0; S.log.version = 0
}

/* WatermarkCollector.onMembersChanged. Only a third server could show what the reset prevents. */
inline teach_node(index, new_version) {
    if
    :: new_version > node[index].version ->
        node[index].version = new_version;
        node[index].watermark_senders = 0; node[index].watermark_position = 0
    :: else
    fi;
    skip
}

inline append_record() {
    S.log.records = S.log.records | BIT(record_count); record_count++; S.log.last++; S.answers = 0
}

inline restart_node(index) {
    node[index].watermark_senders = 0; node[index].watermark_position = 0;
    for (i : 0 .. 1) {
        server[i].trusted = server[i].trusted & ~BIT(index)
    }
    skip
}

#ifdef BUG_IGNORE_WATERMARK_VERSION
#define KNOWS_WATERMARK_VERSION true
#else
#define KNOWS_WATERMARK_VERSION (S.watermark_version <= N.version)
#endif

#ifdef BUG_APPEND_BEFORE_HEARTBEAT
#define IS_INFORMED true
#else
#define IS_INFORMED (N.version >= S.version)
#endif

#define IS_VOTER(n) (node[n].admitted || HAS(S.trusted, n) || HAS_WATERMARKS(n))
#define CONFIRMS(n) (n < NODE_COUNT && IS_VOTER(n % NODE_COUNT) && node[n % NODE_COUNT].promised <= EPOCH -> BIT(n) : 0)

/* A server that has acknowledgements saves its watermark before the node's next process can hear from it. */
#define HAS_UNSAVED_MAJORITY (S.phase != IDLE && IS_MAJORITY(S.answers, S.version))

proctype Link(byte s; byte n) {
end:
    do
    :: d_step { s == 0 && N.version < committed_version -> teach_node(n, N.version + 1) }
    :: d_step { /* WatermarkCollector.onHeartbeat */
        !N.admitted && KNOWS_WATERMARK_VERSION && !HAS(N.watermark_senders, s) &&
        HAS(SERVER_SET(N.version), s) && !HAS_UNSAVED_MAJORITY ->
        S.answers = S.answers & ~BIT(n); /* They came on the connection to an earlier process. */
        N.watermark_senders = N.watermark_senders | BIT(s);
        N.watermark_position = MAX(N.watermark_position, S.watermark_position);
        N.promised = MAX(N.promised, S.watermark_epoch)
    }
    :: d_step { /* An append. */
        S.phase != IDLE && IS_INFORMED && EPOCH >= N.promised && HAS(VOTERS(S.version), n) ->
        N.promised = EPOCH; copy_log(N.log, S.log);
        S.answers = S.answers | (IS_VOTER(n) && !IS_SUBSET(S.log.records, committed) -> BIT(n) : 0)
    }
    :: d_step { /* Follower.sendRound admits the node. */
        !N.admitted && S.phase == ACTIVE && IS_INFORMED && N.log.last == S.log.last && N.promised == EPOCH &&
        IS_MAJORITY(CONFIRMS(0) | CONFIRMS(1) | CONFIRMS(2) | CONFIRMS(3) | CONFIRMS(4), S.version) ->
        N.admitted = 1; N.watermark_senders = 0; N.watermark_position = 0
    }
    od
}

#ifdef BUG_COMMIT_OWN_REMOVAL
#define STAYS_MEMBER true
#else
#define STAYS_MEMBER HAS(SERVER_SET(node[best].log.version), s)
#endif

/* Election.isEpochRecorded. The former writer may add a third node, and form a majority with one that forgets its promise. */
#ifdef BUG_TRUST_TWO_PROMISES
#define NEEDS_NO_RECORD(voters) ((voters) == PARTICIPANTS(S.version))
#else
#define NEEDS_NO_RECORD(voters) ((voters) == VOTERS(S.version) && COUNT(voters) % 2 == 1)
#endif

/* Election.isQuorum and RoleMachine.Candidate, for the promises of the set voters. */
inline elect(voters) {
    best = NODE_COUNT; newest = 0; verified = 0;
    for (i : 0 .. NODE_COUNT - 1) {
        if
        :: HAS(voters, i) ->
            best = (HAS(VOTERS(version), i) && (best == NODE_COUNT || node[i].log.last > node[best % NODE_COUNT].log.last)
                    -> i : best);
            newest = MAX(newest, node[i].version)
        :: else
        fi
    }
    for (i : 0 .. NODE_COUNT - 1) {
        verified = verified | (HAS(voters, i) && node[best].log.last >= S.watermark_position && (node[i].admitted ||
                (HAS_WATERMARKS(i) && node[i].version == version && node[best].log.last >= node[i].watermark_position))
                -> BIT(i) : 0)
    }
    if
    :: newest <= version && STAYS_MEMBER && (voters == PARTICIPANTS(version) || IS_MAJORITY(verified, version)) ->
        election_count++; S.version = version; S.answers = 0;
        assert(IS_SUBSET(committed, node[best].log.records));
        assert(node[best].log.version <= S.version + 1);
        adopted[election_count + 1] = node[best].log.records; won_epochs = won_epochs | BIT(election_count + 1);
        copy_log(S.log, node[best].log);
        S.log.last = 8 * (election_count + 1) + S.log.last % 8; append_record();
        S.phase = ELECTED; S.trusted = 0;
        S.watermark_epoch = (NEEDS_NO_RECORD(voters) -> S.watermark_epoch : EPOCH);
        for (i : 0 .. NODE_COUNT - 1) {
            if
            :: HAS(voters, i) ->
                S.trusted = S.trusted | (node[i].admitted -> 0 : BIT(i));
                node[i].promised = EPOCH; teach_node(i, S.version)
            :: else
            fi
        }
    :: else
    fi;
    skip
}

#ifdef BUG_COMMIT_CHANGE_WITHOUT_WATERMARK
#define NEEDS_WATERMARK (S.answers != VOTERS(S.version))
#else
#define NEEDS_WATERMARK (S.answers != VOTERS(S.version) || S.log.version > S.version)
#endif

#ifdef BUG_OVERLAP_CHANGES
#define MAY_CHANGE (S.phase == ACTIVE)
#else
#define MAY_CHANGE (S.phase == ACTIVE && S.log.version == S.version)
#endif

proctype MetadataServer(byte s) {
    byte voters;
    byte version;
end:
    do
    :: atomic {
        /* The server may have restarted, with an outdated configuration file and without the stored members. */
        election_count < MAX_ELECTIONS ->
        select(version : 0 .. committed_version);
        select(voters : 1 .. 31);
        d_step {
            if
            :: HAS(SERVER_SET(version), s) && IS_SUBSET(voters, PARTICIPANTS(version)) && IS_MAJORITY(voters, version) -> elect(voters)
            :: else
            fi;
            voters = 0; version = 0
        }
    }
    :: d_step { /* QuorumWriter.advanceCommit */
        HAS_UNSAVED_MAJORITY ->
        for (i : EPOCH + 1 .. MAX_ELECTIONS + 1) {
            assert(!HAS(won_epochs, i) || IS_SUBSET(S.log.records, adopted[i]))
        }
        if
        :: NEEDS_WATERMARK -> S.watermark_epoch = EPOCH; S.watermark_position = S.log.last; S.watermark_version = S.log.version
        :: else
        fi;
        committed = committed | S.log.records; committed_version = MAX(committed_version, S.log.version);
        S.version = S.log.version; S.answers = 0; S.phase = ACTIVE;
        if
        :: !HAS(SERVER_SET(S.version), s) -> end_epoch()
        :: else
        fi;
        skip
    }
    :: d_step { S.phase == ACTIVE && !data_written -> data_written = 1; append_record() }
    :: d_step {
        MAY_CHANGE && S.log.version < MAX_VERSION && HAS(SERVER_SET(S.log.version + 1), s) ->
        S.log.version++; append_record()
    }
    /* A crash before the watermark is saved. Any other equals a writer that takes no further step. */
    :: d_step { HAS_UNSAVED_MAJORITY -> end_epoch() }
    od
}

/* Two nodes have no minority, so the old disk comes after the change that lets a third vote has committed. */
#ifdef SHRINK
#define MAY_RESTORE_DISK (committed_version == 2)
#else
#define MAY_RESTORE_DISK true
#endif

init {
    byte s;
    byte n;
    atomic {
        for (n : 0 .. NODE_COUNT - 1) {
            N.admitted = 1; N.promised = 1; N.log.last = 8
        }
        server[0].phase = ACTIVE; server[0].log.last = 8;
        for (s : 0 .. 1) {
            run MetadataServer(s);
            for (n : 0 .. NODE_COUNT - 1) {
                run Link(s, n)
            }
        }
        n = 0; s = 0
    }
#ifdef OLD_DISK
end:
    d_step {
        MAY_RESTORE_DISK -> n = OLD_DISK;
#ifdef BUG_COPY
        copy_log(original.log, N.log); original.promised = N.promised; original.version = N.version;
#endif
        N.log.records = 0; N.log.last = 8; N.log.version = 0; N.promised = 1; N.version = 0; N.admitted = 0;
        restart_node(n)
    }
#endif
#ifdef BUG_COPY
    d_step {
        copy_log(N.log, original.log); N.promised = original.promised; N.version = original.version; N.admitted = 1;
        restart_node(n)
    }
#endif
}
