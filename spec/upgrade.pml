/* The switch to a new release (upgrade/switch.py). See README.md.
 *
 * Order number r names release r, and each release has its own wire and store version. Every box is started
 * with the command line of release 0. Without HAS_DECISION every order is signed. Any one peer may learn of a commit, or none.
 */

#ifndef LAST_RELEASE
#define LAST_RELEASE 1
#endif
#ifndef HAS_LATE_INSTALLATION
#define HAS_LATE_INSTALLATION 0 /* Peer 0 installs each release at any time. */
#endif
#ifndef HAS_DAMAGE
#define HAS_DAMAGE 0 /* Peer 0 may lose its store, or only the file of its proof. */
#endif
#ifndef HAS_DELETION
#define HAS_DELETION 0 /* Peer 0 may lose an installed release. */
#endif
#ifndef HAS_RECOVERY
#define HAS_RECOVERY 0 /* The last peer may survive alone, and lock the others out. */
#endif
#ifndef HAS_THIEF
#define HAS_THIEF 0 /* A removed box claims that any order has committed. Peer 0 does not know of its removal. */
#endif
#ifndef HAS_DECISION
#define HAS_DECISION 0 /* An order is signed only once its decision has committed. Earlier commands sign it first. */
#endif
#ifndef WITNESS
#define WITNESS 0
#endif

#define NO_MUTATION 0
#define ORDER_IS_PROOF 1
#define START_RUNS_NEWEST_RELEASE 2
#define VERSION_CHECK_FIRST 3
#define SWITCH_BEFORE_FSYNC 4
#define SWITCH_WITHOUT_CHECK 5
#define NO_SEARCH_FOR_NEWER_STORE 6
#define LOWER_PROOF_REPLACES 7
#define RECOVERY_UNDOES_UPGRADE 8
#define LOCK_OUT_SPANS_RECOVERIES 9
#define SENDER_IS_WITNESS 10
#define SEARCH_IGNORES_MARKERS 11
#define NEWER_STORE_EXITS 12
#define ORDER_BEFORE_DECISION 13
#define DECISION_MAKES_NO_WITNESS 14
#ifndef MUTATION
#define MUTATION NO_MUTATION
#endif

#define PEER_COUNT 3
#define SURVIVOR 2
#define THIEF 3
#define OFF 255

byte running[PEER_COUNT];
byte store[PEER_COUNT];  /* The store's version. */
byte ledger[PEER_COUNT]; /* The highest order in the durable ledger. */
byte proof[PEER_COUNT], witness[PEER_COUNT], saved_proof[PEER_COUNT], saved_witness[PEER_COUNT];
byte committed = 1;      /* Bit r: some ledger has had order r, or its decision. */
byte decision[PEER_COUNT]; /* The highest decision in the ledger. */
byte installed = 255 - 254 * HAS_LATE_INSTALLATION; /* On peer 0. */
byte markers;            /* Bit r: peer 0 has the marker file of release r. */
bool is_recovered, is_damaged;
hidden byte i, j, k, pass, absent;

#define has(set, r) (((set) >> (r)) & 1)
#define is_running(p) (running[p] != OFF)
#define has_open_store(p) (is_running(p) && store[p] <= running[p])
#define is_signed(r) (!HAS_DECISION || has(committed, r) || MUTATION == ORDER_BEFORE_DECISION)
#define is_staged(p, r) (p != 0 || has(installed, r))
#define has_marker(p, r) (p == 0 -> has(markers, r) : (r == store[p]))
#define is_in_new_epoch(p) (is_recovered && p == SURVIVOR) /* Every order is of the first epoch. */
#define is_locked_out(p, w) ((w == THIEF && p != 0) || (is_in_new_epoch(p) && w != SURVIVOR))

/* spin names the failed property by its variable. */
hidden byte NO_EARLY_START, RELEASE_IS_STAGED, STORE_OPENS, QUORUM_CONVERGES, NO_WITNESS;
#define check(property, condition) property = (condition); assert(property)

inline start_release(p, r) {
    check(NO_EARLY_START, has(committed, r) || (HAS_THIEF && !HAS_DECISION && p == 0));
    check(RELEASE_IS_STAGED, is_staged(p, r));
    check(STORE_OPENS, store[p] <= r);
    running[p] = r; store[p] = r; proof[p] = saved_proof[p]; witness[p] = saved_witness[p]
}

inline write_marker(p, r) {
    markers = (p == 0 && r -> markers | 1 << r : markers)
}

inline start(p) {
    if
    :: MUTATION == START_RUNS_NEWEST_RELEASE -> j = LAST_RELEASE
    :: else -> j = (is_staged(p, saved_proof[p]) -> saved_proof[p] : 0); write_marker(p, j)
    fi;
    for (k : 1 .. LAST_RELEASE) {
        j = (j < store[p] && store[p] <= k && is_staged(p, k) && MUTATION != NO_SEARCH_FOR_NEWER_STORE &&
            (has_marker(p, k) || MUTATION == SEARCH_IGNORES_MARKERS) -> k : j)
    }
    if
    :: store[p] > j && !is_staged(p, store[p]) -> /* The peer only exchanges greetings. */
        if
        :: MUTATION != NEWER_STORE_EXITS -> running[p] = j; proof[p] = saved_proof[p]; witness[p] = saved_witness[p]
        :: else
        fi
    :: else -> start_release(p, j)
    fi
}

/* No rule tells peers 0 and 1 apart as witnesses. */
inline sign_proof(p) {
    if
    :: has_open_store(p) && ledger[p] && ledger[p] >= proof[p] ->
        proof[p] = ledger[p]; witness[p] = (p == SURVIVOR -> p : 0)
    :: else
    fi
}

