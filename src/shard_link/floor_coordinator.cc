#include "shard_link/floor_coordinator.h"

#include <algorithm>

#include "shard_link/shard_client.h"

namespace subspace {

FloorCoordinator::FloorCoordinator(const ShardServerContext& context)
    : context_(context),
      round_timer_(context.loop, [this] { start_phase(Phase::kSurvey, UniverseTime()); }),
      tasks_(context.loop) {
  round_timer_.start(context.options.floor_interval);
}

void FloorCoordinator::start_phase(Phase phase, UniverseTime floor) {
  phase_ = phase;
  lowest_time_ = kEndOfTime;
  awaited_reply_count_ = context_.settings.shard_count();
  for (uint32_t index = 0; index < awaited_reply_count_; ++index) {
    const auto on_reply = tasks_.guard([this](const v1::Reply& reply) { accept_reply(reply); });
    if (phase == Phase::kSurvey) {
      context_.client.read_shard_status(ShardId(index), on_reply);
    } else if (phase == Phase::kPromise) {
      context_.client.promise_floor(ShardId(index), floor, on_reply);
    } else {
      context_.client.commit_floor(ShardId(index), floor, on_reply);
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
  if (--awaited_reply_count_ == 0) finish_phase();
}

void FloorCoordinator::finish_phase() {
  std::optional<UniverseTime> floor = lowest_time_;
  if (floor && phase_ == Phase::kSurvey) floor = choose_target(*floor);
  if (floor && phase_ != Phase::kCommit) {
    start_phase(phase_ == Phase::kSurvey ? Phase::kPromise : Phase::kCommit, *floor);
  } else {
    round_timer_.start(context_.options.floor_interval);
  }
}

std::optional<UniverseTime> FloorCoordinator::choose_target(UniverseTime earliest_time) {
  // A universe without accounts keeps its floor, and the delay counts from its first account.
  if (earliest_time == kEndOfTime) {
    samples_.clear();
    return std::nullopt;
  }
  const MonotonicTime now = context_.loop.get_time();
  const auto is_due = [&](const Sample& sample) {
    return now - sample.time >= context_.options.floor_delay;
  };
  samples_.push_back({now, earliest_time});
  while (samples_.size() > 1 && is_due(samples_[1])) samples_.pop_front();
  if (!is_due(samples_.front())) return std::nullopt;
  return std::ranges::min(samples_, {}, &Sample::earliest_time).earliest_time;
}

}  // namespace subspace
