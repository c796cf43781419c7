/* When the key of an update closes (promise P3). See README.md.
 *
 * Owners are independent, so there is one. A key is its base round, and a set of keys is a bit mask.
 * A commit is one step, since commit.pml checks how it is reached.
 */

#ifndef ROUND_COUNT
#define ROUND_COUNT 7
#endif
#ifndef MAX_WINDOW
#define MAX_WINDOW 1 /* max_staleness may take any value up to this in each round. */
#endif
#ifndef HAS_POWER_LOSSES
#define HAS_POWER_LOSSES 0 /* Any number of them. */
#endif
#ifndef HAS_WIPES
#define HAS_WIPES 0 /* Any number of wipes and restores. */
#endif
#ifndef HAS_DELETIONS
#define HAS_DELETIONS 0 /* Any number of deletions of all update files, from a store that keeps its incarnation. */
#endif
#ifndef MAX_DAMAGES
#define MAX_DAMAGES 0
#endif
#ifndef LEGACY_ROUND_COUNT
#define LEGACY_ROUND_COUNT 0 /* The first rounds follow the rule of store version 4. */
#endif
#ifndef HAS_REMOVAL
#define HAS_REMOVAL 0
#endif
#ifndef WITNESS
#define WITNESS 0
#endif

#define NO_MUTATION 0
#define WINDOW_CLOSES_KEYS 1
#define NO_LIMIT_FOR_PENDING_KEYS 2
#define NO_LIMIT_FOR_NEW_KEY 3
#define HIGH_WATER_MARK 4
#define STATE_OMITS_KEYS 5
#define DROPPED_KEY_REOPENS 6
#define UPGRADE_REOPENS_KEYS 7
#define REMOVAL_DROPS_LIST 8
#define NO_LIMIT_AFTER_WIPE 9
#ifndef MUTATION
#define MUTATION NO_MUTATION
#endif

#define MAX_PENDING_COUNT 2 /* 8 in the product. */
#define MAX_LATER_COUNT 1   /* 15 in the product. */
#if MUTATION == HIGH_WATER_MARK
#define LIST_LENGTH 1
#else
#define LIST_LENGTH (MAX_LATER_COUNT + 1) /* The product adds a reserve for stores of earlier versions. */
#endif

#define BIT(key) (1 << (key))
#define BELOW(key) (BIT(key) - 1)
#define has(set, key) (((set) >> (key)) & 1)
#define size(set) \
  (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4) + has(set, 5) + has(set, 6) + has(set, 7))
#define lowest_bit(set) ((set) & -(set))

typedef Ledger {
  byte round;
  byte window_start;
  byte closed_round_count;
  byte settled /* The bitmaps of the window, and the list below it. */
};

#define get_list(l) (l.settled & BELOW(l.window_start))
#define is_list_closing(l) (size(get_list(l)) == LIST_LENGTH && MUTATION != DROPPED_KEY_REOPENS)
#define get_closed(l) \
  (l.settled | BELOW(l.closed_round_count) | (is_list_closing(l) -> lowest_bit(get_list(l)) - 1 : 0))
#define count_above(set, key) size((set) & ~BELOW((key) + 1))

/* The properties. A failed assertion prints its name. */
bool SETTLED_ONCE = true, ACKNOWLEDGED_NEVER_EXPIRES = true, NO_WITNESS = true;

Ledger fleet;
Ledger known;  /* In the owner's memory. It may lag by any number of rounds. */
Ledger stored; /* On the owner's disk: any that it has adopted. */
byte pending;  /* The keys of the owner's update files. */
byte unreadable;
byte sent;     /* The keys with a second copy. Its holder may offer it at any later time, or never. */
bool is_removed;
byte listed;   /* The keys in the state file. */
byte incarnation_round_count; /* The earlier stores had only lower base rounds. */
byte damage_count;

/* Only for the properties. */
byte ever_settled;
byte promised; /* Acknowledged, with an own copy that has not been destroyed. */

inline copy_ledger(target, source) {
  target.round = source.round;
  target.window_start = source.window_start;
  target.closed_round_count = source.closed_round_count;
  target.settled = source.settled
}

inline choose(variable, first, last) {
  variable = first;
  do
  :: variable < last -> variable++
  :: break
  od
}

inline save_state() {
  listed = listed & ~get_closed(known);
  if
  :: HAS_POWER_LOSSES -> copy_ledger(stored, known)
  :: else
  fi
}

