#include "raft/follower.h"

#include <algorithm>

#include "common/path_counter.h"

namespace subspace {

std::optional<AppendRejection> RaftFollower::accept_append(AppendRequest& request, RaftLog& log,
                                                           RaftWriteTracker& writes) {
  // Compacted entries are committed, so the leader has the same ones.
  const auto is_stored = [&](LogPosition position) {
    return position.index < log.get_base_index() || log.contains(position);
  };
  if (!is_stored(request.previous)) {
    return AppendRejection{request.sequence,
                           log.find_possible_match(request.previous).value_or(LogPosition())};
  }
  for (RaftEntry& entry : request.entries) {
    if (is_stored(entry.get_position())) continue;
    // Only a deposed leader contradicts a snapshot, which its successor has sent.
    if (entry.index == log.get_base_index()) return std::nullopt;
    if (entry.index <= log.get_last_index()) {
      SUBSPACE_COUNT_PATH("raft_log_truncated");
      log.truncate_from(entry.index);
      writes.on_log_truncated(log.get_last_index());
    }
    log.append(std::move(entry));
  }
  verified_index_ = std::max(verified_index_, request.previous.index + request.entries.size());
  sequence_ = std::max(sequence_, request.sequence);
  log.commit_through(std::min(request.commit_index, verified_index_));
  return std::nullopt;
}

std::optional<AppendResponse> RaftFollower::take_response(LogIndex durable_index) {
  const LogIndex match_index = std::min(verified_index_, durable_index);
  if (sequence_ == last_response_.sequence && match_index == last_response_.match_index) {
    return std::nullopt;
  }
  return last_response_ = {sequence_, match_index};
}

}  // namespace subspace
