/*
 * The commit protocol: one Paxos instance per round, with roster change, polls and fences.
 *
 * Each transition is one d_step. A message is a fact that stays readable once it is sent, and no peer
 * is obliged to act on it, which covers loss, delay, duplication, reordering, pauses and partitions.
 * A ballot is its rank in the order of (number, peer, nonce). The value that ballot b proposes when
 * no vote is reported is b. README.md lists the rules and justifies the abstractions.
 */
#include "parameters.pml"

#define MAX_PEERS 5
#define NONE 0
#define BIT(peer) (1 << (peer))
#define CONTAINS(set, peer) (((set) >> (peer)) & 1)
#define COUNT(set) (CONTAINS(set, 0) + CONTAINS(set, 1) + CONTAINS(set, 2) + CONTAINS(set, 3) + CONTAINS(set, 4))
#define SELECT_PEERS(test) (test(0) | test(1) << 1 | test(2) << 2 | test(3) << 3 | test(4) << 4)
#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define IS_CHECKED(property) (PROPERTY == ALL_SAFETY || PROPERTY == property)

typedef Peer {
    /* Durable state. The acceptor fields belong to round tip + 1. */
    unsigned tip : 2;
    unsigned promised_ballot : 2;
    unsigned vote_ballot : 2;
    unsigned vote_value : 3;
    bit has_tip_model;
    bit has_vote_model;
    bit has_staged_model;     /* S1: the candidate model of the roster change */
    bit is_fenced;
    bit has_fence_round;
    unsigned fence_round : 2; /* H */
    bit fence_roster;         /* version of the roster that the poll for H counted against */

    /* Volatile state of the running poll. */
    bit is_polling;
    unsigned poll_answers : 5;
    unsigned poll_round : 2;
    bit poll_roster;          /* roster version at the highest committed round among the answers */

    /* History that only the properties read. */
    unsigned lost_tip : 2;
    bit has_lost_vote;
    bit has_polled_twice
};

typedef Ballot {
    unsigned promises : 5;
    unsigned reported_ballot : 2;
    unsigned reported_value : 3;
    unsigned proposal : 3;
    unsigned votes : 5;
    bit is_reused
};

Peer peers[MAX_PEERS];
Ballot ballots[ROUND_COUNT * BALLOT_COUNT];
byte chosen[ROUND_COUNT + 1]; /* first value with a quorum of votes, by round */
byte latest_round;            /* highest round with a chosen value */
byte staging_reports;         /* peers that reported has_staged_model to the proposer */
byte wipe_count, reboot_count;

/* The verifier prints the expression of a failed assertion, so each property has a named variable. */
hidden byte agreement, holder_in_every_quorum, monotonic_reports, witness_is_unreached;
hidden byte peer_index;

#define SELF peers[self]
#define NEXT_ROUND (SELF.tip + 1)
#define BALLOT(round, ballot) ballots[((round) - 1) * BALLOT_COUNT + (ballot) - 1]
#define BALLOT_EXISTS(round, ballot) \
    ((round) <= ROUND_COUNT && (ballot) <= BALLOT_COUNT \
     && ((ballot) == 1 || CONTENDED_ROUND == 0 || (round) == CONTENDED_ROUND))

/* S1. ROSTER_VERSION(r) is the version that record r names: the roster that decides round r + 1. */
#define IS_CHANGE(round, value) ((round) == CHANGE_ROUND && (value) == CHANGE_VALUE)
#define ROSTER_VERSION(round) ((round) >= CHANGE_ROUND && chosen[CHANGE_ROUND] == CHANGE_VALUE)
#define ROSTER(version) ((version) -> NEW_ROSTER : OLD_ROSTER)
#define VOTERS(round) ROSTER(ROSTER_VERSION((round) - 1))
#define IS_QUORUM(set, roster) \
    (2 * COUNT((set) & (roster)) > COUNT(roster) && COUNT((set) & (roster)) >= MIN_QUORUM)

