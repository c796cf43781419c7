/*
 * The commit protocol: one Paxos instance per round, with roster change, quorum reads and fences.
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
    bit is_vote_model_unreadable; /* EIO, which may end. It sets no fence. */
    bit is_fenced;
    bit has_fence_round;
    unsigned fence_round : 2; /* H */
    bit fence_roster;         /* version of the roster that the quorum read for H counted against */

    /* Volatile state of the running quorum read. */
    bit is_reading_quorum;
    unsigned quorum_read_answers : 5;
    unsigned quorum_read_round : 2;
    bit quorum_read_roster;          /* roster version at the highest committed round among the answers */

    /* History that only the properties read. */
    unsigned lost_tip : 2;
    bit has_lost_vote;
    bit has_reread_vote_model;
    bit has_read_quorum_twice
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
byte wipe_count, reboot_count, read_error_count;

/* The verifier prints the expression of a failed assertion, so each property has a named variable. */
hidden byte agreement, holder_in_every_quorum, monotonic_reports, readable_reported_model, witness_is_unreached;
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

#include "paxos.pml"
#include "recovery.pml"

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
    :: d_step { CAN_FINISH_QUORUM_READ(0) -> finish_quorum_read(0) }
    :: d_step { CAN_FINISH_QUORUM_READ(1) -> finish_quorum_read(1) }
    :: d_step { CAN_FINISH_INTACT_QUORUM_READ -> reset_quorum_read(false) }
    :: d_step { NEEDS_SECOND_QUORUM_READ -> reset_quorum_read(true) }
    :: d_step { CAN_UNFENCE -> unfence_peer() }
    :: d_step { reboot_count < MAX_REBOOTS && CONTAINS(FAULTY_PEERS, self) -> reboot_peer() }
    :: d_step { read_error_count < MAX_READ_ERRORS && CONTAINS(FAULTY_PEERS, self) -> reboot_with_read_error() }
    :: d_step { SELF.is_vote_model_unreadable -> end_read_error() }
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

/* The initial state is a new fleet whose first quorum reads have finished. */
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
