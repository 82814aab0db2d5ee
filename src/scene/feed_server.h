#pragma once

#include <memory>

#include "cluster/peer_network.h"
#include "history/reads/history_reader.h"
#include "scene/scene_statistics.h"

namespace subspace {

// Serves feeds and one-shot reads from the replicas of one HistoryReader, on that reader's loop. It
// registers itself as the reader's observer and as the handler of Service::kFeedServer. The
// constructor's arguments must outlive it.
class FeedServer final : public ShardObserver, private PeerHandler {
 public:
  FeedServer(PeerNetwork& network, HistoryReader& history, uint32_t shard_count);
  ~FeedServer() override;

  void on_shard_opened(ShardId shard, ReadableShard& replica) override;
  void on_shard_closed(ShardId shard) override;
  void prefetch_vessel(VesselId vessel, PrefetchStage stage) const override;
  bool is_streamed(VesselId vessel) const override;
  void on_version_appended(ShardId shard, const VersionPtr& version, const VersionFields* previous,
                           const OrbitBand* band) override;
  void on_entry_applied(ShardId shard) override;

  SceneStatistics get_statistics() const;

 private:
  struct Components;

  bool on_message(Endpoint sender, std::string_view message) override;
  void on_link_down(NodeId peer) override;

  std::unique_ptr<Components> components_;
};

}  // namespace subspace
