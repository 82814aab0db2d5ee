#include "replication/round_scheduler.h"

#include <algorithm>

namespace subspace {

RoundScheduler::RoundScheduler(EventLoop& loop, const ReplicationOptions& options,
                               Callback<void(std::span<const ShardId>)> run_round)
    : loop_(loop),
      interval_(options.round_interval),
      burst_duration_(options.round_interval * (options.max_round_burst - 1)),
      run_round_(std::move(run_round)),
      is_scheduled_(size_t{UINT16_MAX} + 1),
      next_token_time_(loop.get_time()),
      timer_(loop, [this] { start_round(); }) {}

void RoundScheduler::add_shard(ShardId shard) {
  if (is_scheduled_[shard.value]) return;
  is_scheduled_[shard.value] = true;
  next_shards_.push_back(shard);
  if (!timer_.is_running())
    timer_.start(std::max(next_token_time_ - loop_.get_time(), Duration::zero()));
}

void RoundScheduler::start_round() {
  next_token_time_ = std::max(next_token_time_, loop_.get_time() - burst_duration_) + interval_;
  current_shards_.swap(next_shards_);
  next_shards_.clear();
  for (const ShardId shard : current_shards_) is_scheduled_[shard.value] = false;
  run_round_(current_shards_);
}

}  // namespace subspace
