/*
 * Rule S10: several stores of one peer, which run in any order and stop at any step.
 *
 * Three other peers keep the registry, and any two of them are a quorum. README.md lists the rules.
 */
#ifndef STORE_COUNT
#define STORE_COUNT 2
#endif
#define WITNESS_COUNT 3
#ifndef MAX_NUMBER
#define MAX_NUMBER 2
#endif

/* How the first stores arise: as unused directories, or as two copies from a release without activations. */
#ifndef IS_MIGRATED
#define IS_MIGRATED 0
#endif

/* Whether a recovery can freeze one of the stores, and end its fence. */
#ifndef HAS_RECOVERY
#define HAS_RECOVERY 0
#endif

#define NO_MUTATION 0
#define SHARED_CLAIM_ID 1
#define HIGHEST_CLAIM_ID_WINS 2
#define COPY_IS_NOT_FENCED 3
#define COPY_KEEPS_INCARNATION 4
#define UNFROZEN_STORE_VOTES 5
#define LATE_REGISTRATION_VOTES 6
#define EARLY_ACTIVATION 7
#define UNLISTED_STORE_VOTES 8
#ifndef MUTATION
#define MUTATION NO_MUTATION
#endif

/* 1: a vote by incarnation 0. 2: a vote by a copy. 3: one by a copy before any round has followed a recovery. */
#ifndef WITNESS
#define WITNESS 0
#endif

#define MAX(left, right) ((left) > (right) -> (left) : (right))

/* The index of a store stands for its random bits. RANDOM_ORDER permutes them. */
#ifndef RANDOM_ORDER
#define RANDOM_ORDER 0
#endif
#define NUMBER(incarnation) ((incarnation) >> 2)
#define CLAIM_ID(store) (MUTATION == SHARED_CLAIM_ID -> 1 : (store) + 1)
#define CONFLICT 7

#define ABSENT 0
#define UNUSED 1
#define CLAIMED 2
#define SUPERSEDED 3 /* has no incarnation */

#define NO_FENCE 0
#define OPEN_FENCE 1
#define BOUNDED_FENCE 2 /* has its H */

typedef Registry {
    bit is_started;
    bit is_activated;
    unsigned claim_id : 3;
    unsigned incarnation : 4
};

typedef Store {
    unsigned kind : 3;
    unsigned fence : 2;
    unsigned claim_id : 3;
    unsigned incarnation : 4;
    bit is_activated;
    bit is_unfenced_copy;
    bit is_stale /* another store has voted, and no H of this store covers that */
};

Registry registries[WITNESS_COUNT];
Store stores[3];
byte store_count;
bit has_voted, has_copy, has_recovered;
bit has_later_round; /* A round has committed since the recovery. A fence ends with one, but a vote needs none. */

hidden Registry known, entry;
hidden byte other, no_forgotten_vote, single_store_is_not_fenced, witness_is_unreached;

#define SELF stores[self]

inline clear_registry(target) {
    target.is_started = false;
    target.is_activated = false;
    target.claim_id = 0;
    target.incarnation = 0
}

inline merge_registry(target, source) {
    target.is_started = target.is_started | source.is_started;
    target.is_activated = target.is_activated | source.is_activated;
    target.incarnation = MAX(target.incarnation, source.incarnation);
    if
    :: target.is_activated || target.incarnation -> target.claim_id = 0
    :: else ->
        target.claim_id =
            (target.claim_id && source.claim_id && target.claim_id != source.claim_id && MUTATION != HIGHEST_CLAIM_ID_WINS
             -> CONFLICT : MAX(target.claim_id, source.claim_id))
    fi
}

/* One peer saves the store's entry. */
inline announce_entry(witness) {
    clear_registry(entry);
    entry.is_started = true;
    entry.is_activated = SELF.is_activated && SELF.incarnation == 0;
    entry.claim_id = SELF.claim_id;
    entry.incarnation = SELF.incarnation;
    merge_registry(registries[witness], entry)
}

#define HAS_RIVAL_CLAIM (SELF.claim_id && (known.is_activated || known.claim_id && known.claim_id != SELF.claim_id))
#define IS_SUPERSEDED \
    (SELF.kind == UNUSED -> known.is_started : \
     SELF.kind != SUPERSEDED \
     && (known.incarnation > SELF.incarnation || !SELF.is_activated && HAS_RIVAL_CLAIM))
#define HAS_ENTRY(registry) \
    (registry.incarnation == SELF.incarnation \
     && (SELF.incarnation || (SELF.is_activated -> registry.is_activated : registry.claim_id == SELF.claim_id)))

inline send_vote() {
    no_forgotten_vote = !SELF.is_stale;
    assert(no_forgotten_vote);
    witness_is_unreached = !(WITNESS == 1 && SELF.incarnation == 0 || WITNESS == 2 && SELF.incarnation ||
                             WITNESS == 3 && SELF.incarnation && has_recovered && !has_later_round);
    assert(witness_is_unreached);
    has_voted = true;
    stores[0].is_stale = self != 0;
    stores[1].is_stale = self != 1;
    stores[2].is_stale = self != 2
}

