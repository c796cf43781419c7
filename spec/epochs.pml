/* Rule S11: the total order of recoveries. See README.md.
 *
 * Records form a tree, whose root is record 0. A ballot is one step, since commit.pml checks its parts.
 * An epoch is its rank in the final order, so a command takes any unused rank above its survey.
 */

#ifndef FOUNDER_COUNT
#define FOUNDER_COUNT 3
#endif
#ifndef HAS_NEW_PEER
#define HAS_NEW_PEER 0
#endif
#ifndef MAX_COMMANDS
#define MAX_COMMANDS 2
#endif
#ifndef MAX_PROPOSALS
#define MAX_PROPOSALS 2
#endif
#ifndef MAX_WIPES
#define MAX_WIPES 1
#endif
#ifndef MAX_DAMAGES
#define MAX_DAMAGES 0
#endif
#ifndef HAS_LOST_REPORT
#define HAS_LOST_REPORT 0
#endif
#ifndef WITNESS
#define WITNESS 0
#endif

#define NO_MUTATION 0
#define ADOPT_ANY_HIGHER_EPOCH 1
#define GOSSIP_ENDS_FENCE 2
#define GOSSIP_FREEZE_ORDERS 3
#define ORDER_BY_CLOCK 4
#define REPLACED_STORE_STAYS_UNFENCED 5
#define PROPOSAL_IS_DROPPED 6
#define FROZEN_PEER_VOTES 7
#define DENIAL_OMITS_EPOCH 8
#define START_FENCES_SURVIVOR 9
#define RECOVERY_EXCUSES_ANY_LOSS 10
#ifndef MUTATION
#define MUTATION NO_MUTATION
#endif

#define PEER_COUNT (FOUNDER_COUNT + HAS_NEW_PEER)
#define NEW_PEER FOUNDER_COUNT
#define RECORD_COUNT (2 + MAX_COMMANDS + MAX_PROPOSALS) /* With the root and the final recovery. */
#define NONE 255

#define BIT(index) (1 << (index))
#define MAX(first, second) ((first) > (second) -> (first) : (second))
#define has(set, index) (((set) & BIT(index)) != 0)
#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define is_quorum(set, record) (2 * size((set) & roster[record]) > size(roster[record]))
#define descends(record, ancestor) has(ancestors[record], ancestor)
#define conflict(first, second) (!descends(first, second) && !descends(second, first))
#define required_epoch(peer) MAX(installed[peer], frozen[peer])
#define is_suspended(peer) (epoch[head[peer]] < required_epoch(peer))
#define may_vote(peer) \
  (!has(fenced, peer) && (!is_suspended(peer) || MUTATION == FROZEN_PEER_VOTES && installed[peer] == 0))
#define exists(peer) (peer < FOUNDER_COUNT || provisioned != NONE)
#define first_record(peer) (peer < FOUNDER_COUNT -> 0 : provisioned)
#define each(peer) for (peer : 0 .. PEER_COUNT - 1)
/* A failed assertion prints the name of its property. */
#define check(property, condition) property = (condition); assert(property)
#define check_witness(number, condition) check(NO_WITNESS, WITNESS != number || !(condition))

bool AGREEMENT = true, NO_FORGOTTEN_VOTE = true, FROZEN_QUORUM_ENDS_EPOCH = true, CHOSEN_ROUND_IS_KEPT = true;
bool NEEDED_LOSS_FENCES = true, NO_KEPT_ROUND_ABANDONED = true, RECOVERY_ENDS_EVERY_STATE = true, NO_WITNESS = true;

