#pragma once

#include <optional>

#include "raft/options.h"
#include "raft/output.h"

namespace subspace {

// A replica's own linearizable reads. An index obtained for one read is valid for all earlier
// ones, so three counters describe any number of them.
class RaftReadTracker {
 public:
  uint64_t add_read() { return requested_id_ = sealed_id_ + 1; }

  // Returns the id to ask the leader about, if a request is due.
  std::optional<uint64_t> take_request() {
    if (requested_id_ == answered_id_ || requested_id_ == sent_id_) return std::nullopt;
    return sent_id_ = requested_id_;
  }
  // Later reads get a new id, because a request that is already sent does not cover them.
  void seal_batch() { sealed_id_ = requested_id_; }
  void schedule_resend() { sent_id_ = 0; }

  void answer(RaftReadResult result, RaftOutput& output) {
    if (result.read_id <= answered_id_ || result.read_id > sealed_id_) return;
    answered_id_ = result.read_id;
    waiting_ticks_ = 0;
    output.reads.push_back(result);
  }

  void tick(const RaftOptions& options, RaftOutput& output) {
    if (sealed_id_ == answered_id_) return;
    if (++waiting_ticks_ % options.heartbeat_ticks == 0) schedule_resend();
    if (waiting_ticks_ >= options.election_ticks) answer({sealed_id_, std::nullopt}, output);
  }

 private:
  uint64_t requested_id_ = 0;
  uint64_t sealed_id_ = 0;
  uint64_t sent_id_ = 0;
  uint64_t answered_id_ = 0;
  uint32_t waiting_ticks_ = 0;
};

}  // namespace subspace
