/*
 * The restart rule (src/raft/recovery.h) in a group of three whose leader commits before its own
 * sync, and suspends and reinstates node 2.
 *
 * At any step one node restarts with any prefix of its log, and one with an intact disk,
 * which lacks only a leader's unsynced entries. A request and its response are one step. Votes and
 * acknowledgements stay with their recipient, so they outlive the sender's restart. Node 2 may be
 * suspended although it runs, and nothing depends on time.
 *
 * Checked: each term has one leader, and no leader lacks or replaces a committed entry.
 */
#ifndef MAX_TERM
#define MAX_TERM 2
#endif
/* With this, one behaviour has both a suspension and a restart with an intact disk. That takes 34
   million states; see journal/decisions/suspension.md. */
#ifdef COMBINE_FAULTS
#define MAY_CRASH (!has_crashed)
#define MAY_SUSPEND true
#else
#define MAY_CRASH (!has_crashed && !has_suspended)
#define MAY_SUSPEND (!has_crashed)
#endif
#define NODE_COUNT 3
#define LOG_CAPACITY (4 + MAX_TERM)
#define BIT(node) (1 << (node))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1))
#define MAX(first, second) ((first) > (second) -> (first) : (second))
#define RAISE_TO(variable, value) variable = MAX(value, variable)

/* Configurations, in their order in a log. */
#define INITIAL 0
#define SUSPENDED 1
#define RETURNING 2
#define REINSTATED 3
#define VOTERS(number) ((number) == SUSPENDED || (number) == RETURNING -> 3 : 7)
#define IS_QUORUM(set, number) (COUNT((set) & VOTERS(number)) >= 2)
#ifdef REINSTATE_IN_ONE_STEP
#define NEXT(number) ((number) == SUSPENDED -> REINSTATED : (number) + 1)
#else
#define NEXT(number) ((number) + 1)
#endif

/* An entry is 8 * term + configuration, and a position is 8 * term + index. Index 0 is unused. */
#define ENTRY(node, index) nodes[node].log[index]
#define POSITION(node, index) (ENTRY(node, index) / 8 * 8 + (index))
#define LAST_POSITION(node) POSITION(node, nodes[node].last_index)
#define LATEST(node) (ENTRY(node, nodes[node].last_index) % 8)
#define COMMITTED(node) (ENTRY(node, nodes[node].commit_index) % 8)
#define MAY_CAMPAIGN(node) \
  (nodes[node].last_index > 0 && ((VOTERS(LATEST(node)) | VOTERS(COMMITTED(node))) & BIT(node)))
#define IS_ACTIVE(node) (nodes[node].answered == 0)

#if defined(SKIP_BEFORE_COMMIT)
#define SKIPS_NODE_2(node) (nodes[node].latest_reported == SUSPENDED)
#elif defined(SKIP_WHILE_RETURNING)
#define SKIPS_NODE_2(node) (nodes[node].committed_reported == SUSPENDED)
#else
#define SKIPS_NODE_2(node) \
  (nodes[node].committed_reported == SUSPENDED && nodes[node].latest_reported == SUSPENDED)
#endif

#ifdef COMMIT_BY_LATEST_CONFIGURATION
#define COMMIT_CONFIGURATION(node, index) LATEST(node)
#else
#define COMMIT_CONFIGURATION(node, index) (ENTRY(node, index) % 8)
#endif
#define STORES(leader, node, index) (nodes[leader].match_index[node] >= (index) -> BIT(node) : 0)
#define HOLDERS(leader, index) \
  (STORES(leader, 0, index) | STORES(leader, 1, index) | STORES(leader, 2, index))

mtype = { follower, candidate, leader };

typedef Node {
  mtype role;
  byte term;
  bool has_voted;
  byte votes;
  byte match_index[NODE_COUNT];  /* on a leader; its own is what it has synced */
  byte last_index;
  byte commit_index;
  byte log[LOG_CAPACITY + 1];
  byte vote_floor;
  /* Zero unless the node is collecting answers. */
  byte answered, highest_term, committed_reported, latest_reported
};

