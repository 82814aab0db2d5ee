#pragma once

#include <deque>
#include <optional>

#include "history/history.h"
#include "node/node_context.h"
#include "scene/feed_server.h"

namespace subspace {

// Runs a FeedServer on each scene loop of a data node, for that loop's part of the shards. Its
// methods belong to the main loop.
class SceneServices {
 public:
  // Adds the readers to `history`, which must have no shard yet.
  SceneServices(NodeContext& node, History& history);

  // Of all loops, and a fraction of a second old.
  SceneStatistics get_statistics() const;
  // The result belongs to the scene loop of `shard`.
  HistoryReader& get_reader(ShardId shard);

 private:
  struct SceneLoop {
    explicit SceneLoop(HistoryReader& history_reader) : reader(history_reader) {}

    HistoryReader& reader;
    // Both belong to the scene loop.
    std::optional<FeedServer> server;
    std::optional<Timer> statistics_timer;
    SceneStatistics statistics;
  };

  const uint32_t shard_count_;
  std::deque<SceneLoop> loops_;
  TaskScope scope_;
};

}  // namespace subspace
