/*
 * Rule S3 with deltas: the files of one peer alone rebuild the model of its vote and of its held round.
 *
 * Each set is a bitmap of rounds. README.md lists the rules.
 */
#ifndef LAST_ROUND
#define LAST_ROUND 4
#endif
#define MAX_CHAIN_LENGTH 2

#define NO_MUTATION 0
#define REMOVAL_DELETES_CHECKPOINT 1
#define COLLECTION_BEFORE_FSYNC 2
#define VOTE_BEFORE_FSYNC 3
#define NO_PARENT_CHECK 4
#define NO_LENGTH_LIMIT 5
#define START_WITHOUT_FSYNC 6
#define REMOVAL_WITHOUT_LOCK 7
#ifndef MUTATION
#define MUTATION NO_MUTATION
#endif

/* 1: a vote on a full chain whose checkpoint's round is removed. 2: a vote after damage. 3: round 0 is collected. */
#ifndef WITNESS
#define WITNESS 0
#endif

#define BIT(round) (1 << (round))
#define HAS(set, round) (((set) >> (round)) & 1)

/* A power loss keeps or drops each difference between the visible and the durable files. */
typedef Files {
    byte visible;
    byte durable;
    byte damaged
};
#define SAFE(files) (files.visible & files.durable & ~files.damaged)

Files wholes, deltas; /* A whole model keeps its bit when it gets its checkpoint name. */
byte stored = 1;      /* The index: the rounds that the peer counts as stored. */
byte derived;         /* The index: the rounds without a whole file. */
byte held, voted;
byte pending_whole, pending_delta; /* Written, and not yet synced. One write runs at a time. */
bit has_new_damage;                /* Since the held round was stored, so that no check has read it yet. */
bit has_had_damage, has_restarted;

hidden byte base, number, needed_wholes, needed_deltas, model_is_rebuildable, chain_is_short, witness_is_unreached;

/* The checkpoint of round according to the index. */
inline find_base(round) {
    base = round;
    do
    :: HAS(derived, base) -> base--
    :: else -> break
    od
}

/* The checkpoint of round according to the files that survive any power loss. */
inline check_round(round) {
    base = round;
    do
    :: base > 0 && !HAS(SAFE(wholes), base) && HAS(SAFE(deltas), base) -> base--
    :: else -> break
    od;
    model_is_rebuildable = has_new_damage && round == held || HAS(SAFE(wholes), base);
    assert(model_is_rebuildable);
    chain_is_short = has_new_damage && round == held || round - base <= MAX_CHAIN_LENGTH;
    assert(chain_is_short)
}

inline check_votes() {
    check_round(held);
    check_round(voted)
}

inline list_needed_files() {
    needed_wholes = stored & ~derived;
    needed_deltas = 0;
    for (number : 0 .. LAST_ROUND) {
        if
        :: HAS(stored, number) ->
            find_base(number);
            needed_wholes = needed_wholes | BIT(base);
            needed_deltas = needed_deltas | (BIT(number + 1) - BIT(base + 1))
        :: else
        fi
    }
}

inline index_write() {
    derived = (derived | pending_delta) & ~pending_whole;
    if
    :: (pending_whole | pending_delta) == BIT(held + 1) -> stored = stored | BIT(held + 1)
    :: else
    fi
}

inline sync_files() {
    wholes.durable = wholes.visible;
    deltas.durable = deltas.visible
}

inline write_whole(round) {
    pending_whole = BIT(round);
    wholes.visible = wholes.visible | pending_whole;
    wholes.damaged = wholes.damaged & ~pending_whole
}

#define IS_IDLE (!pending_whole && !pending_delta)
#define IS_NEXT_MISSING (IS_IDLE && held < LAST_ROUND && !HAS(stored, held + 1))
#define CHAIN_DAMAGE (wholes.damaged & BIT(base) | deltas.damaged & (BIT(held + 1) - BIT(base + 1)))

/* A prune, the retention, an archive confirmation or the release of a surplus copy. During a write, the file stays
 * until the collection. */
inline remove_round(round) {
    stored = stored & ~BIT(round);
    list_needed_files();
    if
    :: (IS_IDLE || MUTATION == REMOVAL_WITHOUT_LOCK) &&
       (!HAS(needed_wholes, round) || MUTATION == REMOVAL_DELETES_CHECKPOINT) ->
        wholes.visible = wholes.visible & ~BIT(round)
    :: else
    fi
}