/* The records. */
byte record_count = 1;
byte parent[RECORD_COUNT], round[RECORD_COUNT], epoch[RECORD_COUNT];
byte ancestors[RECORD_COUNT] = 1; /* A set of records, with the record itself. */
byte roster[RECORD_COUNT] = BIT(FOUNDER_COUNT) - 1;
byte recovery[MAX_COMMANDS + 2]; /* The signed record of each epoch, or 0. */
byte listed[MAX_COMMANDS + 2];   /* Its frozen_peers. */
byte chosen, partial;            /* The records with the votes of a quorum, and the one with a single vote. */
byte ended;                      /* The epochs of which a quorum has been frozen. */
byte provisioned = NONE;         /* The first record of the new peer. */
byte command_count, proposal_count, wipe_count, damage_count;

/* The stores. */
byte head[PEER_COUNT], vote[PEER_COUNT], installed[PEER_COUNT], frozen[PEER_COUNT];
byte fenced, replaced;
byte fence_round[PEER_COUNT] = NONE; /* H. */
byte fence_epoch[PEER_COUNT];        /* The epoch whose freeze order has found this fence. */
byte lost_record[PEER_COUNT] = NONE; /* The latest that the peer has held, while its files are damaged. */
byte voted[PEER_COUNT];              /* The parents of every vote, which no wipe erases. */

hidden byte member, item, value, highest_epoch, intact, is_possible, source;

inline append_record(parent_record) {
  parent[record_count] = parent_record;
  round[record_count] = round[parent_record] + 1;
  epoch[record_count] = epoch[parent_record];
  roster[record_count] = roster[parent_record];
  ancestors[record_count] = ancestors[parent_record] | BIT(record_count);
  record_count++
}

inline end_fence(peer) {
  fenced = fenced & ~BIT(peer);
  fence_round[peer] = NONE;
  fence_epoch[peer] = 0
}

inline adopt(peer, record) {
  if
  :: conflict(head[peer], record) ->
     check(NO_KEPT_ROUND_ABANDONED, !descends(recovery[required_epoch(peer)], head[peer]));
     check_witness(1, has(replaced, peer) && epoch[head[peer]] > 0);
     /* The rounds are moved aside. */
     fence_epoch[peer] = (has(fenced, peer) -> fence_epoch[peer] : frozen[peer]);
     fenced = fenced | BIT(peer)
  :: else
  fi;
  if
  :: epoch[record] != epoch[head[peer]] ->
     check_witness(4, fence_epoch[peer] == epoch[record] && !has(listed[epoch[record]], peer));
     if
     :: MUTATION == GOSSIP_ENDS_FENCE ||
        (has(fenced, peer) -> fence_epoch[peer] : frozen[peer]) == epoch[record] &&
        (has(listed[epoch[record]], peer) || MUTATION == GOSSIP_FREEZE_ORDERS) ->
        end_fence(peer)
     :: else ->
        fence_round[peer] = NONE;
        fence_epoch[peer] = 0;
        if
        :: has(replaced | listed[epoch[record]], peer) && MUTATION != REPLACED_STORE_STAYS_UNFENCED ->
           fenced = fenced | BIT(peer)
        :: else
        fi
     fi;
     installed[peer] = MAX(installed[peer], epoch[record]);
     frozen[peer] = (frozen[peer] > epoch[record] -> frozen[peer] : 0)
  :: else
  fi;
  head[peer] = record;
  vote[peer] = 0;
  if
  :: fence_round[peer] != NONE && round[record] > fence_round[peer] -> end_fence(peer)
  :: else
  fi
}

inline freeze(peer, order) {
  if
  :: order > required_epoch(peer) ->
     frozen[peer] = order;
     fence_epoch[peer] = (has(fenced, peer) -> order : 0)
  :: else
  fi
}

/* `receiver` gets the signed recovery of `sender`, whether or not either accepts the connection. */
inline receive_epoch(receiver, sender) {
  if
  :: MUTATION == GOSSIP_FREEZE_ORDERS -> freeze(receiver, frozen[sender])
  :: else
  fi;
  installed[receiver] = MAX(installed[receiver], installed[sender])
}

