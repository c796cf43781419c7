/* A recovery suspends the lost majority across wire versions (upgrade/switch.py). See README.md.
 *
 * Peer 2 may recover alone, while peers 0 and 1 continue. Either branch may commit any upgrade that its
 * staging check accepts. upgrade.pml has the power cuts and the witnesses.
 */

#define NO_MUTATION 0
#define PROOF_DOES_NOT_SUSPEND 1
#define RECOVERY_HAS_NO_ORDER 2
#define NO_STAGING_CHECK 3
#ifndef MUTATION
#define MUTATION NO_MUTATION
#endif

#define PEER_COUNT 3
#define SURVIVOR 2
#define LAST_RELEASE 2

byte running[PEER_COUNT], installed[PEER_COUNT]; /* Bit r of installed: release r is staged. */
byte proof[PEER_COUNT], proof_generation[PEER_COUNT];
bool is_recovered, is_suspended[PEER_COUNT];
hidden byte i, pass, release, generation;

#define is_staged(p, r) ((installed[p] >> (r)) & 1)
#define get_generation(p) (is_recovered && p == SURVIVOR)
#define passes_staging_check(p, r) \
    (get_generation(p) -> is_staged(p, r) : (is_staged(0, r) + is_staged(1, r) + is_staged(2, r) >= 2))

/* spin names the failed property by its variable. */
hidden byte LOST_MAJORITY_STOPS, NO_FALSE_SUSPENSION;
#define check(property, condition) property = (condition); assert(property)

inline switch_release(p) {
    running[p] = (proof[p] > running[p] && is_staged(p, proof[p]) -> proof[p] : running[p])
}

inline greet(p, sender) {
    if
    :: proof[sender] > running[sender] && get_generation(sender) > proof_generation[sender] &&
        MUTATION != RECOVERY_HAS_NO_ORDER -> release = 0; generation = get_generation(sender)
    :: else -> release = proof[sender]; generation = proof_generation[sender]
    fi;
    if
    :: generation > get_generation(p) && MUTATION != PROOF_DOES_NOT_SUSPEND -> is_suspended[p] = true
    :: else -> /* Peers of one release exchange the recovery itself. */
        is_suspended[p] = is_suspended[p] ||
            (running[p] == running[sender] && get_generation(sender) > get_generation(p))
    fi;
    if
    :: release > proof[p] -> proof[p] = release; proof_generation[p] = generation
    :: else
    fi
}

/* Every peer connects to the survivor, and nobody installs a release. */
inline check_suspension() {
    for (pass : 0 .. 2) {
        for (i : 0 .. SURVIVOR - 1) {
            greet(i, SURVIVOR); greet(SURVIVOR, i); switch_release(i); switch_release(SURVIVOR)
        }
    }
    check(LOST_MAJORITY_STOPS, is_suspended[0] || is_suspended[1])
}

active proctype fleet() {
    byte p, other, r;
    do
    :: atomic {
        select (p : 0 .. 2); select (other : 0 .. 2); select (r : 1 .. LAST_RELEASE);
        if
        :: installed[p] = installed[p] | 1 << r
        :: r > proof[p] && !is_suspended[p] && (passes_staging_check(p, r) || MUTATION == NO_STAGING_CHECK) ->
            proof[p] = r; proof_generation[p] = get_generation(p)
        :: d_step { greet(p, other) }
        :: d_step { switch_release(p) }
        :: is_recovered = true
        fi;
        check(NO_FALSE_SUSPENSION, !is_suspended[SURVIVOR] && (is_recovered || !is_suspended[p]));
        p = 0; other = 0; r = 0
    }
    :: is_recovered -> atomic { d_step { check_suspension() }; break }
    od
}
