/*
 * Two-vessel writes and the readers' low watermark (docs/architecture.md).
 *
 * Three shards hold one vessel each. Write 0 has visitor 0 and host 1. Write 1 has any other pair,
 * which covers a cycle, both chains and a shared host. Vessel 1 also gets one ordinary update. Each
 * step is one log entry, and the shards' log times advance independently.
 *
 * Write 0 may be a trade whose host first queries shard 2, for a carrier or an owner's clock. Its
 * attempt may then be sent back although the host is free, as when the carrier has changed.
 * Otherwise the update may hold an ordering lock while it awaits an owner's clock, and a decision
 * passes that lock. lock_table.pml covers the shared locks of carriers.
 *
 * A message that was ever sent may arrive at any later step, any number of times, or never: that is
 * loss, repetition, reordering and resending. A version is the set of the writes that it reflects.
 *
 * Checked: a write is applied at most once on each vessel and on both before it is acknowledged,
 * the visitor is unchanged between prepare and resolve, no view shows half of a write, and when no
 * step is left every write has been answered and no lock holds the low watermark back.
 */
#define SHARD_COUNT 3
#define MAX_TIME 3
#define MAX_ATTEMPTS 2
#define BIT(write) (1 << (write))
#define MIN(left, right) ((left) < (right) -> (left) : (right))
#define HEAD(shard) shards[shard].versions[shards[shard].head]
#define VISITOR(write) writes[write].visitor
#define HOST(write) writes[write].host

mtype = { EXCLUSIVE, ORDERING };

typedef Version { byte reflected_writes; byte pair_time };

typedef Shard {
  byte log_time = 1;
  mtype lock_mode;  /* zero without a lock */
  byte lock_time;
  byte head;
  Version versions[4];
  byte feed_head;  /* what the gateway has received */
  byte feed_resolved_time = 1
};

/* Message n belongs to attempt n. */
typedef Mailbox { byte sent_count; byte applied_count; byte send_time[MAX_ATTEMPTS] };

typedef Write {
  byte visitor, host;
  byte prepared_head;
  bool is_accepted[MAX_ATTEMPTS];
  bool is_answered;
  Mailbox prepares, decisions
};

Shard shards[SHARD_COUNT];
Write writes[2];
Mailbox queries, query_answers;  /* of write 0 */
bool has_query;
bool is_updated;
hidden byte low_watermark, cursor, visible_index;
hidden byte shown[SHARD_COUNT];

#ifdef APPLY_REPEATS
#define CAN_APPLY(mailbox, number) (number < mailbox.sent_count && number <= mailbox.applied_count)
#else
#define CAN_APPLY(mailbox, number) (number < mailbox.sent_count && number == mailbox.applied_count)
#endif

#ifdef SHOW_AT_LOW_WATERMARK
#define IS_VISIBLE(version) (version.pair_time <= low_watermark)
#else
#define IS_VISIBLE(version) (version.pair_time < low_watermark)
#endif

#ifdef IGNORE_HOST_INTENT
#define CAN_DECIDE(shard) true
#else
#define CAN_DECIDE(shard) (shards[shard].lock_mode != EXCLUSIVE)
#endif

#ifdef RESOLVE_PAST_INTENTS
#define RESOLVED_TIME(shard) shards[shard].log_time
#else
#define RESOLVED_TIME(shard) \
  (shards[shard].lock_mode -> shards[shard].lock_time : shards[shard].log_time)
#endif

inline set_lock(shard, mode) {
  shards[shard].lock_mode = mode;
  shards[shard].lock_time = (mode -> shards[shard].log_time : 0)
}

inline send_message(mailbox, sender) {
  mailbox.send_time[mailbox.sent_count] = shards[sender].log_time;
  mailbox.sent_count++
}

inline apply_message(mailbox, number, receiver) {
#ifndef IGNORE_SEND_TIME
  if
  :: mailbox.send_time[number] > shards[receiver].log_time ->
     shards[receiver].log_time = mailbox.send_time[number]
  :: else
  fi;
#endif
  mailbox.applied_count = number + 1
}

inline append_version(owner, added_writes, new_pair_time) {
  assert(!(HEAD(owner).reflected_writes & added_writes));
  cursor = shards[owner].head + 1;
  shards[owner].versions[cursor].reflected_writes = HEAD(owner).reflected_writes | added_writes;
  shards[owner].versions[cursor].pair_time = new_pair_time;
  shards[owner].head++
}

#define IS_WHOLE(write) (((shown[VISITOR(write)] ^ shown[HOST(write)]) & BIT(write)) == 0)

inline check_view() {
  low_watermark = MIN(shards[0].feed_resolved_time, shards[1].feed_resolved_time);
  low_watermark = MIN(low_watermark, shards[2].feed_resolved_time);
  for (cursor : 0 .. SHARD_COUNT - 1) {
    visible_index = shards[cursor].feed_head;
    do
    :: IS_VISIBLE(shards[cursor].versions[visible_index]) -> break
    :: else -> visible_index--
    od;
    shown[cursor] = shards[cursor].versions[visible_index].reflected_writes
  }
  assert(IS_WHOLE(0) && IS_WHOLE(1))
}

#define HAS_QUERY (id == 0 && has_query)