inline restart_peer() {
    pending_whole = 0;
    pending_delta = 0;
    has_restarted = true;
    derived = 0;
    for (number : 1 .. LAST_ROUND) {
        if
        :: HAS(deltas.visible & ~wholes.visible, number) && HAS(wholes.visible | derived, number - 1) ->
            derived = derived | BIT(number)
        :: else
        fi
    }
    stored = wholes.visible | derived;
    if
    :: MUTATION != START_WITHOUT_FSYNC -> sync_files()
    :: else
    fi
}

inline lose_changes(files) {
    for (choice : 0 .. LAST_ROUND) {
        if
        :: HAS(files.visible ^ files.durable, choice) -> files.visible = files.visible ^ BIT(choice)
        :: skip
        fi
    }
    files.durable = files.visible;
    choice = 0
}

active proctype Peer() {
    byte choice;
    d_step { wholes.visible = 1; wholes.durable = 1 }
end:
    do
    :: d_step { /* The delta is stored alone only after the parent's files have been verified. */
        IS_NEXT_MISSING ->
        find_base(held);
        if
        :: (held - base < MAX_CHAIN_LENGTH || MUTATION == NO_LENGTH_LIMIT) &&
           (!CHAIN_DAMAGE || MUTATION == NO_PARENT_CHECK) ->
            pending_delta = BIT(held + 1);
            deltas.visible = deltas.visible | pending_delta;
            deltas.damaged = deltas.damaged & ~pending_delta
        :: else -> write_whole(held + 1)
        fi;
        if
        :: MUTATION == VOTE_BEFORE_FSYNC -> index_write()
        :: else
        fi
    }
    :: d_step { IS_NEXT_MISSING -> write_whole(held + 1) } /* The exact precision, or a catch-up. */
    :: d_step { /* A checkpoint, or an archive copy. */
        IS_IDLE && HAS(derived, held) ->
        write_whole(held);
        if
        :: MUTATION == COLLECTION_BEFORE_FSYNC -> index_write()
        :: else
        fi
    }
    :: d_step {
        !IS_IDLE ->
        wholes.durable = wholes.durable | pending_whole;
        deltas.durable = deltas.durable | pending_delta;
        index_write();
        pending_whole = 0;
        pending_delta = 0
    }
    :: d_step {
        HAS(stored, held + 1) && voted == held ->
        voted = held + 1;
        witness_is_unreached = !(WITNESS == 1 && HAS(derived, voted) && HAS(derived, held) && !HAS(stored, held - 1) ||
                                 WITNESS == 2 && has_had_damage);
        assert(witness_is_unreached);
        check_votes()
    }
    :: d_step { voted > held -> held = voted; has_new_damage = false; check_votes() }
    :: atomic {
        held > 0 ->
        select (choice : 0 .. held - 1);
        d_step { remove_round(choice); choice = 0; check_votes() }
    }
    :: d_step { /* The collection of obsolete deltas and checkpoints. */
        IS_IDLE || MUTATION == COLLECTION_BEFORE_FSYNC && pending_whole ->
        list_needed_files();
        wholes.visible = wholes.visible & (needed_wholes | pending_whole);
        deltas.visible = deltas.visible & needed_deltas;
        derived = derived & needed_deltas;
        witness_is_unreached = !(WITNESS == 3 && !HAS(wholes.visible, 0) && derived);
        assert(witness_is_unreached);
        check_votes()
    }
    :: atomic { /* Damage before the next round is stored. A later one, or one found at a start, fences the peer. */
        IS_NEXT_MISSING && !has_had_damage ->
        select (choice : 0 .. held);
        if
        :: wholes.damaged = BIT(choice)
        :: deltas.damaged = BIT(choice)
        fi;
        choice = 0;
        has_new_damage = true;
        has_had_damage = true
    }
    :: d_step { !has_restarted && !has_had_damage -> restart_peer(); check_votes() }
    :: atomic {
        !has_restarted && !has_had_damage ->
        lose_changes(wholes);
        lose_changes(deltas);
        d_step { restart_peer(); check_votes() }
    }
    od
}
