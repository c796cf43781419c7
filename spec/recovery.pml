/* Faults, and the transitions by which a peer recovers from them. Included by commit.pml. */

/* ---- Quorum reads and fences (S6 to S8) ---- */

inline reset_quorum_read(is_running) {
    SELF.is_reading_quorum = is_running;
    SELF.quorum_read_answers = 0;
    SELF.quorum_read_round = 0;
    SELF.quorum_read_roster = 0
}

#define CAN_RECEIVE_ANSWER(peer) \
    (SELF.is_reading_quorum && SELF.is_fenced && CONTAINS((OLD_ROSTER | NEW_ROSTER) & ~SELF.quorum_read_answers, peer) \
     && (!peers[peer].is_fenced || MUTATION == (peer == self -> OWN_ANSWER_COUNTS : FENCED_PEER_ANSWERS)))

inline receive_answer(peer) {
    SELF.quorum_read_answers = SELF.quorum_read_answers | BIT(peer);
    SELF.quorum_read_roster = MAX(SELF.quorum_read_roster, ROSTER_VERSION(peers[peer].tip));
    SELF.quorum_read_round = MAX(SELF.quorum_read_round, peers[peer].tip + (peers[peer].vote_ballot != NONE))
}

/* The answers count against the roster of any ledger at least as new as their highest committed round. */
#define CAN_FINISH_QUORUM_READ(version) \
    (SELF.is_reading_quorum && SELF.quorum_read_roster <= version && version <= ROSTER_VERSION(latest_round) \
     && IS_QUORUM(SELF.quorum_read_answers, ROSTER(version)))

/*
 * H is at least the round of that ledger, of which this is the lowest possible. A quorum of a new roster
 * may be unaware of the record that installed it, because the old roster alone decided that record.
 */
#define LEDGER_ROUND(version) (version && MUTATION != FENCE_IGNORES_LEDGER -> CHANGE_ROUND : 0)

/* An intact peer uses H only for the timeout of S8, so its quorum read may finish at any moment. */
#define CAN_FINISH_INTACT_QUORUM_READ (SELF.is_reading_quorum && !SELF.is_fenced)

/* The quorum read after a reboot leaves a stored H unchanged, unless it counted against a newer roster. */
inline finish_quorum_read(version) {
    if
    :: !SELF.has_fence_round || version > SELF.fence_roster ->
        SELF.has_read_quorum_twice = (PROPERTY == NO_UNFENCE_AFTER_SECOND_QUORUM_READ && SELF.has_fence_round);
        SELF.has_fence_round = true;
        SELF.fence_round = MAX(SELF.fence_round, SELF.quorum_read_round);
        SELF.fence_round = MAX(SELF.fence_round, LEDGER_ROUND(version));
        SELF.fence_roster = version
    :: else
    fi;
    reset_quorum_read(false)
}

#define HAS_VALID_FENCE_ROUND(peer) \
    (peers[peer].has_fence_round \
     && (ROSTER_VERSION(peers[peer].tip) <= peers[peer].fence_roster || MUTATION == NO_SECOND_QUORUM_READ))
#define NEEDS_SECOND_QUORUM_READ (SELF.is_fenced && !SELF.is_reading_quorum && !HAS_VALID_FENCE_ROUND(self))
#define CAN_UNFENCE (HAS_VALID_FENCE_ROUND(self) && SELF.tip >= SELF.fence_round + (MUTATION != SHORT_FENCE))

inline set_fence(is_set) {
    SELF.is_fenced = is_set;
    SELF.has_fence_round = false;
    SELF.fence_round = 0;
    SELF.fence_roster = 0
}

inline unfence_peer() {
    CHECK_WITNESS(NO_UNFENCE_AFTER_SECOND_QUORUM_READ, SELF.has_read_quorum_twice);
    SELF.has_tip_model = SELF.has_tip_model || SELF.tip == latest_round && MUTATION != UNFENCE_WITHOUT_MODEL;
    SELF.lost_tip = (SELF.tip >= SELF.lost_tip -> 0 : SELF.lost_tip);
    set_fence(false);
    reset_quorum_read(SELF.is_reading_quorum)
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
    reset_quorum_read(true)
}

/* The state file is intact, so the peer keeps its promise and its vote, and answers quorum reads. */
inline reboot_with_read_error() {
    read_error_count++;
    if
    :: MUTATION == READ_ERROR_DROPS_VOTE -> clear_vote()
    :: else -> SELF.is_vote_model_unreadable = SELF.vote_ballot != NONE
    fi;
    reset_quorum_read(true)
}

inline end_read_error() {
    SELF.is_vote_model_unreadable = false;
    SELF.has_reread_vote_model = (PROPERTY == NO_PROMISE_AFTER_READ_ERROR)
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
    reset_quorum_read(true)
}