/* `peer` fetches `record`, the head of a peer that serves it. */
inline fetch(peer, record) {
  if
  :: has(roster[record], peer) && !descends(head[peer], record) && descends(record, first_record(peer)) &&
     (descends(record, head[peer]) || epoch[record] > epoch[head[peer]]) &&
     (epoch[record] >= required_epoch(peer) ||
      MUTATION == ADOPT_ANY_HIGHER_EPOCH && epoch[record] > epoch[head[peer]]) ->
     adopt(peer, record)
  :: else
  fi
}

inline cast_vote(peer, record) {
  check(NO_FORGOTTEN_VOTE, vote[peer] || !has(voted[peer], head[peer]));
  voted[peer] = voted[peer] | BIT(head[peer]);
  vote[peer] = record;
  lost_record[peer] = NONE /* Rule S3. commit.pml checks a lost model of a vote, which always fences. */
}

/* A ballot of `peer` with the promises of `set`. With is_partial, only `peer` votes. */
inline run_ballot(peer, set, is_partial, repeats_partial) {
  is_possible = has(set, peer) && is_quorum(set, head[peer]) && (set & ~roster[head[peer]]) == 0;
  value = 0;
  each (member) {
    if
    :: has(set, member) ->
       is_possible = is_possible && head[member] == head[peer] && may_vote(member);
       value = MAX(value, vote[member]) /* A later record has a higher ballot. */
    :: else
    fi
  }
  if
  :: is_possible && value == 0 && repeats_partial && partial && parent[partial] == head[peer] ->
     value = partial /* Its ballot was still running. */
  :: is_possible && value == 0 && !repeats_partial && proposal_count < MAX_PROPOSALS && !(is_partial && partial) ->
     value = record_count;
     proposal_count++;
     partial = (is_partial -> value : partial);
     append_record(head[peer])
  :: else -> is_possible = is_possible && value && !is_partial
  fi;
  if
  :: is_possible && is_partial -> cast_vote(peer, value)
  :: is_possible && !is_partial ->
     check(FROZEN_QUORUM_ENDS_EPOCH, !has(ended, epoch[value]));
     check_witness(2, has(set, NEW_PEER) && parent[recovery[epoch[value]]] == partial && partial);
     check_witness(3, set & replaced && epoch[value] > 1);
     for (item : 1 .. RECORD_COUNT - 1) {
       check(AGREEMENT, item == value || !has(chosen, item) || parent[item] != head[peer])
     }
     chosen = chosen | BIT(value);
     each (member) {
       if
       :: has(set, member) -> cast_vote(member, value)
       :: else
       fi
     }
  :: else
  fi
}

/* The fenced `peer` reads H from `set`, with which it has exchanged the epochs. */
inline read_quorum(peer, set) {
  is_possible = has(fenced, peer) && fence_round[peer] == NONE && !is_suspended(peer) && is_quorum(set, head[peer]);
  value = 0;
  each (member) {
    if
    :: has(set, member) ->
       is_possible = is_possible && may_vote(member) && installed[member] == installed[peer] &&
                     descends(head[peer], head[member]);
       value = MAX(value, round[head[member]] + (vote[member] != 0))
    :: else
    fi
  }
  fence_round[peer] = (is_possible -> MAX(value, round[head[peer]]) : fence_round[peer])
}

/* Sets is_possible, and highest_epoch to the highest epoch of the survey. `set` are the members that answer `via`. */
inline survey(via, set) {
  is_possible = has(set, via) && (set & ~roster[head[via]]) == 0;
  highest_epoch = 0;
  each (member) {
    if
    :: has(set, member) ->
       is_possible = is_possible && exists(member) && has(roster[head[member]], via) &&
                     !(descends(head[member], head[via]) && epoch[head[member]] > epoch[head[via]]);
       highest_epoch = MAX(highest_epoch, required_epoch(member))
    :: else
    fi
  }
}