Node nodes[NODE_COUNT];

bool has_lost_disk, has_crashed, has_suspended, has_proposed_command;
byte terms_with_leader = BIT(1);
byte committed_index = 1, committed_entry = 8;
hidden byte cursor;

/* A new term is stored after the entries, so this syncs them. */
inline enter_term(node, new_term) {
  nodes[node].has_voted = nodes[node].has_voted && nodes[node].term == new_term;
  nodes[node].term = new_term;
  nodes[node].role = follower;
  nodes[node].votes = 0;
  for (cursor : 0 .. NODE_COUNT - 1) { nodes[node].match_index[cursor] = 0 }
}

inline append_entry(node, configuration) {
  ENTRY(node, nodes[node].last_index + 1) = 8 * nodes[node].term + configuration;
  nodes[node].last_index++
}

inline report_state(node, responder) {
  nodes[node].answered = nodes[node].answered | BIT(responder);
  RAISE_TO(nodes[node].highest_term, nodes[responder].term);
  RAISE_TO(nodes[node].vote_floor, (MAY_CAMPAIGN(responder) -> LAST_POSITION(responder) : 0));
  RAISE_TO(nodes[node].vote_floor, POSITION(responder, nodes[responder].commit_index));
  RAISE_TO(nodes[node].committed_reported, COMMITTED(responder));
  RAISE_TO(nodes[node].latest_reported, LATEST(responder))
}

/* The node restarts with its first `last_index` entries. */
inline restart(node) {
  for (cursor : nodes[node].last_index + 1 .. LOG_CAPACITY) { ENTRY(node, cursor) = 0 }
  if
  :: nodes[node].commit_index > nodes[node].last_index ->
     nodes[node].commit_index = nodes[node].last_index
  :: else
  fi;
  enter_term(node, nodes[node].term);
  nodes[node].answered = 0;
  nodes[node].vote_floor = 0;
  nodes[node].highest_term = 0;
  nodes[node].committed_reported = 0;
  nodes[node].latest_reported = 0;
  report_state(node, node)
}

inline finish_if_caught_up(node) {
  nodes[node].vote_floor = (LAST_POSITION(node) >= nodes[node].vote_floor -> 0
                                                                          : nodes[node].vote_floor)
}

/* The steps of `self` that concern the entry at `index`. */
proctype run_index(byte self; byte index) {
end:
  do
  :: d_step {  /* Commit. Two voters without the leader are all of its followers. */
       nodes[self].role == leader && nodes[self].commit_index <= index &&
       ENTRY(self, index + 1) / 8 == nodes[self].term &&
       IS_QUORUM(HOLDERS(self, index + 1), COMMIT_CONFIGURATION(self, index + 1)) ->
       nodes[self].commit_index = index + 1;
       if
       :: index + 1 >= committed_index ->
          assert(ENTRY(self, committed_index) == committed_entry);
          committed_index = index + 1;
          committed_entry = ENTRY(self, committed_index)
       :: else -> assert(nodes[self].term < committed_entry / 8 ||
                         ENTRY(self, committed_index) == committed_entry)
       fi
     }
  :: d_step {  /* Restart with an old or empty disk. */
       !has_lost_disk && index <= nodes[self].last_index ->
       has_lost_disk = true;
       nodes[self].last_index = index;
       nodes[self].term = ENTRY(self, index) / 8;
       nodes[self].has_voted = false;
       restart(self)
     }
  od
}

