/* Rule S11: what peers do after a rollback that left no trace has forked the history. See README.md.
 *
 * A commit is one step, since commit.pml checks how it is reached. Records form a tree, whose root is record 0.
 */

#ifndef PEER_COUNT
#define PEER_COUNT 3
#endif
#ifndef RECORD_COUNT
#define RECORD_COUNT 7
#endif
#ifndef MAX_ROLLBACKS
#define MAX_ROLLBACKS 1
#endif

#define NO_MUTATION 0
#define NO_ANCESTRY_PROOF 1 /* Only the parent of the very next record is checked. */
#define REPORT_IGNORES_RECOVERY 2
#define MINORITY_FREEZE 3
#ifndef MUTATION
#define MUTATION NO_MUTATION
#endif

#define QUORUM_SIZE (PEER_COUNT / 2 + 1)
#define BIT(index) (1 << (index))
#define descends(record, ancestor) ((ancestors[record] & BIT(ancestor)) != 0)
#define conflict(first, second) (!descends(first, second) && !descends(second, first))
#define is_recovered(record) (recovery != 0 && descends(record, recovery))
#define has(set, peer) (((set) & BIT(peer)) != 0)
#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))

/* The properties. A failed assertion prints its name. */
bool NO_SILENT_JOIN = true, NO_FALSE_REPORT = true, RECOVERY_ENDS_OLD_BRANCHES = true;

byte record_count = 1;
byte round[RECORD_COUNT];
byte ancestors[RECORD_COUNT] = 1; /* A set of records, with the record itself. */
byte recovery;                    /* The record that the admin signed, or 0. */
byte rollback_count;

byte head[PEER_COUNT];
byte frozen; /* A set of peers. */

inline append_record(parent) {
  round[record_count] = round[parent] + 1;
  ancestors[record_count] = ancestors[parent] | BIT(record_count);
  record_count++
}

inline adopt(peer, record) {
  NO_SILENT_JOIN = descends(record, head[peer]) || (is_recovered(record) && !is_recovered(head[peer]));
  assert(NO_SILENT_JOIN);
  if
  :: is_recovered(record) && !is_recovered(head[peer]) ->
     frozen = frozen & ~BIT(peer)
  :: else
  fi;
  head[peer] = record
}

/* Some of the peers that hold the record of `peer` vote. If they are a quorum, they commit the next one. */
inline commit(peer) {
  for (voter : 0 .. PEER_COUNT - 1) {
    if
    :: head[voter] == head[peer] && !has(frozen, voter) -> voters = voters | BIT(voter)
    :: skip
    fi
  }
  if
  :: size(voters) >= QUORUM_SIZE ->
     RECOVERY_ENDS_OLD_BRANCHES = recovery == 0 || is_recovered(head[peer]);
     assert(RECOVERY_ENDS_OLD_BRANCHES);
     append_record(head[peer]);
     for (voter : 0 .. PEER_COUNT - 1) {
       if
       :: has(voters, voter) -> head[voter] = record_count - 1
       :: else
       fi
     }
  :: else
  fi;
  voter = 0;
  voters = 0
}

/* `peer` learns the latest record of `other`. */
inline meet(peer, other) {
  if
  :: descends(head[other], head[peer]) ->
     if
     :: !has(frozen, peer) || is_recovered(head[other]) -> adopt(peer, head[other])
     :: else
     fi
  :: conflict(head[peer], head[other]) ->
     if
     :: MUTATION == NO_ANCESTRY_PROOF && round[head[other]] > round[head[peer]] + 1 -> adopt(peer, head[other])
     :: is_recovered(head[other]) && !is_recovered(head[peer]) -> adopt(peer, head[other])
     :: is_recovered(head[peer]) == is_recovered(head[other]) || MUTATION == REPORT_IGNORES_RECOVERY ->
        NO_FALSE_REPORT = rollback_count > 0;
        assert(NO_FALSE_REPORT) /* Both keep their records, and report the fork. */
     :: else
     fi
  :: else
  fi
}

active proctype fleet() {
  byte peer, other, voter, voters;
end:
  do
  :: atomic {
       select (peer : 0 .. PEER_COUNT - 1);
       select (other : 0 .. RECORD_COUNT - 1); /* A peer or a record. */
       if
       :: record_count < RECORD_COUNT && other == 0 -> commit(peer)
       :: other < PEER_COUNT -> meet(peer, other)
       :: recovery == 0 && frozen == 0 && rollback_count < MAX_ROLLBACKS && descends(head[peer], other) ->
          /* The peer forgets its later records and its votes. */
          rollback_count++;
          head[peer] = other
       :: recovery == 0 -> frozen = frozen | BIT(peer)
       :: recovery == 0 && record_count < RECORD_COUNT && has(frozen, peer) &&
          (size(frozen) >= QUORUM_SIZE || MUTATION == MINORITY_FREEZE) ->
          /* The admin continues the branch of this peer, whatever the others hold. Nobody is removed. */
          append_record(head[peer]);
          recovery = record_count - 1;
          adopt(peer, recovery)
       :: skip
       fi;
       peer = 0;
       other = 0
     }
  od
}
