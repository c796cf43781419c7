/* Bounds and switches of commit.pml. Override one with `spin -DNAME=VALUE`. */

/* A set of peers is a bit mask: bit i is peer i. At most 5 peers, 3 rounds and 3 ballots. */
#ifndef OLD_ROSTER
#define OLD_ROSTER 7
#endif
#ifndef ROUND_COUNT
#define ROUND_COUNT 2
#endif

/* The product uses 3. With 2, three peers have quorums that overlap in one peer, as five do with 3. */
#ifndef MIN_QUORUM
#define MIN_QUORUM 2
#endif

/* CONTENDED_ROUND has BALLOT_COUNT ballots and the other rounds have one. 0 contends every round. */
#ifndef BALLOT_COUNT
#define BALLOT_COUNT 2
#endif
#ifndef CONTENDED_ROUND
#define CONTENDED_ROUND 0
#endif

/* Value CHANGE_VALUE of round CHANGE_ROUND installs NEW_ROSTER. CHANGE_ROUND 0 means no change. */
#ifndef CHANGE_ROUND
#define CHANGE_ROUND 0
#endif
#ifndef CHANGE_VALUE
#define CHANGE_VALUE 1
#endif
#ifndef NEW_ROSTER
#define NEW_ROSTER OLD_ROSTER
#endif

/* Fault budgets of one execution, shared by FAULTY_PEERS. */
#ifndef FAULTY_PEERS
#define FAULTY_PEERS 31
#endif
#ifndef MAX_WIPES
#define MAX_WIPES 1
#endif
#ifndef MAX_REBOOTS
#define MAX_REBOOTS 1
#endif
#ifndef MAX_READ_ERRORS
#define MAX_READ_ERRORS 0
#endif

/* MUTATION breaks one rule, to show that the properties can fail. */
#define NO_MUTATION 0
#define SHORT_FENCE 1
#define REBOOT_ERASES_FENCE 2
#define FENCED_PEER_ANSWERS 3
#define NO_SECOND_QUORUM_READ 4
#define VOTE_BEFORE_MODEL 5
#define VOTE_BEFORE_FSYNC 6
#define PROMISE_BEFORE_FSYNC 7
#define NO_BALLOT_NONCE 8
#define UNFENCE_WITHOUT_MODEL 9
#define REBOOT_DROPS_STAGED_MODEL 10
#define UNDETECTED_WIPE 11
#define FENCE_IGNORES_LEDGER 12
#define OWN_ANSWER_COUNTS 13
#define PROMISE_WITH_UNREADABLE_MODEL 14
#define READ_ERROR_DROPS_VOTE 15
#ifndef MUTATION
#define MUTATION NO_MUTATION
#endif

/* PROPERTY selects the assertions. A NO_* property is expected to fail: its trail is a witness. */
#define ALL_SAFETY 0
#define AGREEMENT 1
#define HOLDER_IN_EVERY_QUORUM 2
#define MONOTONIC_REPORTS 3
#define NO_COMMIT_BY_NEW_ROSTER 4
#define NO_VOTE_AFTER_FENCE 5
#define NO_UNFENCE_AFTER_SECOND_QUORUM_READ 6
#define NO_COMMIT_OF_REPORTED_VALUE 7
#define READABLE_REPORTED_MODEL 8
#define NO_PROMISE_AFTER_READ_ERROR 9
#ifndef PROPERTY
#define PROPERTY ALL_SAFETY
#endif
