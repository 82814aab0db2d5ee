#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "checker/record.h"
#include "common/time.h"

// Checks a record against the guarantees of docs/guarantees.md. It shares no rule, clock formula or
// propagation code with the server.

namespace subspace::checker {

struct CheckOptions {
  // How much faster than the TimeSource any node's monotonic clock may run.
  int64_t max_clock_drift_ppm = 1000;
  // The sum of all forward steps of the nodes' monotonic clocks.
  Milliseconds total_clock_steps = 0ms;

  // Checks that views between landings, tracking and chat are up to date. Turn it off if faults or
  // overload can delay a message for longer than `max_delivery_delay`. Views are then still checked
  // against the time that each frame states.
  bool checks_lag = false;
  // From the acknowledgement of a write to its arrival, where the server may add no lag.
  Milliseconds max_delivery_delay = 100ms;
  // If false, near updates and events may lag like other writes, as they do while replicas move.
  bool expects_immediate_delivery = true;

  // About this many landings, and as many views between landings, are scanned for missing vessels.
  uint64_t max_scan_count = 20'000;
  // Selects the views and listings to scan, if there are too many.
  uint64_t sampling_seed = 1;

  // False if the universe has vessels or chat messages from before the record.
  bool is_record_complete = true;
  // Other clients ran at the same time without a record. Their events need no request, but are
  // checked like all others. It requires `is_record_complete` to be false.
  bool has_unrecorded_players = false;
  // Every write and chat message must have been acknowledged or refused.
  bool expects_all_outcomes = false;
  // Every login has ended before the read-back, so no vessel may have a pilot.
  bool expects_no_pilots = false;

  // With 1, the check runs on the calling thread and its result is deterministic.
  size_t thread_count = 1;
  size_t max_violations_per_promise = 20;
  // Every landing of these players is scanned, in addition to the sample.
  std::vector<uint64_t> scanned_player_ids;
};

struct Violation {
  // An id from docs/guarantees.md, such as "no-future".
  std::string promise;
  std::string message;

  std::string to_string() const { return promise + ": " + message; }
};

struct CheckResult {
  uint64_t violation_count = 0;
  // The first max_violations_per_promise of each promise.
  std::vector<Violation> violations;
  // What was checked. It always has "writes", "views", "chat_messages" and "refusals".
  std::map<std::string, uint64_t> counts;
};

// Fails if the record is malformed or has no read-back.
StatusOr<CheckResult> check_record(const Record& record, const CheckOptions& options);

}  // namespace subspace::checker
