#pragma once

#include <span>

#include "checker/run.h"
#include "checker/stated_clock.h"

// Which versions a read may return.

namespace subspace::checker {

struct Read {
  // Names the read in messages, such as "landing".
  std::string_view kind;
  uint64_t player_id = 0;
  int64_t time = 0;
  MonotonicTime received_at;
  // The read must reflect each write that was acknowledged before `barrier` and is stamped at least
  // `lag_ms` before `time`.
  MonotonicTime barrier = MonotonicTime::min();
  int64_t lag_ms = 0;
  // Between landings, what must be sent at once has this much less lag, and a barrier that is
  // `far_lag` later.
  int64_t optional_lag_ms = 0;
  Milliseconds far_lag = kMaxLag;
  // The reader's subspace, whose writes are live.
  std::optional<int64_t> subspace_id;
  // The vessel is certainly in the near set.
  bool is_near = false;
};

// The read that a frame between landings amounts to, if the player's clock ran at `rate` at most.
Read make_lagged_read(const Run& run, Read frame, const v1::Clock& clock, uint32_t rate);

struct Candidates {
  std::span<const Version> versions;
  // The read need not reflect even the first version.
  bool can_be_absent = false;
  // Versions that the checker does not know are candidates too.
  bool has_gap = false;
  // An earlier keyframe may stand in for a candidate.
  bool can_be_thinned = false;
};

Candidates find_candidates(const Run& run, const Vessel& vessel, const Read& read);

// The candidates from `min_sequence` on, and at least the newest, with what follows from them
// alone.
Candidates find_candidates_from(const Run& run, const Vessel& vessel, const Read& read,
                                uint64_t min_sequence);

// Everywhere that `read` may find a host. Empty if the record does not tell.
std::vector<Location> locate_host(const Run& run, uint64_t host_id, const Read& read);

// Checks that `seen` is part of its vessel's history, and not from the reader's future.
void check_seen_version(const Run& run, const VersionDigest& seen, const Read& read,
                        Findings& findings);
// Checks that `seen` is not older than a write that `read` must reflect.
void check_freshness(const Run& run, const VersionDigest& seen, const Read& read,
                     Findings& findings);

std::string describe(const Read& read);

}  // namespace subspace::checker