/* Freezes `set`, and signs the recovery if all have obeyed. */
inline recover(via, set, order, adds_peer) {
  source = via;
  intact = 0;
  each (member) {
    if
    :: has(set, member) ->
       freeze(member, order);
       is_possible = is_possible && frozen[member] == order;
       if
       :: !conflict(head[member], head[via]) ->
          intact = intact | (has(fenced | replaced, member) -> 0 : BIT(member));
          if
          :: round[head[member]] > round[head[source]] || head[member] == head[source] && vote[member] > vote[source] ->
             source = member
          :: else
          fi
       :: else
       fi
    :: else
    fi
  }
  if
  :: is_possible ->
     value = (vote[source] && MUTATION != PROPOSAL_IS_DROPPED -> vote[source] : head[source]);
     for (item : 1 .. RECORD_COUNT - 1) {
       check(CHOSEN_ROUND_IS_KEPT,
             is_quorum(~intact, value) || !has(chosen, item) || epoch[item] != epoch[value] || descends(value, item))
     }
     recovery[order] = record_count;
     listed[order] = set;
     append_record(value);
     epoch[recovery[order]] = order;
     if
     :: is_quorum(set, value) -> ended = ended | BIT(epoch[value])
     :: else -> roster[recovery[order]] = set
     fi;
     if
     :: adds_peer ->
        roster[recovery[order]] = roster[recovery[order]] | BIT(NEW_PEER);
        provisioned = value;
        head[PEER_COUNT - 1] = value;
        installed[PEER_COUNT - 1] = epoch[value]
     :: else
     fi
  :: else
  fi
}

inline install(peer) {
  value = recovery[frozen[peer]];
  if
  :: value && frozen[peer] >= installed[peer] && (parent[value] == head[peer] || parent[value] == vote[peer] && vote[peer]) ->
     adopt(peer, value)
  :: else
  fi
}

inline wipe(peer) {
  wipe_count++;
  head[peer] = first_record(peer);
  installed[peer] = epoch[head[peer]];
  vote[peer] = 0;
  frozen[peer] = 0;
  lost_record[peer] = NONE;
  end_fence(peer);
  fenced = fenced | BIT(peer);
  replaced = replaced | BIT(peer)
}

/* The search for damage at a start. A lost round sets no fence if the ledger ends with a later recovery that lists the peer. */
inline restart(peer) {
  if
  :: lost_record[peer] == NONE || has(fenced, peer)
  :: else ->
     if
     :: MUTATION != START_FENCES_SURVIVOR && head[peer] == recovery[epoch[head[peer]]] &&
        has(listed[epoch[head[peer]]], peer) &&
        (round[lost_record[peer]] < round[head[peer]] || MUTATION == RECOVERY_EXCUSES_ANY_LOSS) ->
        /* The copy precedes the peer's epoch, and the peer has not voted in that epoch. */
        check(NEEDED_LOSS_FENCES, epoch[lost_record[peer]] != epoch[head[peer]] && vote[peer] == 0);
        check_witness(5, command_count && order == 0)
     :: else -> fenced = fenced | BIT(peer)
     fi
  fi
}

/* Every peer is connected, and the admin's clock is behind. One command must make the members of `via` one fleet. */
inline check_final_recovery(via) {
  value = 0;
  each (member) { value = MAX(value, installed[member]) }
  set = 0;
  each (member) {
    installed[member] = value;
    set = set | (exists(member) && has(roster[head[via]], member) && has(roster[head[member]], via) -> BIT(member) : 0)
  }
  survey(via, set);
  if
  :: is_possible ->
     each (member) { /* A member that has locked `via` out names its required epoch in the denial. */
       highest_epoch = MAX(highest_epoch, has(roster[head[via]], member) * required_epoch(member) * (MUTATION != DENIAL_OMITS_EPOCH))
     }
     order = (MUTATION == ORDER_BY_CLOCK -> 1 : highest_epoch + 1);
     do
     :: recovery[order] -> order++
     :: else -> break
     od;
     recover(via, set, order, false);
     install(source);
     check(RECOVERY_ENDS_EVERY_STATE, recovery[order] && head[source] == recovery[order]);
     for (other : 0 .. PEER_COUNT - 1) {
       if
       :: has(roster[recovery[order]], other) ->
          receive_epoch(other, source);
          fetch(other, recovery[order]);
          lost_record[other] = (lost_record[other] == NONE || round[lost_record[other]] < round[head[other]] -> lost_record[other] : NONE);
          restart(other);
          check(RECOVERY_ENDS_EVERY_STATE,
                head[other] == recovery[order] && !is_suspended(other) && (may_vote(other) || !has(set, other)))
       :: else
       fi
     }
  :: else
  fi
}