inline save_proof(p) {
    if
    :: MUTATION != SWITCH_BEFORE_FSYNC -> saved_proof[p] = proof[p]; saved_witness[p] = witness[p]
    :: else
    fi
}

inline switch_release(p) {
    save_proof(p);
    if
    :: proof[p] > running[p] && proof[p] >= store[p] && (is_staged(p, proof[p]) || MUTATION == SWITCH_WITHOUT_CHECK) ->
        j = proof[p]; write_marker(p, j); start_release(p, j)
    :: else
    fi
}

inline receive_proof(p, r, w) {
    if
    :: r > proof[p] && r == decision[p] && MUTATION != DECISION_MAKES_NO_WITNESS ->
        proof[p] = r; witness[p] = (p == SURVIVOR -> p : 0)
    :: (r != decision[p] || MUTATION == DECISION_MAKES_NO_WITNESS) && (r > proof[p] || (r && MUTATION == LOWER_PROOF_REPLACES)) &&
        !(is_locked_out(p, w) && (!is_in_new_epoch(p) || MUTATION == LOCK_OUT_SPANS_RECOVERIES)) &&
        !(is_in_new_epoch(p) && MUTATION == RECOVERY_UNDOES_UPGRADE) ->
        proof[p] = r; witness[p] = w
    :: else
    fi
}

inline greet(p, sender) {
    if
    :: MUTATION == VERSION_CHECK_FIRST && running[p] != running[sender]
    :: else ->
        j = (MUTATION == SENDER_IS_WITNESS -> sender : witness[sender]);
        receive_proof(p, proof[sender], j)
    fi
}

/* All peers but `absent` run, have the fleet's release and connect. They must reach one release without a commit.
 * A quorum has voted for a decision, so a peer that knows of the removal learns of it.
 */
inline check_convergence() {
    installed = (absent != 1 && saved_proof[1] == LAST_RELEASE -> installed | 1 << LAST_RELEASE : 255);
    decision[1] = (HAS_DECISION && has(committed, LAST_RELEASE) -> LAST_RELEASE : decision[1]);
    for (i : 0 .. PEER_COUNT - 1) {
        if
        :: i != absent && !is_running(i) -> start(i)
        :: else
        fi
    }
    for (pass : 0 .. 3) {
        for (i : 0 .. PEER_COUNT - 1) {
            if
            :: i != absent && is_running(i) ->
                sign_proof(i);
                if
                :: (i + 1 + pass % 2) % PEER_COUNT != absent -> greet(i, (i + 1 + pass % 2) % PEER_COUNT)
                :: else
                fi;
                switch_release(i)
            :: else
            fi
        }
    }
    check(QUORUM_CONVERGES,
        (absent == 0 || absent == 1 || running[0] == running[1]) &&
        (absent == 0 || absent == 2 || running[0] == running[2]) &&
        (absent == 1 || absent == 2 || running[1] == running[2]))
}

active proctype fleet() {
    byte p, other, r;
    do
    :: atomic {
        select (p : 0 .. (HAS_DELETION -> 1 : 2)); select (other : 0 .. 2); select (r : 1 .. LAST_RELEASE);
        if
        :: !is_running(p) -> d_step { start(p) }
        :: is_running(p) -> running[p] = OFF; proof[p] = 0; witness[p] = 0 /* A power cut. */
        :: is_running(p) && MUTATION == ORDER_IS_PROOF && r > proof[p] -> proof[p] = r
        :: HAS_DECISION && has_open_store(p) && r > decision[p] && !is_in_new_epoch(p) ->
            decision[p] = r; committed = committed | 1 << r
        :: has_open_store(p) && r > ledger[p] && is_signed(r) && !is_in_new_epoch(p) ->
            ledger[p] = r; committed = committed | 1 << r
        :: is_running(p) -> d_step { sign_proof(p) }
        :: is_running(p) && is_running(other) -> d_step { greet(p, other) }
        :: is_running(p) -> d_step { save_proof(p) }
        :: is_running(p) -> d_step { switch_release(p) }
        :: HAS_LATE_INSTALLATION -> installed = installed | 1 << r
        :: HAS_DELETION && !is_running(0) -> installed = installed & ~(1 << r)
        :: HAS_DAMAGE && !is_running(0) -> saved_proof[0] = 0; saved_witness[0] = 0; is_damaged = true
        :: HAS_DAMAGE && !is_running(0) ->
            saved_proof[0] = 0; saved_witness[0] = 0; store[0] = 0; ledger[0] = 0; markers = 0; is_damaged = false
        :: HAS_RECOVERY && !is_recovered -> is_recovered = true
        :: HAS_RECOVERY && !is_recovered && r > ledger[SURVIVOR] && is_signed(r) -> /* A kept proposal. */
            is_recovered = true; ledger[SURVIVOR] = r; committed = committed | 1 << r
        :: HAS_THIEF && is_running(p) && is_signed(r) -> d_step { receive_proof(p, r, THIEF) }
        fi;
        check(NO_WITNESS, !(WITNESS == 1 && running[1] == 1 && !ledger[1] && !ledger[2] && running[0] == OFF));
        check(NO_WITNESS, !(WITNESS == 2 && is_recovered && running[SURVIVOR] == 1 && !ledger[SURVIVOR]));
        p = 0; other = 0; r = 0
    }
    :: !HAS_THIEF || HAS_DECISION -> atomic {
        select (p : 0 .. 3); /* 3 is nobody. A peer that has lost its proof is no part of the quorum. */
        d_step { absent = (is_damaged -> 0 : (HAS_THIEF -> 3 : p)); check_convergence() };
        break
    }
    od
}
