#include "shard_link/reference_coordinator.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "shard/accounts/account_sample.h"
#include "shard_link/shard_client.h"
#include "shard_link/shard_scan.h"

namespace subspace {
namespace {

// A round scans every account, so the interval grows with their number. The median of a small
// universe, which one login can change, is thus the freshest.
constexpr Duration kRoundIntervalPerAccount = 100us;
constexpr Duration kMinRoundInterval = 1s;
constexpr Duration kMaxRoundInterval = 30s;

using RoundCallback = Callback<void(uint64_t account_count)>;

// Its pending calls own it.
class MedianRound : public std::enable_shared_from_this<MedianRound> {
 public:
  MedianRound(ShardClient& client, RoundCallback on_done)
      : client_(client), on_done_(std::move(on_done)), samples_(client.get_shard_count()) {}

  void sample_shards() {
    awaited_reply_count_ = samples_.size();
    next_shard_index_ = 0;
    for (uint32_t count = get_concurrent_scan_count(samples_.size()); count > 0; --count)
      sample_next_shard();
  }

 private:
  void sample_next_shard() {
    if (next_shard_index_ == samples_.size()) return;
    const size_t index = next_shard_index_++;
    client_.read_account_sample(ShardId(index), includes_inactive_,
                                [round = shared_from_this(), index](const v1::Reply& reply) {
                                  round->accept_sample(index, reply);
                                });
  }

  void accept_sample(size_t index, const v1::Reply& reply) {
    samples_[index] = reply;
    // The round has failed, so the other shards are not asked.
    if (reply.has_error())
      awaited_reply_count_ -= samples_.size() - std::exchange(next_shard_index_, samples_.size());
    --awaited_reply_count_ == 0 ? combine_samples() : sample_next_shard();
  }

  void combine_samples() {
    if (std::ranges::any_of(samples_, &v1::Reply::has_error)) return on_done_(0);
    std::vector<v1::Subspace> quantiles;
    int64_t sample_time = samples_.front().operator_result().universe_status().cluster_time();
    uint64_t account_count = 0;
    for (const v1::Reply& sample : samples_) {
      const v1::OperatorResult& result = sample.operator_result();
      for (const v1::Subspace& quantile : result.subspaces().subspaces())
        quantiles.push_back(quantile);
      sample_time = std::min(sample_time, result.universe_status().cluster_time());
      account_count += result.universe_status().account_count();
    }
    if (quantiles.empty() && account_count > 0) {
      includes_inactive_ = true;
      return sample_shards();
    }
    distribute_median({find_lower_median(std::move(quantiles)), ClusterTime(sample_time)},
                      account_count);
  }

  void distribute_median(const SetMedianCommand& command, uint64_t account_count) {
    for (size_t index = 0; index < samples_.size(); ++index) {
      const v1::UniverseStatus& status = samples_[index].operator_result().universe_status();
      std::optional<SubspaceId> stored_median;
      if (status.has_median_subspace_id()) stored_median.emplace(status.median_subspace_id());
      if (stored_median == command.subspace) continue;
      ++awaited_reply_count_;
      client_.run_command(ShardId(index), command,
                          [round = shared_from_this(), account_count](const v1::Reply&) {
                            if (--round->awaited_reply_count_ == 0) round->on_done_(account_count);
                          });
    }
    if (awaited_reply_count_ == 0) on_done_(account_count);
  }

  ShardClient& client_;
  RoundCallback on_done_;
  std::vector<v1::Reply> samples_;
  size_t next_shard_index_ = 0;
  size_t awaited_reply_count_ = 0;
  bool includes_inactive_ = false;
};

}  // namespace

void update_median_subspace(ShardClient& client, RoundCallback on_done) {
  std::make_shared<MedianRound>(client, std::move(on_done))->sample_shards();
}

ReferenceCoordinator::ReferenceCoordinator(EventLoop& loop, ShardClient& client)
    : client_(client), round_timer_(loop, [this] { start_round(); }), tasks_(loop) {
  round_timer_.start(0ms);
}

void ReferenceCoordinator::start_round() {
  update_median_subspace(client_, tasks_.guard([this](uint64_t account_count) {
    round_timer_.start(
        std::clamp<Duration>(kRoundIntervalPerAccount * static_cast<int64_t>(account_count),
                             kMinRoundInterval, kMaxRoundInterval));
  }));
}

}  // namespace subspace