/* All runs end in one state, which keeps the search small. */
inline clear_state() {
  for (item : 0 .. RECORD_COUNT - 1) {
    parent[item] = 0; round[item] = 0; epoch[item] = 0; ancestors[item] = 0; roster[item] = 0
  }
  for (item : 0 .. MAX_COMMANDS + 1) { recovery[item] = 0; listed[item] = 0 }
  each (item) {
    head[item] = 0; vote[item] = 0; installed[item] = 0; frozen[item] = 0;
    fence_round[item] = 0; fence_epoch[item] = 0; lost_record[item] = 0; voted[item] = 0
  }
  chosen = 0; partial = 0; ended = 0; fenced = 0; replaced = 0
}

#define choose_peer(variable) \
  if :: variable = 0 :: variable = 1 :: variable = 2 :: PEER_COUNT > 3 && exists(3) -> variable = 3 fi

active proctype fleet() {
  byte peer, other, set, order;
  bool first_option, second_option;
end:
  do
  :: atomic {
       choose_peer(peer);
       if
       :: choose_peer(other);
          if
          :: d_step { receive_epoch(peer, other) }
          :: d_step { has(roster[head[other]], other) -> receive_epoch(peer, other); fetch(peer, head[other]); skip }
          fi
       :: d_step { has(chosen, vote[peer]) && !is_suspended(peer) -> other = vote[peer]; adopt(peer, other); skip }
       :: d_step { frozen[peer] -> install(peer); skip }
       :: d_step { wipe_count < MAX_WIPES -> wipe(peer) }
       :: d_step { damage_count < MAX_DAMAGES && vote[peer] == 0 -> damage_count++; lost_record[peer] = head[peer] }
       :: d_step { lost_record[peer] != NONE -> restart(peer); skip }
       :: d_step { lost_record[peer] != NONE -> lost_record[peer] = NONE } /* It has fetched a model. */
       :: d_step { check_final_recovery(peer); clear_state() };
          goto done
       :: select (set : 1 .. BIT(PEER_COUNT) - 1);
          if
          :: d_step { has(fenced, peer) -> read_quorum(peer, set); skip }
          :: has(set, peer) && is_quorum(set, head[peer]) && may_vote(peer) ->
             if
             :: first_option = true
             :: second_option = true
             :: skip
             fi;
             d_step { run_ballot(peer, set, first_option, second_option); skip }
          :: has(set, peer) && command_count < MAX_COMMANDS ->
             select (order : 1 .. MAX_COMMANDS);
             if
             :: HAS_NEW_PEER && provisioned == NONE -> first_option = true
             :: skip
             fi;
             if
             :: HAS_LOST_REPORT -> choose_peer(other) /* It is frozen too, even if its report does not arrive. */
             :: else -> other = peer
             fi;
             d_step {
               survey(peer, set);
               if
               :: is_possible && order > highest_epoch && recovery[order] == 0 ->
                  command_count++;
                  freeze(other, order);
                  recover(peer, set, order, first_option)
               :: else
               fi;
               skip
             }
          :: skip
          fi
       fi;
       peer = 0;
       other = 0;
       set = 0;
       order = 0;
       first_option = false;
       second_option = false
     }
  od;
done:
  skip
}
