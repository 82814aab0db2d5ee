#include "shard_link/floor_coordinator.h"

#include <algorithm>

#include "shard_link/shard_client.h"
#include "shard_link/shard_scan.h"

namespace subspace {
namespace {

// Before a coordinator's first round, and after a failed one. With the whole floor_interval,
// recurring faults could prevent every round.
constexpr Duration kFloorRetryDelay = 1s;

}  // namespace

FloorCoordinator::FloorCoordinator(const ShardServerContext& context)
    : context_(context),
      round_timer_(context.loop, [this] { start_phase(Phase::kSurvey, UniverseTime()); }),
      tasks_(context.loop) {
  round_timer_.start(std::min(kFloorRetryDelay, context.options.floor_interval));
}

void FloorCoordinator::start_phase(Phase phase, UniverseTime floor) {
  phase_ = phase;
  lowest_time_ = kEndOfTime;
  floor_ = floor;
  unsent_request_count_ = phase == Phase::kSample ? 1 : context_.settings.shard_count();
  send_requests();
}

void FloorCoordinator::send_requests() {
  const uint32_t shard_count = context_.settings.shard_count();
  const uint32_t max_reply_count =
      phase_ == Phase::kCommit ? shard_count : get_concurrent_scan_count(shard_count);
  while (lowest_time_ && unsent_request_count_ > 0 && awaited_reply_count_ < max_reply_count) {
    const ShardId shard(--unsent_request_count_);
    ++awaited_reply_count_;
    const auto on_reply = tasks_.guard([this](const v1::Reply& reply) { accept_reply(reply); });
    if (phase_ == Phase::kSurvey) {
      context_.client.read_shard_status(shard, on_reply);
    } else if (phase_ == Phase::kSample) {
      const auto delay_ms = static_cast<uint64_t>(context_.options.floor_delay / 1ms);
      context_.client.run_command(shard, SampleFloorCommand{floor_, delay_ms}, on_reply);
    } else if (phase_ == Phase::kPromise) {
      context_.client.run_command(shard, PromiseFloorCommand{floor_}, on_reply);
    } else {
      context_.client.run_command(shard, CommitFloorCommand{floor_}, on_reply);
    }
  }
}

void FloorCoordinator::accept_reply(const v1::Reply& reply) {
  const v1::UniverseStatus& status = reply.operator_result().universe_status();
  UniverseTime time(status.cleanup_floor());
  if (phase_ == Phase::kSurvey) {
    time = status.floor_holders().empty() ? kEndOfTime
                                          : UniverseTime(status.floor_holders(0).clock().time());
  }
  if (reply.has_error()) lowest_time_.reset();
  if (lowest_time_) lowest_time_ = std::min(*lowest_time_, time);
  --awaited_reply_count_;
  send_requests();
  if (awaited_reply_count_ == 0) finish_phase();
}

void FloorCoordinator::finish_phase() {
  const bool has_no_target = phase_ == Phase::kSample && lowest_time_ == UniverseTime();
  if (!lowest_time_) {
    round_timer_.start(std::min(kFloorRetryDelay, context_.options.floor_interval));
  } else if (has_no_target || phase_ == Phase::kCommit) {
    round_timer_.start(context_.options.floor_interval);
  } else {
    start_phase(static_cast<Phase>(static_cast<int>(phase_) + 1), *lowest_time_);
  }
}

}  // namespace subspace
