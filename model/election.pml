/*
 * An election that needs a majority of admitted nodes, or the answer of every node that votes (Election.isQuorum).
 *
 * The writer of epoch 1 commits one record, and a candidate tries to win epoch 2. Any intact node may count as admitted,
 * and there is no watermark. Disks fail any number of times, on a minority of the nodes at a time. -DJOURNAL_NODES is 3 or 5.
 * A node lacks its vote only while its disk is one of those.
 *
 * As in journal.pml, a request and its reply are one step, which a server may take at any time or never. Each -DBUG_*
 * removes one rule.
 */

#ifndef JOURNAL_NODES
#define JOURNAL_NODES 3
#endif
#define MAJORITY (JOURNAL_NODES / 2 + 1)

/* A node's disk */
#define INTACT 0
#define OLD 1        /* votes, because no mark has revealed it */
#define RECOVERING 2 /* is empty or known to be old, and awaits admission */
#define DAMAGED 3    /* has found a damaged record that it does not know to be committed, and awaits a peer's copy */

/* What the candidate knows of a node on its current connection */
#define UNKNOWN 0
#define PROMISED 1
#define CONFIRMED 2
#define NOT_VOTING 3
#define QUERIED 4
#define REFUSED 5
#define EXEMPTED 6
#define VERIFIED 7 /* has confirmed, and reported that it is admitted */

#define PREPARING 0
#define CONFIRMING 1
#define WON 2

typedef Node {
    unsigned disk : 2;
    unsigned view : 3;
    bit promised;      /* to the candidate */
    bit acknowledged;  /* the record, which only an intact disk still has */
    bit admission_sent
}

Node node[JOURNAL_NODES];
byte phase;
bit adopted; /* a node had the record when it promised */

hidden byte i;
hidden byte j;
hidden byte swapped;

#define N node[n]
#define IS_VOTING (N.disk == INTACT || N.disk == OLD)

#if JOURNAL_NODES == 3
#define COUNT(predicate) (predicate(0) + predicate(1) + predicate(2))
#else
#define COUNT(predicate) (predicate(0) + predicate(1) + predicate(2) + predicate(3) + predicate(4))
#endif

#define HAS_FAILED(k) (node[k].disk != INTACT)
#define FOLLOWS_WRITER(k) (node[k].disk == INTACT && !node[k].promised)
#define HAS_ACKNOWLEDGED(k) (node[k].acknowledged)
#define HAS_PROMISED(k) (node[k].view == PROMISED)
#define HAS_PROMISED_INTACT(k) (node[k].view == PROMISED && node[k].disk == INTACT)
#define IS_VERIFIED(k) (node[k].view == VERIFIED)
#define HAS_CONFIRMED(k) (node[k].view == CONFIRMED || IS_VERIFIED(k))
#define IS_NOT_VOTING(k) (node[k].view == NOT_VOTING)

#ifdef BUG_TRUST_STALE_REPORT
#define IS_EXEMPTED(k) (node[k].view >= NOT_VOTING && node[k].view <= EXEMPTED)
#else
#define IS_EXEMPTED(k) (node[k].view == EXEMPTED)
#endif

#ifdef BUG_TRUST_ONE_VERIFIED_NODE
#define MIN_VERIFIED 1
#else
#define MIN_VERIFIED MAJORITY
#endif

/* Election.isQuorum */
#define IS_QUORUM(answered, verified, exempt) (COUNT(answered) >= MAJORITY && \
        (COUNT(verified) >= MIN_VERIFIED || COUNT(answered) + COUNT(exempt) == JOURNAL_NODES))

#define MAY_FAIL (N.disk != INTACT || COUNT(HAS_FAILED) < MAJORITY - 1)

#define SORT_KEY(k) (node[k].disk << 6 | node[k].view << 3 | node[k].promised << 2 | node[k].acknowledged << 1 | \
        node[k].admission_sent)

#define SWAP(field) swapped = node[j].field; node[j].field = node[j - 1].field; node[j - 1].field = swapped

