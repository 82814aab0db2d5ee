#pragma once

#include "cluster/peer_network.h"
#include "history/history.h"
#include "scene/replica_table.h"
#include "scene/scene_statistics.h"
#include "scene/write_matcher.h"
#include "subspace/internal/feed.pb.h"

namespace subspace {

// What the feeds and the reads of one FeedServer share.
struct FeedServerContext {
  EventLoop& loop;
  PeerNetwork& network;
  History& history;
  ReplicaTable replicas;
  WriteMatcher matcher;
  SceneStatistics statistics;
};

}  // namespace subspace
