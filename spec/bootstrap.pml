/*
 * Rule S10: founding a fleet, and directories that may be re-imaged.
 *
 * One round is enough, and its Paxos instance is reduced to what a forgotten vote breaks: a store votes for one
 * of two values, once. A fenced store never votes in that round. README.md lists the rules and the abstractions.
 */
#ifndef PEER_COUNT
#define PEER_COUNT 3
#endif
/* Fault budgets of one execution, shared by the bit mask FAULTY_PEERS. */
#ifndef FAULTY_PEERS
#define FAULTY_PEERS 3
#endif
#ifndef MAX_REIMAGES
#define MAX_REIMAGES 2
#endif
#ifndef MAX_REBOOTS
#define MAX_REBOOTS 0
#endif
#ifndef MAX_STARTS
#define MAX_STARTS 0
#endif
/* A re-image leaves an empty data directory instead of an unused one. */
#ifndef IS_WIPED
#define IS_WIPED 0
#endif
/* The bootstrap window can end. */
#ifndef HAS_CLOCK
#define HAS_CLOCK 0
#endif

/* The survivors of a recovery, as a bit mask. The other peers are new. 0 is a fleet from init. */
#ifndef SURVIVORS
#define SURVIVORS 0
#endif

/* The peers that a record lists as started, as a bit mask. They have no faults. 0 is a fleet from init. */
#ifndef LISTED_PEERS
#define LISTED_PEERS 0
#endif

#define NO_MUTATION 0
#define UNUSED_QUORUM_FOUNDS 1
#define OWN_ANSWER_COUNTS 2
#define VOTE_BEFORE_REGISTRATION 3
#define ALL_ANSWERS_SUFFICE 4
#define REPLAYABLE_ORDER 5
#define START_IGNORES_STARTED 6
#define START_IGNORES_RECORD 7
#define EARLY_REGISTRATION 8
#define NEW_PROCESS_COUNTS 9
#define NO_WINDOW 10
#define NO_CONFIRMATION 11
#define NEW_PEERS_FOUND 12
#define EMPTY_QUORUM_FOUNDS 13
#ifndef MUTATION
#define MUTATION NO_MUTATION
#endif

/* A NO_* property is expected to fail: its trail is a witness. */
#define ALL_SAFETY 0
#define AGREEMENT 1
#define FOUNDERS_ARE_DURABLE 2
#define NO_COMMIT_WITH_ABSENT_PEER 3
#define NO_COMMIT_AFTER_WINDOW 4
#define ONE_VOTE_PER_PEER 5
#define NO_REGISTRATION_BY_NEW_PEERS 6
#define NO_CLAIM_OF_EMPTY_STORE 7
#ifndef PROPERTY
#define PROPERTY ALL_SAFETY
#endif
#define IS_CHECKED(property) (PROPERTY == ALL_SAFETY || PROPERTY == property)

#define ALL_PEERS ((1 << PEER_COUNT) - 1)
#define BIT(peer) (1 << (peer))
#define CONTAINS(set, peer) (((set) >> (peer)) & 1)
#define COUNT(set) (CONTAINS(set, 0) + CONTAINS(set, 1) + CONTAINS(set, 2) + CONTAINS(set, 3) + CONTAINS(set, 4))
#define IS_QUORUM(set) (2 * COUNT(set) > PEER_COUNT)
#define SELECT_PEERS(test) ((test(0) | test(1) << 1 | test(2) << 2 | test(3) << 3 | test(4) << 4) & ALL_PEERS)

#define UNUSED 0
#define EMPTY 1
#define CLAIMED 2
#define FENCED 3

typedef Peer {
    /* Durable state. */
    unsigned kind : 2;
    unsigned vote : 2;
    unsigned started : 5;           /* the registry's bitmap */

    /* Volatile state. */
    bit is_registered;
    bit has_order;
    bit has_written;                /* this process has saved the registry of the running generation */
    unsigned intact_answers : 5;
    unsigned other_answers : 5;
    unsigned new_processes : 5;     /* began after this quorum read, and have not answered it */
    bit has_started_answer
};

Peer peers[5];
bit is_expired;                     /* the clocks have left the bootstrap window */
bit has_seen_commit;                /* the admin directory's record */

/* The generation that writes a registry. */
byte origin_peer, members, askers, writers;
byte confirming_writers;            /* the writers that have answered the following generation */

byte voters[3];                     /* by value: every vote that was ever sent */
byte ordered_peers, start_count, reimage_count, reboot_count;