proctype run_node(byte self) {
end:
  do
  :: d_step {  /* Campaign. */
       IS_ACTIVE(self) && MAY_CAMPAIGN(self) && nodes[self].vote_floor == 0 &&
       nodes[self].term < MAX_TERM ->
       enter_term(self, nodes[self].term + 1);
       nodes[self].role = candidate;
       nodes[self].has_voted = true;
       nodes[self].votes = BIT(self)
     }
  :: d_step {  /* Win the election. */
       nodes[self].role == candidate && IS_QUORUM(nodes[self].votes, LATEST(self)) ->
       assert(!(terms_with_leader & BIT(nodes[self].term)));
       assert(nodes[self].term < committed_entry / 8 ||
              ENTRY(self, committed_index) == committed_entry);
       terms_with_leader = terms_with_leader | BIT(nodes[self].term);
       nodes[self].role = leader;
       nodes[self].votes = 0;
       nodes[self].match_index[self] = nodes[self].last_index;
       append_entry(self, LATEST(self))
     }
  :: d_step {  /* Sync. */
       nodes[self].role == leader -> nodes[self].match_index[self] = nodes[self].last_index
     }
  :: d_step {  /* Propose a command. */
       nodes[self].role == leader && !has_proposed_command ->
       has_proposed_command = true;
       append_entry(self, LATEST(self))
     }
  :: d_step {  /* Propose the next configuration. */
       nodes[self].role == leader && self != 2 && LATEST(self) < REINSTATED && MAY_SUSPEND &&
       COMMITTED(self) == LATEST(self) &&
       ENTRY(self, nodes[self].commit_index) / 8 == nodes[self].term ->
       has_suspended = true;
       append_entry(self, NEXT(LATEST(self)))
     }
  :: d_step {  /* Restart with an intact disk. */
       MAY_CRASH ->
       has_crashed = true;
       nodes[self].last_index =
           (nodes[self].role == leader -> nodes[self].match_index[self] : nodes[self].last_index);
       restart(self);
#ifdef TRUST_INTACT_DISK
       nodes[self].answered = 0; nodes[self].vote_floor = 0
#endif
     }
  od
}

proctype run_link(byte source; byte target) {
end:
  do
  :: d_step {  /* `target` votes for `source`. */
       nodes[source].role == candidate && IS_ACTIVE(target) &&
       (VOTERS(LATEST(source)) & BIT(target)) &&
       nodes[source].term >= nodes[target].term + nodes[target].has_voted &&
       LAST_POSITION(source) >= MAX(LAST_POSITION(target), nodes[target].vote_floor) ->
       enter_term(target, nodes[source].term);
       nodes[target].has_voted = true;
       nodes[source].votes = nodes[source].votes | BIT(target)
     }
  :: d_step {  /* `target` stores and acknowledges the log of `source`. */
       nodes[source].role == leader && IS_ACTIVE(target) &&
       nodes[source].term >= nodes[target].term ->
       enter_term(target, nodes[source].term);
       for (cursor : 1 .. LOG_CAPACITY) { ENTRY(target, cursor) = ENTRY(source, cursor) }
       nodes[target].last_index = nodes[source].last_index;
       RAISE_TO(nodes[target].commit_index, nodes[source].commit_index);
       finish_if_caught_up(target);
       nodes[source].match_index[target] = nodes[source].last_index
     }
  :: d_step {  /* `target` answers the restarted `source`. */
       !IS_ACTIVE(source) && !(nodes[source].answered & BIT(target)) ->
       report_state(source, target);
       nodes[target].match_index[source] = 0;
       if
       :: (nodes[source].answered | (SKIPS_NODE_2(source) -> BIT(2) : 0)) == 7 ->
          enter_term(source, nodes[source].highest_term);
          nodes[source].has_voted = true;
          finish_if_caught_up(source);
          nodes[source].answered = 0;
          nodes[source].highest_term = 0;
          nodes[source].committed_reported = 0;
          nodes[source].latest_reported = 0
       :: else
       fi
     }
  od
}

init {
  byte first, second;
  atomic {
    for (first : 0 .. NODE_COUNT - 1) {
      nodes[first].role = follower;
      nodes[first].term = 1;
      nodes[first].last_index = 1;
      nodes[first].commit_index = 1;
      ENTRY(first, 1) = 8;
      run run_node(first);
      for (second : 0 .. LOG_CAPACITY - 1) { run run_index(first, second) }
      for (second : 1 .. NODE_COUNT - 1) { run run_link(first, (first + second) % NODE_COUNT) }
    }
    nodes[0].role = leader;
    nodes[0].match_index[0] = 1
  }
}