#define CHECK_WITNESS(property, is_reached) \
    witness_is_unreached = !(PROPERTY == property && (is_reached)); assert(witness_is_unreached)

/* ---- Proposer (S1, S2) ---- */

/* The lowest ballot needs no promises here: they can report no vote and exclude no other ballot. */
#define CAN_PROPOSE(round, ballot) \
    (BALLOT_EXISTS(round, ballot) && latest_round >= round - 1 && BALLOT(round, ballot).proposal == NONE \
     && (ballot == 1 || IS_QUORUM(BALLOT(round, ballot).promises, VOTERS(round))) \
     && (BALLOT(round, ballot).reported_value != NONE || !IS_CHANGE(round, ballot) \
         || IS_QUORUM(staging_reports, NEW_ROSTER)))

inline propose_value(round, ballot) {
    if
    :: BALLOT(round, ballot).reported_value != NONE ->
        BALLOT(round, ballot).proposal = BALLOT(round, ballot).reported_value
    :: else ->
        BALLOT(round, ballot).proposal = ballot + BALLOT_COUNT * BALLOT(round, ballot).is_reused
    fi;
    staging_reports = (IS_CHANGE(round, ballot) -> 0 : staging_reports);
    BALLOT(round, ballot).promises = 0;
    BALLOT(round, ballot).reported_ballot = NONE;
    BALLOT(round, ballot).reported_value = NONE
}

/* With a nonce, a restarted proposer owns another ballot. Without, it runs phase 1 of the same one again. */
#define CAN_REUSE(round, ballot) \
    (MUTATION == NO_BALLOT_NONCE && ballot > 1 && BALLOT_EXISTS(round, ballot) \
     && BALLOT(round, ballot).proposal != NONE && !BALLOT(round, ballot).is_reused)

inline reuse_ballot(round, ballot) {
    BALLOT(round, ballot).is_reused = true;
    BALLOT(round, ballot).proposal = NONE;
    BALLOT(round, ballot).votes = 0
}

#define CAN_STAGE \
    (CHANGE_ROUND == NEXT_ROUND && CONTAINS(NEW_ROSTER & ~staging_reports, self) \
     && BALLOT(CHANGE_ROUND, CHANGE_VALUE).proposal == NONE && !IS_QUORUM(staging_reports, NEW_ROSTER))

inline stage_model() {
    SELF.has_staged_model = true;
    staging_reports = staging_reports | BIT(self)
}

/* ---- Acceptor and learner (S2 to S4) ---- */

#define CAN_ACCEPT(ballot) \
    (!SELF.is_fenced && !SELF.is_polling && BALLOT_EXISTS(NEXT_ROUND, ballot) \
     && CONTAINS(VOTERS(NEXT_ROUND), self) && ballot >= SELF.promised_ballot)

#define CAN_PROMISE(ballot) \
    (CAN_ACCEPT(ballot) && BALLOT(NEXT_ROUND, ballot).proposal == NONE \
     && !IS_QUORUM(BALLOT(NEXT_ROUND, ballot).promises, VOTERS(NEXT_ROUND)))

inline send_promise(ballot) {
    SELF.promised_ballot = ballot;
    BALLOT(NEXT_ROUND, ballot).promises = BALLOT(NEXT_ROUND, ballot).promises | BIT(self);
    if
    :: SELF.vote_ballot > BALLOT(NEXT_ROUND, ballot).reported_ballot ->
        BALLOT(NEXT_ROUND, ballot).reported_ballot = SELF.vote_ballot;
        BALLOT(NEXT_ROUND, ballot).reported_value = SELF.vote_value
    :: else
    fi
}

#define CAN_VOTE(ballot) \
    (CAN_ACCEPT(ballot) && BALLOT(NEXT_ROUND, ballot).proposal != NONE \
     && (SELF.vote_ballot != ballot || SELF.vote_value != BALLOT(NEXT_ROUND, ballot).proposal))