hidden byte agreement, one_vote_per_peer, founders_are_durable, witness_is_unreached, peer_index;

#define SELF peers[self]
#define IS_CLAIMED(peer) (peers[peer].kind == CLAIMED)
#define KNOWS_STARTED(peer) (peers[peer].started != 0)
#define IS_UNUSED(peer) (peers[peer].kind == UNUSED)
#define IS_EMPTY(peer) (peers[peer].kind == EMPTY)
#define CLAIMED_PEERS SELECT_PEERS(IS_CLAIMED)
#define INFORMED_PEERS SELECT_PEERS(KNOWS_STARTED)
#define CHECK_WITNESS(property, is_reached) \
    witness_is_unreached = !(PROPERTY == property && (is_reached)); assert(witness_is_unreached)

inline reset_quorum_read(peer) {
    peers[peer].intact_answers = 0;
    peers[peer].other_answers = 0;
    peers[peer].new_processes = 0;
    peers[peer].has_started_answer = false
}

/* ---- The quorum read of an unused store ---- */

#define IS_FOUNDING_ANSWER(peer) \
    (IS_UNUSED(peer) && !LISTED_PEERS && (!SURVIVORS || MUTATION == NEW_PEERS_FOUND) \
     && (!is_expired || MUTATION == NO_WINDOW))
#define CAN_RECEIVE_ANSWER(peer) \
    (IS_UNUSED(self) && peer < PEER_COUNT && (IS_CLAIMED(peer) || IS_FOUNDING_ANSWER(peer)) \
     && !CONTAINS(SELF.intact_answers | SELF.other_answers, peer))

inline receive_answer(peer) {
    if
    :: CONTAINS(peers[peer].started, self) -> SELF.kind = FENCED; reset_quorum_read(self)
    :: else ->
        if
        :: IS_CLAIMED(peer) || MUTATION == OWN_ANSWER_COUNTS && peer == self ->
            SELF.intact_answers = SELF.intact_answers | BIT(peer)
        :: else -> SELF.other_answers = SELF.other_answers | BIT(peer)
        fi;
        SELF.has_started_answer = SELF.has_started_answer || KNOWS_STARTED(peer)
    fi
}

#define ANSWERS_OF(peer) (peers[peer].intact_answers | peers[peer].other_answers)
#define ANSWERS ANSWERS_OF(self)
#define CAN_CLAIM \
    (IS_UNUSED(self) \
     && (IS_QUORUM(SELF.intact_answers) && SELF.has_started_answer \
         || (ANSWERS == ALL_PEERS || MUTATION == UNUSED_QUORUM_FOUNDS && IS_QUORUM(ANSWERS)) \
            && (!SURVIVORS || MUTATION == NEW_PEERS_FOUND) \
            && ((SELF.new_processes & SELF.other_answers) == 0 || MUTATION == NEW_PROCESS_COUNTS) \
            && (!SELF.has_started_answer || MUTATION == ALL_ANSWERS_SUFFICE)) \
     || SELF.kind <= EMPTY && SELF.has_order && SELF.started == 0)

inline claim_store() {
    CHECK_WITNESS(NO_CLAIM_OF_EMPTY_STORE, IS_EMPTY(self));
    SELF.kind = CLAIMED;
    SELF.has_order = SELF.has_order && MUTATION == REPLAYABLE_ORDER;
    reset_quorum_read(self)
}

/* ---- Registration ---- */

/* The first entries need every founder's claim. */
#define CAN_BEGIN_GENERATION(origin) \
    (members == 0 && (set & ~CLAIMED_PEERS) == 0 && (set & ~LISTED_PEERS) != 0 && CONTAINS(set, origin) \
     && ((set & INFORMED_PEERS) != 0 || set == ALL_PEERS || set == ordered_peers || SURVIVORS \
         || MUTATION == EARLY_REGISTRATION || MUTATION == UNUSED_QUORUM_FOUNDS))

inline save_registry(peer) {
    peers[peer].started = peers[peer].started | members
}

inline begin_generation(origin) {
    origin_peer = origin;
    members = set;
    askers = set;
    save_registry(origin)
}

#define CAN_WRITE (CONTAINS(members & ~writers, self) && IS_CLAIMED(self) && confirming_writers == 0)

inline write_registry() {
    save_registry(self);
    writers = writers | BIT(self);
    SELF.has_written = !CONTAINS(LISTED_PEERS, self)
}

