#pragma once

#include <cstdlib>
#include <optional>

#include "shard/shard.h"
#include "shard_link/proposal_queue.h"
#include "shard_link/shard_server_context.h"

namespace subspace {

// Keeps a shard's RealTimeMap in step with its leader's wall clock.
class RealTimePublisher {
 public:
  // Above the difference between the clocks of two healthy nodes.
  static constexpr int64_t kToleranceMs = 500;

  RealTimePublisher(const ShardServerContext& context, const Shard& shard, ProposalQueue& proposals)
      : context_(context),
        proposals_(proposals),
        offset_ms_(shard.get_real_times().find_offset_ms(shard.get_context().now)) {}

  // A new leader calls it before any other proposal, since the cluster may have been down.
  void publish_offset() {
    if (!context_.get_real_time_offset) return;
    const int64_t offset_ms = context_.get_real_time_offset().count();
    if (offset_ms_ && std::abs(offset_ms - *offset_ms_) <= kToleranceMs) return;
    if (proposals_.propose_command(encode_command({}, RealTimeCommand{offset_ms}))) {
      offset_ms_ = offset_ms;
    }
  }

 private:
  const ShardServerContext& context_;
  ProposalQueue& proposals_;
  std::optional<int64_t> offset_ms_;
};

}  // namespace subspace
