#pragma once

#include <optional>

#include "raft/log.h"
#include "raft/message.h"
#include "raft/write_tracker.h"

namespace subspace {

// The receiving side of log replication, for one term.
class RaftFollower {
 public:
  // Moves the entries of `request` into `log`, or says why they do not fit.
  std::optional<AppendRejection> accept_append(AppendRequest& request, RaftLog& log,
                                               RaftWriteTracker& writes);
  // One response covers all appends so far. A heartbeat's does not wait for pending entries.
  std::optional<AppendResponse> take_response(LogIndex durable_index);

 private:
  LogIndex verified_index_;  // the log equals the leader's up to here
  uint64_t sequence_ = 0;
  AppendResponse last_response_;
};

}  // namespace subspace