inline send_vote(ballot) {
    SELF.promised_ballot = ballot;
    SELF.vote_ballot = ballot;
    SELF.vote_value = BALLOT(NEXT_ROUND, ballot).proposal;
    SELF.has_vote_model = (MUTATION != VOTE_BEFORE_MODEL);
    CHECK_WITNESS(NO_VOTE_AFTER_FENCE, SELF.has_lost_vote);
    if
    :: SELF.vote_value != chosen[NEXT_ROUND] -> count_vote(NEXT_ROUND, ballot)
    :: else /* Further votes for the chosen value decide nothing, so they are not stored. */
    fi
}

/* No property reads the holders of an older round. Clearing them merges equivalent states. */
inline advance_latest_round() {
    latest_round++;
    for (peer_index : 0 .. MAX_PEERS - 1) {
        peers[peer_index].has_tip_model = false
    }
}

inline count_vote(round, ballot) {
    BALLOT(round, ballot).votes = BALLOT(round, ballot).votes | BIT(self);
    if
    :: IS_QUORUM(BALLOT(round, ballot).votes, VOTERS(round)) ->
        agreement = !IS_CHECKED(AGREEMENT) || chosen[round] == NONE;
        assert(agreement);
        CHECK_WITNESS(NO_COMMIT_BY_NEW_ROSTER,
                      ROSTER_VERSION(round - 1) && (BALLOT(round, ballot).votes & ~OLD_ROSTER) != 0);
        CHECK_WITNESS(NO_COMMIT_OF_REPORTED_VALUE, SELF.vote_value != ballot);
        chosen[round] = SELF.vote_value;
        if
        :: round > latest_round -> advance_latest_round()
        :: else
        fi;
        BALLOT(round, ballot).votes = 0
    :: else
    fi
}

inline clear_vote() {
    SELF.vote_ballot = NONE;
    SELF.vote_value = NONE;
    SELF.has_vote_model = false
}

#define HOLDS_CANDIDATE(peer, round) \
    (peers[peer].tip + 1 == round \
     && (peers[peer].has_vote_model && peers[peer].vote_value == chosen[round] \
         || peers[peer].has_staged_model && IS_CHANGE(round, chosen[round])))

/* A peer may skip rounds, and may adopt a record without fetching its model. */
#define CAN_ADOPT(round) (SELF.tip < round && round <= latest_round)

inline adopt_record(round) {
    SELF.has_tip_model = round == latest_round && HOLDS_CANDIDATE(self, round);
    SELF.has_staged_model = false;
    SELF.tip = round;
    SELF.promised_ballot = NONE;
    clear_vote()
}

/* ---- Polls and fences (S6 to S8) ---- */

inline reset_poll(is_running) {
    SELF.is_polling = is_running;
    SELF.poll_answers = 0;
    SELF.poll_round = 0;
    SELF.poll_roster = 0
}

#define CAN_RECEIVE_ANSWER(peer) \
    (SELF.is_polling && SELF.is_fenced && CONTAINS((OLD_ROSTER | NEW_ROSTER) & ~SELF.poll_answers, peer) \
     && (!peers[peer].is_fenced || MUTATION == (peer == self -> OWN_ANSWER_COUNTS : FENCED_PEER_ANSWERS)))

inline receive_answer(peer) {
    SELF.poll_answers = SELF.poll_answers | BIT(peer);
    SELF.poll_roster = MAX(SELF.poll_roster, ROSTER_VERSION(peers[peer].tip));
    SELF.poll_round = MAX(SELF.poll_round, peers[peer].tip + (peers[peer].vote_ballot != NONE))
}

/* The answers count against the roster of any ledger at least as new as their highest committed round. */
#define CAN_FINISH_POLL(version) \
    (SELF.is_polling && SELF.poll_roster <= version && version <= ROSTER_VERSION(latest_round) \
     && IS_QUORUM(SELF.poll_answers, ROSTER(version)))

