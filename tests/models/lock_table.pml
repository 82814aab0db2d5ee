/*
 * The shared locks of carriers (src/shard/vessels/lock_table.h).
 *
 * Two trades each read both of two carriers, in either order, as after a host has docked elsewhere.
 * A third reads one. Each carrier gets one request that moves it, and that may first take an
 * exclusive or an ordering lock. A lock may be too old to share whenever a request waits for it.
 * The timeout of a queued read is left out, so that it cannot hide a deadlock.
 *
 * Checked: a carrier does not move between a locked read and the decision, only a shared lock has
 * holders, and when no step is left every trade and request has ended and no lock remains.
 */
#define CARRIER_COUNT 2
#define TRADE_COUNT 3

mtype = { EXCLUSIVE, SHARED, ORDERING };

typedef Carrier {
  mtype mode;  /* zero without a lock */
  byte holder_count;
  bool has_queued_request;
  byte queued_queries;  /* a bit for each trade */
  bool has_moved
};

Carrier carriers[CARRIER_COUNT];
byte finished_count;

#define CAN_SHARE(index) (!carriers[index].mode || carriers[index].mode == SHARED)

#ifdef WAIT_IN_ANY_ORDER
#define IS_IN_LOCK_ORDER true
#else
#define IS_IN_LOCK_ORDER (step == 0 || (is_locked[first] && first < index))
#endif

#ifdef SHARE_ANY_MODE
#define CAN_LOCK(index) true
#else
#define CAN_LOCK(index) CAN_SHARE(index)
#endif

#ifdef UNLOCK_AT_FIRST_RELEASE
#define IS_LAST_HOLDER(index) true
#else
#define IS_LAST_HOLDER(index) (carriers[index].holder_count == 0)
#endif

inline unlock_carrier(index) {
  carriers[index].mode = 0;
#ifndef DROP_QUEUED_QUERIES
  carriers[index].queued_queries = 0;
#endif
  carriers[index].has_moved = carriers[index].has_moved || carriers[index].has_queued_request;
  carriers[index].has_queued_request = false
}

proctype run_trade(byte id; byte first; byte read_count) {
  byte step, index;
  bool is_locked[CARRIER_COUNT], had_moved[CARRIER_COUNT];
  do
  :: step == read_count -> break
  :: step < read_count ->
     index = (first + step) % CARRIER_COUNT;
end_queued:
     atomic {
       !(carriers[index].queued_queries & (1 << id)) ->
       if
       :: CAN_LOCK(index) ->
          carriers[index].mode = SHARED;
          carriers[index].holder_count++;
          is_locked[index] = true;
          had_moved[index] = carriers[index].has_moved;
          step++
       :: carriers[index].mode == SHARED && carriers[index].has_queued_request ->
          if
          :: IS_IN_LOCK_ORDER ->
             carriers[index].queued_queries = carriers[index].queued_queries | (1 << id)
          :: else -> step++  /* a read without a lock */
          fi
       :: !CAN_SHARE(index) -> step++
       fi
     }
  od;
  atomic {  /* Decide. */
    for (index : 0 .. CARRIER_COUNT - 1) {
      assert(!is_locked[index] || had_moved[index] == carriers[index].has_moved)
    }
  }
  for (index : 0 .. CARRIER_COUNT - 1) {
    atomic {
      if
      :: is_locked[index] ->
         assert(carriers[index].mode == SHARED);
         carriers[index].holder_count--;
         if
         :: IS_LAST_HOLDER(index) -> unlock_carrier(index)
         :: else
         fi
      :: else
      fi
    }
  }
  finished_count++
}

proctype run_request(byte target) {
  if
  :: atomic { carriers[target].mode -> carriers[target].has_queued_request = true }
  :: atomic { !carriers[target].mode -> carriers[target].has_moved = true }
  :: atomic {
       !carriers[target].mode ->
       if
       :: carriers[target].mode = EXCLUSIVE
       :: carriers[target].mode = ORDERING
       fi
     }
     atomic {
       assert(carriers[target].holder_count == 0);
       carriers[target].has_moved = true;
       unlock_carrier(target)
     }
  fi
}

init {
  byte number;
  atomic {
    run run_trade(0, 0, 2);
    select (number : 0 .. 1);
    run run_trade(1, number, 2);
    select (number : 0 .. 1);
    run run_trade(2, number, 1);
    for (number : 0 .. CARRIER_COUNT - 1) { run run_request(number) }
  }
  timeout -> assert(finished_count == TRADE_COUNT);
  for (number : 0 .. CARRIER_COUNT - 1) {
    assert(!carriers[number].mode && carriers[number].has_moved)
  }
}