inline submit_update() {
  choose(key, known.window_start, known.round);
  possible_keys = known.settled | pending | listed | BIT(key) | BELOW(incarnation_round_count);
  is_allowed = !has(get_closed(known) | pending, key) && size(pending & ~unreadable) < MAX_PENDING_COUNT &&
               (count_above(possible_keys, key) <= MAX_LATER_COUNT || MUTATION == NO_LIMIT_FOR_NEW_KEY ||
                /* Every member has answered, and has listed the later keys that it holds or knows as settled. */
                (key < incarnation_round_count && count_above(sent | listed, key) <= MAX_LATER_COUNT));
  for (index : 0 .. ROUND_COUNT - 1) {
    if
    :: index < key && has(pending & ~unreadable, index) && count_above(possible_keys, index) > MAX_LATER_COUNT &&
       MUTATION != NO_LIMIT_FOR_PENDING_KEYS -> is_allowed = false
    :: else
    fi
  }
  if
  :: is_allowed ->
     listed = listed | (MUTATION == STATE_OMITS_KEYS -> 0 : BIT(key));
     save_state();
     pending = pending | BIT(key);
     sent = sent | BIT(key);
     promised = promised | (fleet.round >= LEGACY_ROUND_COUNT && key >= fleet.closed_round_count -> BIT(key) : 0)
  :: else
  fi
}

/* A record includes or rejects any of the open keys that have been sent. That covers a key that is settled as lost. */
inline commit_round() {
  was_closed = get_closed(fleet);
  for (key : 0 .. fleet.round) {
    if
    :: has(sent & ~was_closed, key) ->
       SETTLED_ONCE = !has(ever_settled, key);
       assert(SETTLED_ONCE);
       NO_WITNESS = !(WITNESS == 1 && key + 4 < fleet.window_start && count_above(known.settled | pending, key) > 0);
       assert(NO_WITNESS);
       ever_settled = ever_settled | BIT(key);
       fleet.settled = fleet.settled | BIT(key)
    :: true
    fi
  }
  fleet.round++;
  choose(index, 0, MAX_WINDOW);
  fleet.window_start = (fleet.round > fleet.window_start + index -> fleet.round - index : fleet.window_start);
  if
  :: fleet.round <= LEGACY_ROUND_COUNT || MUTATION == WINDOW_CLOSES_KEYS ->
     fleet.closed_round_count = fleet.window_start;
     fleet.settled = fleet.settled & ~BELOW(fleet.window_start)
  :: else ->
     fleet.closed_round_count = (MUTATION == UPGRADE_REOPENS_KEYS -> 0 : fleet.closed_round_count)
  fi;
  do
  :: size(get_list(fleet)) > (is_removed && MUTATION == REMOVAL_DROPS_LIST -> 0 : LIST_LENGTH) ->
     fleet.settled = fleet.settled & ~lowest_bit(fleet.settled)
  :: else -> break
  od;
  NO_WITNESS = !(WITNESS == 2 && (sent & get_closed(fleet) & ~ever_settled) != 0);
  assert(NO_WITNESS);
  ACKNOWLEDGED_NEVER_EXPIRES = (promised & get_closed(fleet) & ~ever_settled) == 0;
  assert(ACKNOWLEDGED_NEVER_EXPIRES)
}

/* The files of closed keys are deleted at once, and the ledger is stored later. */
inline adopt_ledger() {
  copy_ledger(known, fleet);
  pending = pending & ~get_closed(known);
  unreadable = unreadable & pending;
  listed = (HAS_POWER_LOSSES -> listed : listed & ~get_closed(known))
}

/* The new store takes no update before it has saved its incarnation, with the ledger of a quorum read.
 * A restored one is covered too: its old update files only add refusals. */
inline replace_store() {
  pending = 0;
  promised = 0;
  listed = 0;
  adopt_ledger();
  incarnation_round_count = (MUTATION == NO_LIMIT_AFTER_WIPE -> 0 : known.round + 1);
  save_state()
}

active proctype run_fleet() {
  byte key, index, was_closed, possible_keys;
  bool is_allowed;
end:
  do
  :: atomic {
       if
       :: !is_removed && known.round < ROUND_COUNT -> submit_update()
       :: fleet.round < ROUND_COUNT -> commit_round()
       :: known.round < fleet.round -> adopt_ledger()
       :: HAS_POWER_LOSSES -> save_state()
       :: HAS_POWER_LOSSES -> copy_ledger(known, stored)
       :: HAS_WIPES -> replace_store()
       :: HAS_DELETIONS ->
          pending = 0;
          promised = 0;
          adopt_ledger()
       :: damage_count < MAX_DAMAGES && pending != 0 ->
          damage_count++;
          choose(key, 0, ROUND_COUNT - 1);
          unreadable = unreadable | (pending & BIT(key));
          promised = promised & ~unreadable
       :: HAS_REMOVAL && !is_removed -> is_removed = true
       fi;
       key = 0;
       index = 0;
       was_closed = 0;
       possible_keys = 0;
       is_allowed = false
     }
  od
}