/* The following generation begins once a quorum has written. A listed peer need not answer it. */
#define CAN_CONFIRM \
    (IS_QUORUM(writers) && SELF.has_written && !CONTAINS(confirming_writers, self) \
     && MUTATION != NO_CONFIRMATION)
#define COUNTED_WRITERS (MUTATION == NO_CONFIRMATION -> writers : confirming_writers | writers & LISTED_PEERS)

inline clear_generation() {
    origin_peer = 0;
    members = 0;
    askers = 0;
    writers = 0;
    confirming_writers = 0;
    for (peer_index : 0 .. PEER_COUNT - 1) {
        peers[peer_index].has_written = false
    }
    peer_index = 0 /* A d_step must not end with a loop. */
}

inline end_generation() {
    CHECK_WITNESS(NO_REGISTRATION_BY_NEW_PEERS, IS_QUORUM(COUNTED_WRITERS) && (INFORMED_PEERS & SURVIVORS) == 0);
    for (peer_index : 0 .. PEER_COUNT - 1) {
        if
        :: IS_QUORUM(COUNTED_WRITERS) && CONTAINS(askers, peer_index) ->
            peers[peer_index].is_registered = true;
            save_registry(peer_index)
        :: else
        fi
    }
    clear_generation()
}

/* ---- Votes ---- */

#define CAN_VOTE \
    (IS_CLAIMED(self) && SELF.vote == 0 && (SELF.is_registered || MUTATION == VOTE_BEFORE_REGISTRATION) \
     && (!LISTED_PEERS || self == 0))

/* With LISTED_PEERS only peer 0 votes, which keeps 5 peers searchable. A second vote stands for the fork. */
inline send_vote(value) {
    one_vote_per_peer = !LISTED_PEERS || !CONTAINS(voters[1] | voters[2], self);
    assert(one_vote_per_peer);
    SELF.vote = value;
    voters[value] = voters[value] | BIT(self);
    /* Without registration, only a voter itself knows that it has started. */
    SELF.started = SELF.started | (MUTATION == VOTE_BEFORE_REGISTRATION -> BIT(self) : 0);
    CHECK_WITNESS(NO_COMMIT_WITH_ABSENT_PEER, IS_QUORUM(voters[value]) && CLAIMED_PEERS != ALL_PEERS);
    CHECK_WITNESS(NO_COMMIT_AFTER_WINDOW, IS_QUORUM(voters[value]) && is_expired && start_count == 2);
    agreement = !IS_CHECKED(AGREEMENT) || !IS_QUORUM(voters[1]) || !IS_QUORUM(voters[2]);
    assert(agreement)
}

/* ---- The operator, and faults ---- */

/* The peers in set answer the survey. With an unused one among them, it is assumed to reach any informed store. */
#define IS_REFUSED_BY_SURVEY \
    ((set & INFORMED_PEERS) != 0 || INFORMED_PEERS != 0 && (set & SELECT_PEERS(IS_UNUSED)) != 0)
#define CAN_START \
    (start_count < MAX_STARTS && (!IS_REFUSED_BY_SURVEY || MUTATION == START_IGNORES_STARTED) \
     && (!has_seen_commit || MUTATION == START_IGNORES_RECORD) \
     && ((set & SELECT_PEERS(IS_EMPTY)) == 0 || set == ALL_PEERS || MUTATION == EMPTY_QUORUM_FOUNDS))

/* If neither a store nor the admin directory knows of the votes, the operator's command begins a new history. */
#define DISCARD_VOTES(condition) \
    if \
    :: INFORMED_PEERS == 0 && (condition) -> voters[1] = 0; voters[2] = 0 \
    :: else \
    fi

inline sign_orders(set) {
    DISCARD_VOTES(!has_seen_commit);
    start_count++;
    ordered_peers = set;
    for (peer_index : 0 .. PEER_COUNT - 1) {
        peers[peer_index].has_order = peers[peer_index].has_order || CONTAINS(set & ~CLAIMED_PEERS, peer_index)
    }
    peer_index = 0 /* A d_step must not end with a loop. */
}

inline restart_process() {
    SELF.is_registered = false;
    SELF.has_written = false;
    SELF.has_order = SELF.has_order && MUTATION == REPLAYABLE_ORDER;
    askers = askers & ~BIT(self);
    if
    :: origin_peer == self -> clear_generation()
    :: else
    fi;
    for (peer_index : 0 .. PEER_COUNT - 1) {
        if
        :: !LISTED_PEERS && ANSWERS_OF(peer_index) != 0 && !CONTAINS(ANSWERS_OF(peer_index), self) && IS_UNUSED(self) ->
            peers[peer_index].new_processes = peers[peer_index].new_processes | BIT(self)
        :: else
        fi
    }
    reset_quorum_read(self)
}