/*
 * H is at least the round of that ledger, of which this is the lowest possible. A quorum of a new roster
 * may be unaware of the record that installed it, because the old roster alone decided that record.
 */
#define LEDGER_ROUND(version) (version && MUTATION != FENCE_IGNORES_LEDGER -> CHANGE_ROUND : 0)

/* An intact peer uses H only for the timeout of S8, so its poll may finish at any moment. */
#define CAN_FINISH_INTACT_POLL (SELF.is_polling && !SELF.is_fenced)

/* The poll after a reboot leaves a stored H unchanged, unless it counted against a newer roster. */
inline finish_poll(version) {
    if
    :: !SELF.has_fence_round || version > SELF.fence_roster ->
        SELF.has_polled_twice = (PROPERTY == NO_UNFENCE_AFTER_SECOND_POLL && SELF.has_fence_round);
        SELF.has_fence_round = true;
        SELF.fence_round = MAX(SELF.fence_round, SELF.poll_round);
        SELF.fence_round = MAX(SELF.fence_round, LEDGER_ROUND(version));
        SELF.fence_roster = version
    :: else
    fi;
    reset_poll(false)
}

#define HAS_VALID_FENCE_ROUND(peer) \
    (peers[peer].has_fence_round \
     && (ROSTER_VERSION(peers[peer].tip) <= peers[peer].fence_roster || MUTATION == NO_SECOND_POLL))
#define NEEDS_SECOND_POLL (SELF.is_fenced && !SELF.is_polling && !HAS_VALID_FENCE_ROUND(self))
#define CAN_UNFENCE (HAS_VALID_FENCE_ROUND(self) && SELF.tip >= SELF.fence_round + (MUTATION != SHORT_FENCE))

inline set_fence(is_set) {
    SELF.is_fenced = is_set;
    SELF.has_fence_round = false;
    SELF.fence_round = 0;
    SELF.fence_roster = 0
}

inline unfence_peer() {
    CHECK_WITNESS(NO_UNFENCE_AFTER_SECOND_POLL, SELF.has_polled_twice);
    SELF.has_tip_model = SELF.has_tip_model || SELF.tip == latest_round && MUTATION != UNFENCE_WITHOUT_MODEL;
    SELF.lost_tip = (SELF.tip >= SELF.lost_tip -> 0 : SELF.lost_tip);
    set_fence(false);
    reset_poll(SELF.is_polling)
}

/* ---- Faults ---- */

inline reboot_peer() {
    reboot_count++;
    if
    :: MUTATION == REBOOT_ERASES_FENCE -> set_fence(false)
    :: MUTATION == VOTE_BEFORE_FSYNC -> clear_vote()
    :: MUTATION == PROMISE_BEFORE_FSYNC -> SELF.promised_ballot = SELF.vote_ballot
    :: MUTATION == REBOOT_DROPS_STAGED_MODEL -> SELF.has_staged_model = false
    :: else
    fi;
    reset_poll(true)
}

/* A damaged or visibly restored store is a wipe followed by the adoption of an old record. */
inline wipe_peer() {
    wipe_count++;
    SELF.lost_tip = MAX(SELF.lost_tip, SELF.tip);
    SELF.has_lost_vote = (PROPERTY == NO_VOTE_AFTER_FENCE && SELF.vote_ballot != NONE);
    SELF.tip = 0;
    SELF.promised_ballot = NONE;
    SELF.has_tip_model = false;
    SELF.has_staged_model = false;
    clear_vote();
    set_fence(MUTATION != UNDETECTED_WIPE);
    reset_poll(true)
}

/* ---- Processes ---- */

