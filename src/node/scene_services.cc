#include "node/scene_services.h"

#include "common/shard_partition.h"

namespace subspace {
namespace {

constexpr Duration kStatisticsInterval = 200ms;

}  // namespace

SceneServices::SceneServices(NodeContext& node, History& history)
    : shard_count_(history.get_options().shard_count), scope_(node.loop) {
  for (LoopContext* context : node.scene_contexts) {
    SceneLoop& scene = loops_.emplace_back(history.add_reader(context->loop));
    // It precedes the reader's first batch of changes.
    context->run_task([this, &scene, context] {
      scene.server.emplace(context->network, scene.reader, shard_count_);
      scene.statistics_timer.emplace(context->loop, [this, &scene] {
        scope_.submit([&scene, statistics = scene.server->get_statistics()] {
          scene.statistics = statistics;
        });
      });
      scene.statistics_timer->start_periodic(kStatisticsInterval);
    });
  }
}

SceneStatistics SceneServices::get_statistics() const {
  SceneStatistics total;
  for (const SceneLoop& scene : loops_) total += scene.statistics;
  return total;
}

HistoryReader& SceneServices::get_reader(ShardId shard) {
  return loops_[get_reader_index(shard, shard_count_, loops_.size())].reader;
}

}  // namespace subspace
