/*
 * The restart rule (src/raft/recovery.h) while a replica moves from node 2 to node 3.
 *
 * Node 0 leads term 1. At any step one node, the victim, restarts with the disk that it had at the
 * start or with an empty one, and then collects answers one at a time while everything else goes on.
 * A request and its response are one step. Votes and acknowledgements stay with their recipient,
 * which may act on them much later, so they outlive the sender's restart as delayed messages do.
 * Every write is durable at once; unsynced writes are left to tests/unit/raft/simulation_test.cc.
 *
 * Checked: each term has one leader, and no leader lacks or replaces a committed entry.
 */
#ifndef MAX_TERM
#define MAX_TERM 2
#endif
/* Leaders of later terms do not continue the move. 2 takes 40 s; see journal/decisions/restart-rule.md. */
#ifndef MAX_MOVE_TERM
#define MAX_MOVE_TERM 1
#endif
#define NODE_COUNT 4
#define LOG_CAPACITY (4 + MAX_TERM)
#define NONE 255
#define CAUGHT_UP 254
#define BIT(node) (1 << (node))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))

/* Configurations: 0 is initial, 1 adds learner 3, 2 promotes it, 3 demotes node 2, 4 removes it. */
#define LAST_CONFIGURATION 4
#define VOTERS(number) ((number) < 2 -> 7 : ((number) == 2 -> 15 : 11))
#define MEMBERS(number) ((number) == 0 -> 7 : ((number) < 4 -> 15 : 11))
#define IS_QUORUM(set, number) (2 * COUNT((set) & VOTERS(number)) > COUNT(VOTERS(number)))

/* An entry is 8 * term + configuration, and a position is 8 * term + index. Index 0 is unused. */
#define ENTRY(node, index) nodes[node].log[index]
#define POSITION(node, index) (ENTRY(node, index) / 8 * 8 + (index))
#define LAST_POSITION(node) POSITION(node, nodes[node].last_index)
#define LATEST(node) (ENTRY(node, nodes[node].last_index) % 8)
#define COMMITTED(node) (ENTRY(node, nodes[node].commit_index) % 8)
#define MAY_CAMPAIGN(node) \
  (nodes[node].last_index > 0 && ((VOTERS(LATEST(node)) | VOTERS(COMMITTED(node))) & BIT(node)))
#define IS_ACTIVE(node) (node != victim || is_recovered)

#ifdef IGNORE_VOTE_FLOOR
#define FLOOR(node) 0
#else
#define FLOOR(node) (node == victim -> vote_floor : 0)
#endif

#if defined(ASK_MAJORITY)
#define HAS_ALL_ANSWERS IS_QUORUM(answered, latest_reported)
#elif defined(ASK_FINAL_MEMBERS)
#define HAS_ALL_ANSWERS ((MEMBERS(LAST_CONFIGURATION) & ~answered) == 0)
#else
#define HAS_ALL_ANSWERS \
  (((MEMBERS(committed_reported) | MEMBERS(latest_reported)) & ~answered) == 0)
#endif

mtype = { follower, candidate, leader };

typedef Node {
  mtype role;
  byte term;
  bool has_voted;
  byte supporters;  /* a candidate's votes, or the nodes that store a leader's last entry */
  byte last_index;
  byte commit_index;
  byte log[LOG_CAPACITY + 1]
};

Node nodes[NODE_COUNT];

byte victim = NONE;
bool is_recovered;
byte answered, highest_term, vote_floor, committed_reported, latest_reported;

byte terms_with_leader = BIT(1);
byte committed_index = 1, committed_entry = 8;
hidden byte cursor;

#define RAISE_TO(variable, value) variable = ((value) > variable -> (value) : variable)

inline enter_term(node, new_term) {
  nodes[node].has_voted = nodes[node].has_voted && nodes[node].term == new_term;
  nodes[node].term = new_term;
  nodes[node].role = follower;
  nodes[node].supporters = 0
}

inline reset_disk(node, length) {
  enter_term(node, length);
  nodes[node].has_voted = false;
  for (cursor : 1 .. LOG_CAPACITY) { ENTRY(node, cursor) = (cursor <= length -> 8 : 0) }
  nodes[node].last_index = length;
  nodes[node].commit_index = length
}

inline append_entry(node, configuration) {
  ENTRY(node, nodes[node].last_index + 1) = 8 * nodes[node].term + configuration;
  nodes[node].last_index++;
  nodes[node].supporters = BIT(node)
}

inline finish_if_caught_up(node) {
  if
  :: node == victim && LAST_POSITION(node) >= vote_floor -> victim = CAUGHT_UP; vote_floor = 0
  :: else
  fi
}

