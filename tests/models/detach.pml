/*
 * Detach among two-vessel writes (docs/architecture.md).
 *
 * A visitor and its host are on two shards, whose mailboxes deliver each message once and in order.
 * The visitor docks, undocks and detaches any number of times, at any stamps. The host has events of
 * its own, and is the visitor of trades, which a third shard decides from a snapshot.
 *
 * Checked: the host lists the visitor at most once, and always while it is docked; a port is not
 * freed before the stamp of the detach; and a port that the visitor has left can always be freed.
 */
#define MAX_STAMP 3
#define NO_NOTICE 255

mtype = { DOCK, UNDOCK, DETACH, REFUSAL };
/* The kind and its stamp. */
chan to_host = [3] of { mtype, byte };
chan to_visitor = [1] of { mtype, byte };

bool is_docked, visitor_has_intent;
byte visitor_stamp, detach_stamp;

bool is_listed, host_has_intent;
byte host_stamp;
byte notice_stamp = NO_NOTICE;
byte snapshot_notice_stamp;

#ifdef FREE_EARLY
#define FREES_PORT(notice) (notice != NO_NOTICE)
#else
#define FREES_PORT(notice) (notice <= stamp)
#endif

#ifdef DETACH_DURING_INTENT
#define CAN_DETACH is_docked
#else
#define CAN_DETACH (is_docked && !visitor_has_intent)
#endif

#if defined(ERASE_BY_STAMP)
#define ERASES_NOTICE (notice_stamp <= stamp)
#elif defined(KEEP_AFTER_DOCK)
#define ERASES_NOTICE (!is_listed)
#else
#define ERASES_NOTICE (!is_listed || kind == DOCK)
#endif

/* `notice` is the one that the decision saw. */
inline append_host_event(notice) {
  if
  :: FREES_PORT(notice) -> assert(stamp >= detach_stamp); is_listed = false
  :: else
  fi;
  if
  :: kind == DOCK -> assert(!is_listed); is_listed = true
  :: kind == UNDOCK -> is_listed = false
  :: else
  fi;
  host_stamp = stamp;
  notice_stamp = (ERASES_NOTICE -> NO_NOTICE : notice_stamp)
}

active proctype run_visitor_shard() {
  mtype kind;
  byte stamp;
end:
  do
  :: atomic {  /* Prepare. */
       !visitor_has_intent && nfull(to_host) ->
       select (stamp : visitor_stamp .. MAX_STAMP);
       visitor_has_intent = true;
       to_host ! (is_docked -> UNDOCK : DOCK), stamp
     }
  :: atomic {  /* Resolve. */
       to_visitor ? kind, stamp ->
       visitor_has_intent = false;
       if
       :: kind != REFUSAL ->
          assert(is_docked == (kind == UNDOCK) && stamp >= visitor_stamp);
          is_docked = !is_docked;
          visitor_stamp = stamp
       :: else
       fi
     }
  :: atomic {
       CAN_DETACH && nfull(to_host) ->
       select (stamp : visitor_stamp .. MAX_STAMP);
       is_docked = false;
       visitor_stamp = stamp;
       detach_stamp = stamp;
       to_host ! DETACH, stamp
     }
  od
}

active proctype run_host_shard() {
  mtype kind;
  byte stamp;
end:
  do
  :: atomic {
       to_host ? kind, stamp ->
       if
       :: kind == DETACH -> notice_stamp = (is_listed -> stamp : NO_NOTICE)
       :: kind != DETACH && (host_has_intent || stamp < host_stamp) -> to_visitor ! REFUSAL, 0
       :: else -> append_host_event(notice_stamp); to_visitor ! kind, stamp
       fi;
       kind = 0
     }
  :: atomic {  /* An event of the host alone. */
       !host_has_intent ->
       select (stamp : host_stamp .. MAX_STAMP);
       append_host_event(notice_stamp)
     }
  :: atomic {  /* Prepare a trade. */
       !host_has_intent -> host_has_intent = true; snapshot_notice_stamp = notice_stamp
     }
  :: atomic {  /* Resolve it. */
       host_has_intent ->
       host_has_intent = false;
       select (stamp : host_stamp .. MAX_STAMP);
       append_host_event(snapshot_notice_stamp)
     }
  od
}

active proctype check_ports() {
end:
  atomic {
    !visitor_has_intent && empty(to_host) ->
    assert(is_docked == (is_listed && notice_stamp == NO_NOTICE))
  }
}