#ifdef IGNORE_INTENT_AFTER_QUERY
#define SKIPS_INTENT_CHECK HAS_QUERY
#define CAN_QUERY CAN_DECIDE(HOST(id))
#else
#define SKIPS_INTENT_CHECK false
#define CAN_QUERY true
#endif

inline forward_message(inbox, attempt, shard, outbox) {
  apply_message(inbox, attempt, shard);
  inbox.send_time[attempt] = 0;
  outbox.sent_count = attempt;
  send_message(outbox, shard)
}

inline send_query(attempt) {
  HAS_QUERY && CAN_QUERY && CAN_APPLY(writes[id].prepares, attempt) ->
  forward_message(writes[id].prepares, attempt, HOST(id), queries)
}

inline answer_query(attempt) {
  HAS_QUERY && CAN_APPLY(queries, attempt) -> forward_message(queries, attempt, 2, query_answers)
}

inline decide_attempt(is_enabled, inbox, attempt, has_carrier) {
  is_enabled && CAN_APPLY(inbox, attempt) ->
  apply_message(inbox, attempt, HOST(id));
  if
  :: has_carrier && (SKIPS_INTENT_CHECK || CAN_DECIDE(HOST(id))) ->
     append_version(HOST(id), BIT(id), shards[HOST(id)].log_time);
     writes[id].is_accepted[attempt] = true
  :: else
  fi;
  inbox.send_time[attempt] = 0;
  writes[id].decisions.sent_count = attempt;
  send_message(writes[id].decisions, HOST(id))
}

inline resolve_attempt(attempt) {
  CAN_APPLY(writes[id].decisions, attempt) ->
  apply_message(writes[id].decisions, attempt, VISITOR(id));
  set_lock(VISITOR(id), 0);
  if
  :: writes[id].is_accepted[attempt] ->
     assert(shards[VISITOR(id)].head == writes[id].prepared_head);
     append_version(VISITOR(id), BIT(id), writes[id].decisions.send_time[attempt]);
     assert(HEAD(HOST(id)).reflected_writes & BIT(id))
  :: else -> assert(!(HEAD(HOST(id)).reflected_writes & BIT(id)))
  fi;
  writes[id].decisions.send_time[attempt] = 0;
  writes[id].is_answered = writes[id].is_accepted[attempt] || attempt == MAX_ATTEMPTS - 1
}

proctype run_write(byte id) {
end:
  do
  :: d_step {  /* Prepare. */
       !writes[id].is_answered && !shards[VISITOR(id)].lock_mode &&
       writes[id].prepares.sent_count < MAX_ATTEMPTS ->
       set_lock(VISITOR(id), EXCLUSIVE);
       writes[id].prepared_head = shards[VISITOR(id)].head;
       send_message(writes[id].prepares, VISITOR(id))
     }
  :: d_step { decide_attempt(!HAS_QUERY, writes[id].prepares, 0, true) }
  :: d_step { decide_attempt(!HAS_QUERY, writes[id].prepares, 1, true) }
  :: d_step { send_query(0) }
  :: d_step { send_query(1) }
  :: d_step { answer_query(0) }
  :: d_step { answer_query(1) }
  :: d_step { decide_attempt(HAS_QUERY, query_answers, 0, true) }
  :: d_step { decide_attempt(HAS_QUERY, query_answers, 1, true) }
  :: d_step { decide_attempt(HAS_QUERY, query_answers, 0, false) }
  :: d_step { resolve_attempt(0) }
  :: d_step { resolve_attempt(1) }
  od
}

proctype run_shard(byte self) {
end:
  do
  :: d_step { shards[self].log_time < MAX_TIME -> shards[self].log_time++ }
  :: d_step {  /* The update awaits an owner's clock. */
       self == 1 && !has_query && !is_updated && !shards[self].lock_mode ->
       set_lock(self, ORDERING)
     }
  :: d_step {  /* The update is applied. */
       self == 1 && !is_updated && shards[self].lock_mode != EXCLUSIVE ->
       set_lock(self, 0);
       is_updated = true;
#ifdef DROP_PAIR_TIME
       append_version(self, 0, 0)
#else
       append_version(self, 0, HEAD(self).pair_time)
#endif
     }
  :: d_step {  /* The feed catches up. */
       shards[self].feed_head != shards[self].head ||
       shards[self].feed_resolved_time != RESOLVED_TIME(self) ->
       assert(RESOLVED_TIME(self) >= shards[self].feed_resolved_time);
       shards[self].feed_head = shards[self].head;
       shards[self].feed_resolved_time = RESOLVED_TIME(self);
       check_view()
     }
  od
}

init {
  byte number;
  atomic {
    HOST(0) = 1;
    select (has_query : 0 .. 1);
    select (number : 1 .. 5);
    VISITOR(1) = number / 2;
    HOST(1) = (number / 2 + 1 + number % 2) % SHARD_COUNT;
    for (number : 0 .. SHARD_COUNT - 1) { run run_shard(number) }
    run run_write(0);
    run run_write(1)
  }
  timeout -> assert(writes[0].is_answered && writes[1].is_answered);
  for (number : 0 .. SHARD_COUNT - 1) { assert(shards[number].feed_resolved_time == MAX_TIME) }
}