proctype run_node(byte self) {
end:
  do
  :: d_step {  /* Campaign. */
       IS_ACTIVE(self) && MAY_CAMPAIGN(self) && LAST_POSITION(self) >= FLOOR(self) &&
       nodes[self].term < MAX_TERM ->
       enter_term(self, nodes[self].term + 1);
       nodes[self].role = candidate;
       nodes[self].has_voted = true;
       nodes[self].supporters = BIT(self)
     }
  :: d_step {  /* Win the election. */
       nodes[self].role == candidate && IS_QUORUM(nodes[self].supporters, LATEST(self)) ->
       assert(!(terms_with_leader & BIT(nodes[self].term)));
       assert(nodes[self].term < committed_entry / 8 ||
              ENTRY(self, committed_index) == committed_entry);
       terms_with_leader = terms_with_leader | BIT(nodes[self].term);
       nodes[self].role = leader;
       append_entry(self, LATEST(self))
     }
  :: d_step {  /* Commit. */
       nodes[self].role == leader && nodes[self].commit_index < nodes[self].last_index &&
       IS_QUORUM(nodes[self].supporters, LATEST(self)) ->
       nodes[self].commit_index = nodes[self].last_index;
       if
       :: nodes[self].last_index >= committed_index ->
          assert(ENTRY(self, committed_index) == committed_entry);
          committed_index = nodes[self].last_index;
          committed_entry = ENTRY(self, committed_index)
       :: else -> assert(nodes[self].term < committed_entry / 8)
       fi
     }
  :: d_step {  /* Propose the next configuration. A leader never demotes or removes itself. */
       nodes[self].role == leader && nodes[self].commit_index == nodes[self].last_index &&
       nodes[self].term <= MAX_MOVE_TERM && LATEST(self) < LAST_CONFIGURATION &&
       (VOTERS(LATEST(self) + 1) & BIT(self)) ->
       append_entry(self, LATEST(self) + 1)
     }
  :: d_step { victim == NONE -> victim = self; answered = BIT(self); reset_disk(self, 0) }
  :: d_step { victim == NONE -> victim = self; answered = BIT(self); reset_disk(self, 1) }
  od
}

proctype run_link(byte source; byte target) {
end:
  do
  :: d_step {  /* `target` votes for `source`. */
       nodes[source].role == candidate && IS_ACTIVE(target) &&
       (VOTERS(LATEST(source)) & BIT(target)) &&
       nodes[source].term >= nodes[target].term + nodes[target].has_voted &&
       LAST_POSITION(source) >= LAST_POSITION(target) && LAST_POSITION(source) >= FLOOR(target) ->
       enter_term(target, nodes[source].term);
       nodes[target].has_voted = true;
       nodes[source].supporters = nodes[source].supporters | BIT(target)
     }
  :: d_step {  /* `target` stores and acknowledges the log of `source`. */
       nodes[source].role == leader && IS_ACTIVE(target) &&
       (MEMBERS(LATEST(source)) & BIT(target)) && nodes[source].term >= nodes[target].term ->
       enter_term(target, nodes[source].term);
       for (cursor : 1 .. LOG_CAPACITY) { ENTRY(target, cursor) = ENTRY(source, cursor) }
       nodes[target].last_index = nodes[source].last_index;
       RAISE_TO(nodes[target].commit_index, nodes[source].commit_index);
       finish_if_caught_up(target);
       nodes[source].supporters = nodes[source].supporters | BIT(target)
     }
  :: d_step {  /* `target` answers the victim. */
       !IS_ACTIVE(source) && !(answered & BIT(target)) ->
       answered = answered | BIT(target);
       RAISE_TO(highest_term, nodes[target].term);
       RAISE_TO(vote_floor, (MAY_CAMPAIGN(target) -> LAST_POSITION(target) : 0));
       RAISE_TO(vote_floor, POSITION(target, nodes[target].commit_index));
       RAISE_TO(committed_reported, COMMITTED(target));
       RAISE_TO(latest_reported, LATEST(target));
       if
       :: nodes[target].role == leader ->
          nodes[target].supporters = nodes[target].supporters & ~BIT(source)
       :: else
       fi;
       if
       :: HAS_ALL_ANSWERS ->
          enter_term(source, highest_term);
#ifndef VOTE_IN_LEARNED_TERM
          nodes[source].has_voted = true;
#endif
          is_recovered = true;
          finish_if_caught_up(source);
          answered = 0; highest_term = 0; committed_reported = 0; latest_reported = 0
       :: else
       fi
     }
  od
}

init {
  byte first, second;
  atomic {
    for (first : 0 .. NODE_COUNT - 1) {
      d_step { reset_disk(first, (first < 3)) }
      run run_node(first);
      for (second : 1 .. NODE_COUNT - 1) { run run_link(first, (first + second) % NODE_COUNT) }
    }
    nodes[0].role = leader
  }
}
