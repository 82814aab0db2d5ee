#pragma once

#include <algorithm>
#include <vector>

#include "cluster/peer_network.h"
#include "history/reads/history_reader.h"
#include "scene/matching/write_matcher.h"
#include "scene/replica_table.h"
#include "scene/scene_statistics.h"
#include "scene/stream/member_directory.h"
#include "subspace/internal/feed.pb.h"

namespace subspace {

// What the feeds and the reads of one FeedServer share.
struct FeedServerContext {
  // Feeds and answers wait while this holds, so that a Raft message queues behind little.
  bool is_link_busy(Endpoint gateway) const {
    return network.get_queued_bytes(gateway) >= congestion_bytes;
  }

  EventLoop& loop;
  PeerNetwork& network;
  HistoryReader& history;
  ReplicaTable replicas;
  WriteMatcher matcher;
  MemberDirectory members;
  // Of the newest write to any shard.
  ClusterTime write_log_time;
  SceneStatistics statistics;
  const size_t congestion_bytes = std::min(network.get_congestion_bytes(), size_t{512} << 10);
};

}  // namespace subspace
