#pragma once

#include <cstdint>
#include <span>

namespace subspace {

// A data node at shed level L asks L in kMaxShedLevel gateway loops to read other replicas.
inline constexpr uint8_t kMaxShedLevel = 8;

struct FeedLoad {
  // The busy share of the node's busiest scene loop. It includes the time that a host withholds.
  double utilization = 0;
  uint8_t shed_level = 0;
  // As Router::has_slow_feeds().
  bool is_slow = false;
};

// The next shed level of a node. `partners` serve the same shards, and would get its feeds. It
// sheds only what they have the capacity for. See journal/decisions/feed-shedding.md.
uint8_t choose_shed_level(const FeedLoad& local, std::span<const FeedLoad> partners);

}  // namespace subspace
