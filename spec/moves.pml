/*
 * Rule S10: several moved stores, and a member that has not started.
 *
 * A quorum read and a registration are one step each; founding.pml has their interleavings. A store votes for one of
 * two values, once. Old copies of a quorum look like a first move, so AGREEMENT is claimed only without them.
 */
#ifndef PEER_COUNT
#define PEER_COUNT 3
#endif
#define LATE_PEER (PEER_COUNT - 1) /* The other peers have founded the fleet, and each can be moved once. */

#define NO_MUTATION 0
#define NO_CANDIDATE 1
#define UNUSED_STORE_CLAIMS_WITH_MOVED 2
#define SOURCE_COUNTS_AS_DESTINATION 3
#define FENCED_ANSWER_COUNTS 4
#ifndef MUTATION
#define MUTATION NO_MUTATION
#endif
/* 1 fails if moved stores can claim while LATE_PEER is unused. 2 also claims AGREEMENT with old copies of a quorum. */
#ifndef WITNESS
#define WITNESS 0
#endif

#define ALL_PEERS ((1 << PEER_COUNT) - 1)
#define BIT(peer) (1 << (peer))
#define CONTAINS(set, peer) (((set) >> (peer)) & 1)
#define COUNT(set) (CONTAINS(set, 0) + CONTAINS(set, 1) + CONTAINS(set, 2) + CONTAINS(set, 3))
#define IS_QUORUM(set) (2 * COUNT(set) > PEER_COUNT)

/* Bit masks of peers. A store that is in none of the first three is fenced. */
byte unused = BIT(LATE_PEER), moved, claimed = ALL_PEERS - BIT(LATE_PEER);
byte registered = ALL_PEERS - BIT(LATE_PEER), voted;
byte prepared, restored_sources, restored_copies;
bit is_erased;                      /* LATE_PEER is re-imaged or wiped at most once */

/*
 * witnesses[peer] has the stores with the entry of peer: its new incarnation, or the start of LATE_PEER.
 * witnesses[CANDIDATE] has those with LATE_PEER as a candidate.
 */
#define CANDIDATE PEER_COUNT
#define VOTE (PEER_COUNT + 1)
byte witnesses[PEER_COUNT + 1];
byte prepared_states[PEER_COUNT];   /* bit i is the store's bit in witnesses[i], and bit VOTE its bit in voted */
byte voters[2];

hidden byte agreement, witness_is_unreached, entry_index;

#define SELF BIT(self)
#define IS_UNCLAIMED CONTAINS(unused | moved, self)
#define IS_SUPERSEDED(set) ((witnesses[self] & (set)) != 0)
#define FENCED (ALL_PEERS & ~(unused | moved | claimed))
#define IS_LATE_PEER_NEW (witnesses[LATE_PEER] == 0 && (witnesses[CANDIDATE] == 0 || MUTATION == NO_CANDIDATE))
#define HAS_ALL_ANSWERS \
    ((FENCED == 0 || MUTATION == FENCED_ANSWER_COUNTS) && moved != 0 \
     && (unused == 0 || IS_LATE_PEER_NEW))
#define MAY_CLAIM_WITHOUT_QUORUM \
    ((CONTAINS(moved, self) || MUTATION == UNUSED_STORE_CLAIMS_WITH_MOVED) \
     && (!CONTAINS(restored_sources, self) || MUTATION == SOURCE_COUNTS_AS_DESTINATION))

byte served;                        /* the stores that have a result with all answers, and may act on it later */

/* A result has the merged registries of its answers. */
inline merge_registries(set) {
    for (entry_index : 0 .. CANDIDATE) {
        witnesses[entry_index] = witnesses[entry_index] | ((witnesses[entry_index] & (set)) != 0 -> SELF : 0)
    }
    entry_index = 0
}

inline claim_store(set) {
    claimed = claimed | (IS_SUPERSEDED(set) -> 0 : SELF);
    unused = unused & ~SELF;
    moved = moved & ~SELF;
    served = served & ~SELF;
    merge_registries(set)
}

inline replace_store(state) {
    claimed = claimed & ~SELF;
    registered = registered & ~SELF;
    served = served & ~SELF;
    voted = voted & ~SELF | CONTAINS(state, VOTE) << self;
    for (entry_index : 0 .. CANDIDATE) {
        witnesses[entry_index] = witnesses[entry_index] & ~SELF | CONTAINS(state, entry_index) << self
    }
    entry_index = 0
}

inline prepare_move() {
    prepared = prepared | SELF;
    prepared_states[self] = CONTAINS(voted, self) << VOTE;
    for (entry_index : 0 .. CANDIDATE) {
        prepared_states[self] = prepared_states[self] | CONTAINS(witnesses[entry_index], self) << entry_index
    }
    replace_store(prepared_states[self]);
    moved = moved | SELF
}

inline restore_store(restored) {
    restored = restored | SELF;
    replace_store(prepared_states[self]);
    prepared_states[self] = 0;
    moved = moved | SELF
}

#define IS_UNDETECTABLE (IS_QUORUM(restored_copies | restored_sources) && restored_copies != 0 && WITNESS != 2)

inline send_vote(value) {
    voted = voted | SELF;
    voters[value] = voters[value] | SELF;
    agreement = !IS_QUORUM(voters[0]) || !IS_QUORUM(voters[1]) || IS_UNDETECTABLE;
    assert(agreement)
}

#define CAN_RESTORE (CONTAINS(prepared, self) && !CONTAINS(restored_sources | restored_copies, self))

proctype PeerProcess(byte self) {
end:
    do
    :: d_step {
        (IS_UNCLAIMED && HAS_ALL_ANSWERS && MAY_CLAIM_WITHOUT_QUORUM && !IS_SUPERSEDED(ALL_PEERS)) ->
        served = served | SELF;
        merge_registries(ALL_PEERS);
        witness_is_unreached = WITNESS != 1 || unused == 0;
        assert(witness_is_unreached)
       }
    :: d_step { CONTAINS(served, self) -> claim_store(0) }
    :: d_step { CONTAINS(registered & ~voted, self) -> send_vote(0) }
    :: d_step { CONTAINS(registered & ~voted, self) -> send_vote(1) }
    :: d_step { self != LATE_PEER && !CONTAINS(prepared, self) -> prepare_move() }
    :: d_step { CAN_RESTORE -> restore_store(restored_sources) }
    :: d_step { CAN_RESTORE -> restore_store(restored_copies) }
    :: d_step { self == LATE_PEER && !is_erased -> is_erased = true; replace_store(0); unused = SELF }
    :: d_step { self == LATE_PEER && !is_erased -> is_erased = true; replace_store(0); unused = 0 }
    od
}

proctype QuorumProcess(byte self; byte set) {
end:
    do
    :: d_step {
        (set & ~claimed) == 0 && IS_UNCLAIMED ->
        witnesses[CANDIDATE] = witnesses[CANDIDATE] | (self == LATE_PEER -> set : 0);
        claim_store(set)
       }
    :: d_step {
        (set & ~claimed) == 0 && CONTAINS(claimed & ~registered, self) ->
        witnesses[self] = witnesses[self] | set | SELF;
        registered = registered | SELF
       }
    od
}

init {
    byte peer, set;
    atomic {
        for (peer : 0 .. PEER_COUNT - 1) {
            run PeerProcess(peer);
            for (set : 1 .. ALL_PEERS) {
                if
                :: IS_QUORUM(set) -> run QuorumProcess(peer, set)
                :: else
                fi
            }
        }
    }
}