proctype PeerProcess(byte self) {
end:
    do
    :: d_step { CAN_STAGE -> stage_model() }
    :: d_step { CAN_PROMISE(2) -> send_promise(2) }
    :: d_step { CAN_PROMISE(3) -> send_promise(3) }
    :: d_step { CAN_VOTE(1) -> send_vote(1) }
    :: d_step { CAN_VOTE(2) -> send_vote(2) }
    :: d_step { CAN_VOTE(3) -> send_vote(3) }
    :: d_step { CAN_ADOPT(1) -> adopt_record(1) }
    :: d_step { CAN_ADOPT(2) -> adopt_record(2) }
    :: d_step { CAN_ADOPT(3) -> adopt_record(3) }
    :: d_step { CAN_RECEIVE_ANSWER(0) -> receive_answer(0) }
    :: d_step { CAN_RECEIVE_ANSWER(1) -> receive_answer(1) }
    :: d_step { CAN_RECEIVE_ANSWER(2) -> receive_answer(2) }
    :: d_step { CAN_RECEIVE_ANSWER(3) -> receive_answer(3) }
    :: d_step { CAN_RECEIVE_ANSWER(4) -> receive_answer(4) }
    :: d_step { CAN_FINISH_POLL(0) -> finish_poll(0) }
    :: d_step { CAN_FINISH_POLL(1) -> finish_poll(1) }
    :: d_step { CAN_FINISH_INTACT_POLL -> reset_poll(false) }
    :: d_step { NEEDS_SECOND_POLL -> reset_poll(true) }
    :: d_step { CAN_UNFENCE -> unfence_peer() }
    :: d_step { reboot_count < MAX_REBOOTS && CONTAINS(FAULTY_PEERS, self) -> reboot_peer() }
    :: d_step { wipe_count < MAX_WIPES && CONTAINS(FAULTY_PEERS, self) -> wipe_peer() }
    od
}

proctype ProposerProcess(byte round) {
end:
    do
    :: d_step { CAN_PROPOSE(round, 1) -> propose_value(round, 1) }
    :: d_step { CAN_PROPOSE(round, 2) -> propose_value(round, 2) }
    :: d_step { CAN_PROPOSE(round, 3) -> propose_value(round, 3) }
    :: d_step { CAN_REUSE(round, 2) -> reuse_ballot(round, 2) }
    od
}

#define IS_INTACT_NON_HOLDER(peer) \
    (!peers[peer].is_fenced && !HOLDS_CANDIDATE(peer, latest_round) \
     && !(peers[peer].tip == latest_round && peers[peer].has_tip_model))
#define REPORTS_LOWER_ROUND(peer) \
    (peers[peer].tip < peers[peer].lost_tip \
     && (!peers[peer].is_fenced || HAS_VALID_FENCE_ROUND(peer) && peers[peer].tip >= peers[peer].fence_round))
#define HAS_QUORUM_WITHOUT_HOLDER(round) IS_QUORUM(SELECT_PEERS(IS_INTACT_NON_HOLDER), VOTERS(round))

proctype InvariantMonitor() {
end:
    do
    :: d_step {
        (IS_CHECKED(HOLDER_IN_EVERY_QUORUM) && latest_round > 0
         && (HAS_QUORUM_WITHOUT_HOLDER(latest_round) || HAS_QUORUM_WITHOUT_HOLDER(latest_round + 1))) ->
        holder_in_every_quorum = false;
        assert(holder_in_every_quorum)
       }
    :: d_step {
        (IS_CHECKED(MONOTONIC_REPORTS) && SELECT_PEERS(REPORTS_LOWER_ROUND) != 0) ->
        monotonic_reports = false;
        assert(monotonic_reports)
       }
    od
}

/* The initial state is a new fleet whose first polls have finished. */
init {
    byte index;
    atomic {
        run InvariantMonitor();
        for (index : 1 .. ROUND_COUNT) {
            run ProposerProcess(index)
        }
        for (index : 0 .. MAX_PEERS - 1) {
            if
            :: CONTAINS(OLD_ROSTER | NEW_ROSTER, index) -> run PeerProcess(index)
            :: else
            fi
        }
    }
}