inline supersede_store(target) {
    stores[target].kind = SUPERSEDED;
    stores[target].fence = OPEN_FENCE;
    stores[target].claim_id = 0;
    stores[target].incarnation = 0;
    stores[target].is_activated = false;
    stores[target].is_unfenced_copy = false
}

/*
 * The earlier votes are obsolete, and every store must adopt the signed recovery. If the answer to the freeze was
 * lost, the recovery does not list this peer.
 */
inline recover_store(is_listed) {
    has_recovered = true;
    has_voted = false;
    for (other : 0 .. store_count - 1) {
        stores[other].is_stale = false;
        if
        :: is_listed && other != self && MUTATION != UNFROZEN_STORE_VOTES -> supersede_store(other)
        :: else
        fi
    }
    if
    :: is_listed || MUTATION == UNLISTED_STORE_VOTES ->
        SELF.is_unfenced_copy = SELF.kind == SUPERSEDED || SELF.incarnation && !SELF.is_activated;
        SELF.fence = NO_FENCE
    :: else
    fi
}

/* A quorum read, and the one durable step that its result allows. */
inline read_quorum(first, second) {
    clear_registry(known);
    merge_registry(known, registries[first]);
    merge_registry(known, registries[second]);
    if
    :: IS_SUPERSEDED ->
        single_store_is_not_fenced = store_count > 1 || has_copy;
        assert(single_store_is_not_fenced);
        supersede_store(self)
    :: else ->
        if
        :: SELF.kind == UNUSED ->
            SELF.kind = CLAIMED;
            SELF.is_activated = MUTATION == EARLY_ACTIVATION;
            SELF.claim_id = (SELF.is_activated -> 0 : CLAIM_ID(self))
        :: SELF.kind == SUPERSEDED && NUMBER(known.incarnation) < MAX_NUMBER ->
            SELF.incarnation = (MUTATION == COPY_KEEPS_INCARNATION -> known.incarnation
                                : (NUMBER(known.incarnation) + 1) << 2 | (self ^ RANDOM_ORDER));
            SELF.kind = CLAIMED
        :: SELF.kind == CLAIMED && HAS_ENTRY(registries[first]) && HAS_ENTRY(registries[second]) ->
            if
            :: !SELF.is_activated ->
                SELF.fence = (SELF.is_unfenced_copy && has_later_round && MUTATION != LATE_REGISTRATION_VOTES
                              -> OPEN_FENCE : SELF.fence);
                SELF.is_unfenced_copy = false;
                SELF.is_activated = true;
                SELF.claim_id = 0
            :: SELF.is_activated && SELF.fence == OPEN_FENCE -> SELF.fence = BOUNDED_FENCE; SELF.is_stale = false
            :: else ->
                has_later_round = has_later_round || has_recovered && SELF.fence;
                SELF.fence = NO_FENCE;
                send_vote()
            fi
        :: else
        fi
    fi
}

/* A copy has no incarnation, and is fenced. */
inline copy_store(target) {
    has_copy = true;
    supersede_store(target);
    stores[target].fence = (MUTATION == COPY_IS_NOT_FENCED -> NO_FENCE : OPEN_FENCE);
    stores[target].is_stale = SELF.is_stale
}

proctype StoreProcess(byte self) {
end:
    do
    :: d_step { SELF.kind != ABSENT -> read_quorum(0, 1) }
    :: d_step { SELF.kind != ABSENT -> read_quorum(0, 2) }
    :: d_step { SELF.kind != ABSENT -> read_quorum(1, 2) }
    :: d_step { SELF.kind == CLAIMED -> announce_entry(0) }
    :: d_step { SELF.kind == CLAIMED -> announce_entry(1) }
    :: d_step { SELF.kind == CLAIMED -> announce_entry(2) }
    :: d_step { SELF.kind == CLAIMED -> copy_store(self) }
    :: d_step { SELF.kind >= CLAIMED && store_count < STORE_COUNT -> copy_store(store_count); store_count++ }
    :: d_step { HAS_RECOVERY && !has_recovered && SELF.kind >= CLAIMED -> recover_store(true) }
    :: d_step { HAS_RECOVERY && !has_recovered && SELF.kind >= CLAIMED -> recover_store(false) }
    :: d_step {
        self == store_count ->
        SELF.kind = (has_recovered -> SUPERSEDED : UNUSED);
        SELF.fence = (has_recovered -> OPEN_FENCE : NO_FENCE);
        SELF.is_stale = has_voted;
        store_count++
    }
    od
}

proctype WitnessProcess(byte self) {
end:
    do
    :: d_step { merge_registry(registries[self], registries[(self + 1) % WITNESS_COUNT]) }
    :: d_step { merge_registry(registries[self], registries[(self + 2) % WITNESS_COUNT]) }
    od
}

init {
    byte index;
    atomic {
        for (index : 1 .. 2 * IS_MIGRATED) {
            stores[store_count].kind = CLAIMED;
            stores[store_count].claim_id = CLAIM_ID(store_count);
            store_count++
        }
        for (index : 0 .. STORE_COUNT - 1) {
            run StoreProcess(index)
        }
        for (index : 0 .. WITNESS_COUNT - 1) {
            run WitnessProcess(index)
        }
    }
}
