/*
 * The delete protocol for one block on three storage nodes, with two metadata servers (invariant I9).
 *
 * Both servers believe that they are active, in epochs 1 and 2, and may have any picture of the replicas. To delete a
 * replica, a server has a survivor confirm a current one, and then orders the deletion by generation. It may give up at
 * any point, and start over with another choice. Orders are delayed, reordered and lost. A node executes an admitted
 * order later, and can restart, which loses its sequence number and its connections but not its epoch.
 *
 * The assertion: a current replica always remains. Each -DBUG_* removes one rule.
 */

#ifndef MAX_TRIMS
#define MAX_TRIMS 3
#endif

#define NONE 0
#define STALE 1
#define CURRENT 2

/* The states of a trim's two orders. */
#define UNSENT 0
#define SENT 1
#define ADMITTED 2
#define DONE 3
#define DROPPED 4

typedef Node {
    byte replica = CURRENT;
    byte epoch;
    byte sequence;
    byte deletion_count /* admitted and not finished */
}

typedef Trim {
    byte epoch;
    byte survivor;
    byte victim;
    byte generation;
    byte confirmation;
    byte deletion;
    byte confirmation_sequence;
    byte deletion_sequence
}

Node node[3];
Trim trim[MAX_TRIMS];
byte trim_count;
byte last_sequence[3]; /* by epoch */
byte open_trim[3];     /* by epoch: 1 + the index of the trim that the server still tracks */
bit has_restarted;
bit has_copied;

hidden byte i;

#define T trim[t]

#ifdef BUG_ACCEPT_OLD_EPOCH
#define IS_IN_ORDER(n, number) (T.epoch != node[n].epoch || number > node[n].sequence)
#elif defined(BUG_IGNORE_SEQUENCE)
#define IS_IN_ORDER(n, number) (T.epoch >= node[n].epoch)
#else
#define IS_IN_ORDER(n, number) (T.epoch > node[n].epoch || (T.epoch == node[n].epoch && number > node[n].sequence))
#endif

#ifdef BUG_CONFIRM_WHILE_DELETING
#define IS_DELETING(n) false
#else
#define IS_DELETING(n) (node[n].deletion_count > 0)
#endif

#ifdef BUG_CONFIRM_STALE_REPLICA
#define HOLDS_BLOCK(n) (node[n].replica != NONE)
#else
#define HOLDS_BLOCK(n) (node[n].replica == CURRENT)
#endif

#ifdef BUG_SKIP_SURVIVOR_CHECK
#define IS_CONFIRMED true
#else
#define IS_CONFIRMED (T.confirmation == DONE)
#endif

#ifdef BUG_CONCURRENT_TRIMS
#define IS_TRACKED true
#else
#define IS_TRACKED (open_trim[T.epoch] == t + 1)
#endif

/* OrderReceiver.admitOrder */
inline admit_order(n, number) {
    node[n].epoch = T.epoch;
    node[n].sequence = number
}

proctype TrimProcess(byte t) {
end_unstarted:
    atomic {
        trim_count == t ->
        if :: T.epoch = 1 :: T.epoch = 2 fi;
        if :: T.survivor = 0 :: T.survivor = 1 :: T.survivor = 2 fi;
        if :: T.victim = (T.survivor + 1) % 3 :: T.victim = (T.survivor + 2) % 3 fi;
        if :: T.generation = CURRENT :: T.victim == 2 -> T.generation = STALE fi;
        trim_count++;
        open_trim[T.epoch] = t + 1;
        last_sequence[T.epoch]++;
        T.confirmation = SENT; T.confirmation_sequence = last_sequence[T.epoch]
    }
end:
    do
    :: d_step {
        T.confirmation == SENT && IS_IN_ORDER(T.survivor, T.confirmation_sequence) ->
        admit_order(T.survivor, T.confirmation_sequence);
        T.confirmation = (IS_DELETING(T.survivor) -> DROPPED : ADMITTED); T.confirmation_sequence = 0
    }
    :: d_step {
        T.confirmation == ADMITTED -> T.confirmation = (HOLDS_BLOCK(T.survivor) -> DONE : DROPPED)
    }
    :: d_step {
        T.deletion == UNSENT && IS_CONFIRMED && IS_TRACKED ->
        last_sequence[T.epoch]++;
        T.deletion = SENT; T.deletion_sequence = last_sequence[T.epoch]
    }
    :: d_step {
        T.deletion == SENT && IS_IN_ORDER(T.victim, T.deletion_sequence) ->
        admit_order(T.victim, T.deletion_sequence);
        T.deletion = ADMITTED; T.deletion_sequence = 0;
        node[T.victim].deletion_count++
    }
    :: d_step {
        T.deletion == ADMITTED ->
        T.deletion = DONE;
        node[T.victim].deletion_count--;
        node[T.victim].replica = (node[T.victim].replica == T.generation -> NONE : node[T.victim].replica);
        assert(node[0].replica == CURRENT || node[1].replica == CURRENT || node[2].replica == CURRENT)
    }
    od
}

proctype StorageNode(byte n) {
end:
    do
    :: d_step { /* restart */
        !has_restarted ->
        has_restarted = 1;
        node[n].sequence = 0; node[n].deletion_count = 0;
#ifdef BUG_FORGET_EPOCH
        node[n].epoch = 0;
#endif
        for (i : 0 .. MAX_TRIMS - 1) {
            if
            :: trim[i].survivor == n && (trim[i].confirmation == SENT || trim[i].confirmation == ADMITTED) ->
                trim[i].confirmation = DROPPED; trim[i].confirmation_sequence = 0
            :: else
            fi;
            if
            :: trim[i].victim == n && (trim[i].deletion == SENT || trim[i].deletion == ADMITTED) ->
                trim[i].deletion = DROPPED; trim[i].deletion_sequence = 0
            :: else
            fi
        }
        skip
    }
    :: d_step { /* A copy arrives, whoever ordered it and whenever. */
        !has_copied && node[n].replica != CURRENT -> has_copied = 1; node[n].replica = CURRENT
    }
    od
}

init {
    byte t;
    atomic {
        if :: node[2].replica = STALE :: skip fi;
        run StorageNode(0); run StorageNode(1); run StorageNode(2);
        for (t : 0 .. MAX_TRIMS - 1) {
            run TrimProcess(t)
        }
    }
}
