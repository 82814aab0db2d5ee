#pragma once

#include <array>
#include <bitset>
#include <span>
#include <string>

#include "cluster/peer_router.h"
#include "common/time.h"

namespace subspace {

// A node's mean delays over one sample.
struct NodeDelays {
  Duration& operator[](SlowResource resource) {
    return values.at(static_cast<size_t>(resource) - 1);
  }
  Duration operator[](SlowResource resource) const {
    return values.at(static_cast<size_t>(resource) - 1);
  }

  // A sync of the log, a scene's read of the store, a round trip to the quickest peer, and the wait
  // for a turn on a loop.
  std::array<Duration, 4> values{};
};

// Decides whether the local node is much slower than its peers, whatever the cause. See
// journal/decisions/slow-nodes.md.
class OutlierDetector {
 public:
  static constexpr Duration kSampleInterval = 500ms;

  // `busy_delay` is the delay of the local loops that their own work causes. `is_peer_slow` says
  // whether another node has shed its load.
  void add_sample(const NodeDelays& local, Duration busy_delay, std::span<const NodeDelays> peers,
                  bool is_peer_slow);

  SlowResource get_slow_resource() const { return slow_resource_; }
  // Empty unless the node is slow.
  const std::string& get_reason() const { return reason_; }
  // Whether the CPUs should be loaded until the next sample, to prove that they have recovered.
  bool needs_load_test() const { return needs_load_test_; }

 private:
  // Which of the latest samples exceeded a limit, and which exceeded twice that.
  class SampleHistory {
   public:
    void add_sample(bool is_outlier, bool is_severe);
    bool is_conclusive() const;

   private:
    std::bitset<20> outliers_;
    std::bitset<6> severe_outliers_;
  };

  SlowResource slow_resource_ = SlowResource::kNone;
  std::string reason_;
  SampleHistory all_samples_;
  // Without the disk, whose verdict moves no player.
  SampleHistory player_samples_;
  SampleHistory read_samples_;
  // Since the last sample that confirmed a verdict.
  Duration healthy_duration_{};
  // The verdicts since the node was last healthy for long.
  int verdict_count_ = 0;
  bool needs_load_test_ = false;
};

}  // namespace subspace