/* Within the window, the unused directories of a lost history are those of a new fleet. */
inline reimage_peer() {
    reimage_count++;
    SELF.kind = (IS_WIPED -> EMPTY : UNUSED);
    SELF.vote = 0;
    SELF.started = 0;
    restart_process();
    DISCARD_VOTES(!is_expired && !SURVIVORS && !IS_WIPED)
}

#define IS_FAULTY CONTAINS(FAULTY_PEERS, self)

proctype PeerProcess(byte self) {
end:
    do
    :: d_step { CAN_RECEIVE_ANSWER(0) -> receive_answer(0) }
    :: d_step { CAN_RECEIVE_ANSWER(1) -> receive_answer(1) }
    :: d_step { CAN_RECEIVE_ANSWER(2) -> receive_answer(2) }
    :: d_step { CAN_RECEIVE_ANSWER(3) -> receive_answer(3) }
    :: d_step { CAN_RECEIVE_ANSWER(4) -> receive_answer(4) }
    :: d_step { SELF.new_processes != 0 -> reset_quorum_read(self) }
    :: d_step { CAN_CLAIM -> claim_store() }
    :: d_step { CAN_WRITE -> write_registry() }
    :: d_step { CAN_CONFIRM -> confirming_writers = confirming_writers | BIT(self) }
    :: d_step { CAN_VOTE -> send_vote(1) }
    :: d_step { CAN_VOTE && !LISTED_PEERS -> send_vote(2) }
    :: d_step { IS_FAULTY && reboot_count < MAX_REBOOTS -> reboot_count++; restart_process() }
    :: d_step { IS_FAULTY && reimage_count < MAX_REIMAGES && SELF.kind != UNUSED -> reimage_peer() }
    od
}

/* One process for each quorum, which offers it to the origins of generations and to the operator. */
proctype QuorumProcess(byte set) {
end:
    do
    :: d_step { CAN_BEGIN_GENERATION(0) -> begin_generation(0) }
    :: d_step { CAN_BEGIN_GENERATION(1) -> begin_generation(1) }
    :: d_step { CAN_BEGIN_GENERATION(2) -> begin_generation(2) }
    :: d_step { CAN_BEGIN_GENERATION(3) -> begin_generation(3) }
    :: d_step { CAN_BEGIN_GENERATION(4) -> begin_generation(4) }
    :: d_step { CAN_START -> sign_orders(set) }
    od
}

/* Without disk faults, a registry entry implies that all founders have claimed their stores: no fleet is stranded. */
#define FOUNDERS (ordered_peers != 0 && (ordered_peers & ~CLAIMED_PEERS) == 0 -> ordered_peers : ALL_PEERS)
#define HAS_UNCLAIMED_FOUNDER \
    (!SURVIVORS && !LISTED_PEERS && reimage_count == 0 && start_count < 2 && INFORMED_PEERS != 0 && (FOUNDERS & ~CLAIMED_PEERS) != 0)

proctype FleetProcess() {
end:
    do
    :: d_step { members != 0 -> end_generation() }
    :: d_step { HAS_CLOCK && !is_expired -> is_expired = true }
    :: d_step { MAX_STARTS > 1 && (IS_QUORUM(voters[1]) || IS_QUORUM(voters[2])) -> has_seen_commit = true }
    :: d_step {
        (IS_CHECKED(FOUNDERS_ARE_DURABLE) && HAS_UNCLAIMED_FOUNDER) ->
        founders_are_durable = false;
        assert(founders_are_durable)
       }
    od
}

init {
    byte index;
    atomic {
        run FleetProcess();
        for (index : 0 .. PEER_COUNT - 1) {
            peers[index].kind = (CONTAINS(SURVIVORS | LISTED_PEERS, index) -> CLAIMED : UNUSED);
            peers[index].started = (CONTAINS(LISTED_PEERS, index) -> LISTED_PEERS : 0);
            peers[index].is_registered = CONTAINS(LISTED_PEERS, index);
            run PeerProcess(index)
        }
        for (index : 1 .. ALL_PEERS) {
            if
            :: IS_QUORUM(index) -> run QuorumProcess(index)
            :: else
            fi
        }
    }
}