/* The nodes are interchangeable, so states that differ only in their order are stored once. */
inline sort_nodes() {
    for (i : 1 .. JOURNAL_NODES - 1) {
        j = i;
        do
        :: j > 0 && SORT_KEY(j - 1) > SORT_KEY(j) ->
            SWAP(disk); SWAP(view); SWAP(promised); SWAP(acknowledged); SWAP(admission_sent);
            j--
        :: else -> break
        od
    }
}

inline finish_step() {
    assert(phase != WON || adopted || COUNT(HAS_ACKNOWLEDGED) < MAJORITY);
    sort_nodes();
    skip
}

/* No further answer arrives on them. The candidate may not notice, and keep relying on a final one. */
inline close_connections() {
    N.view = (HAS_CONFIRMED(n) || N.view == EXEMPTED -> N.view : UNKNOWN);
    N.admission_sent = 0
}

inline lose_disk(new_disk) {
    N.disk = new_disk; N.promised = 0;
    close_connections()
}

/* Everything that involves the node at index n. */
proctype JournalNode(byte n) {
end:
    do
    :: d_step { MAY_FAIL -> lose_disk(OLD); finish_step() }
    :: d_step { MAY_FAIL -> lose_disk(RECOVERING); finish_step() }
    :: d_step { /* A read finds the damage, or a restart does. */
        MAY_FAIL && N.disk == INTACT ->
        N.disk = DAMAGED;
#ifndef BUG_STAY_CONNECTED_AFTER_DAMAGE
        close_connections();
#endif
        finish_step()
    }
    :: d_step { N.disk == DAMAGED -> N.disk = INTACT; finish_step() } /* PeerCatchUp.repairRanges */
    :: d_step { FOLLOWS_WRITER(n) -> N.acknowledged = 1; finish_step() }
    :: d_step { /* Follower.sendRound. The node has caught up, and a majority has confirmed epoch 1. */
        (N.disk == OLD || N.disk == RECOVERING) && COUNT(FOLLOWS_WRITER) >= MAJORITY ->
        N.admission_sent = 1;
        finish_step()
    }
    :: d_step { N.admission_sent && !N.promised -> N.disk = INTACT; N.admission_sent = 0; finish_step() }
    :: d_step { phase == PREPARING -> N.view = UNKNOWN; finish_step() } /* a reconnection, or the report of a vote */
    :: d_step { /* Election.onReport */
        !IS_VOTING && (N.view == UNKNOWN || N.view == REFUSED) ->
        N.view = (N.view == REFUSED -> EXEMPTED : NOT_VOTING);
        finish_step()
    }
    :: d_step { /* prepare */
        phase == PREPARING && N.view == UNKNOWN && IS_VOTING && !N.promised ->
        N.promised = 1; N.view = PROMISED;
        adopted = adopted | (N.acknowledged && N.disk == INTACT);
        finish_step()
    }
    :: d_step { /* confirm */
        phase == CONFIRMING && ((N.view == PROMISED && IS_VOTING) || N.view == QUERIED) ->
        N.view = (N.view == PROMISED -> CONFIRMED : REFUSED);
        finish_step()
    }
    :: d_step { phase == CONFIRMING && HAS_PROMISED_INTACT(n) -> N.view = VERIFIED; finish_step() }
#ifdef BUG_QUERY_AT_DIFFERENT_TIMES
    :: d_step { phase == CONFIRMING && N.view == NOT_VOTING -> N.view = QUERIED; finish_step() }
#endif
    od
}

proctype Candidate() {
end:
    do
    :: d_step { /* Election.queryNonVoters */
        phase == PREPARING && IS_QUORUM(HAS_PROMISED, HAS_PROMISED_INTACT, IS_NOT_VOTING) ->
        phase = CONFIRMING;
        for (i : 0 .. JOURNAL_NODES - 1) {
            node[i].view = (IS_NOT_VOTING(i) -> QUERIED : node[i].view)
        }
        finish_step()
    }
    :: d_step { phase == CONFIRMING && IS_QUORUM(HAS_CONFIRMED, IS_VERIFIED, IS_EXEMPTED) -> phase = WON; finish_step() }
    od
}

init {
    atomic {
        run Candidate();
        for (i : 0 .. JOURNAL_NODES - 1) {
            run JournalNode(i)
        }
    }
}
