/* The transitions of Paxos for one round. Included by commit.pml. */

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
    (!SELF.is_fenced && !SELF.is_reading_quorum && BALLOT_EXISTS(NEXT_ROUND, ballot) \
     && CONTAINS(VOTERS(NEXT_ROUND), self) && ballot >= SELF.promised_ballot)

#define CAN_PROMISE(ballot) \
    (CAN_ACCEPT(ballot) && BALLOT(NEXT_ROUND, ballot).proposal == NONE \
     && (!SELF.is_vote_model_unreadable || MUTATION == PROMISE_WITH_UNREADABLE_MODEL) \
     && !IS_QUORUM(BALLOT(NEXT_ROUND, ballot).promises, VOTERS(NEXT_ROUND)))

inline send_promise(ballot) {
    readable_reported_model = !IS_CHECKED(READABLE_REPORTED_MODEL) || !SELF.is_vote_model_unreadable;
    assert(readable_reported_model);
    CHECK_WITNESS(NO_PROMISE_AFTER_READ_ERROR, SELF.has_reread_vote_model && SELF.vote_ballot != NONE);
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
    SELF.is_vote_model_unreadable = false; /* A vote needs a verified model. */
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
    SELF.is_vote_model_unreadable = false;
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
