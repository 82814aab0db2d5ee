#pragma once

#include <cstddef>
#include <cstdint>

namespace subspace {

// The defaults suit a tick of 50 ms.
struct RaftOptions {
  uint32_t heartbeat_ticks = 2;
  // A follower campaigns after one to two times this long without a leader. It is also the timeout
  // of check-quorum, reads and leader transfers.
  uint32_t election_ticks = 12;
  // An append holds at least one entry, whatever its size.
  size_t max_append_bytes = size_t{256} << 10;
  // Sent to one follower and not yet acknowledged.
  size_t max_inflight_entries = 4096;
  size_t max_inflight_bytes = size_t{1} << 20;
  // Committed entries are sent to a follower that no quorum needs at no less than this rate, plus
  // twice the rate of new commits. Sending its whole backlog at once would stall the leader's loop.
  size_t min_catch_up_bytes_per_tick = size_t{2} << 10;
  // A leader refuses proposals while it has this much uncommitted.
  size_t max_uncommitted_bytes = size_t{16} << 20;
};

}  // namespace subspace
