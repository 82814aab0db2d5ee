#include "scene/feed_server.h"

#include <map>

#include "scene/reads/read_server.h"
#include "scene/served_feed.h"

namespace subspace {

struct FeedServer::Components {
  Components(EventLoop& loop, PeerNetwork& network, HistoryReader& history, uint32_t shard_count)
      : context{loop, network, history, ReplicaTable(loop, shard_count),
                WriteMatcher(loop, history.get_solar_system(), shard_count)},
        reads(context, [this](Endpoint gateway, ShardId shard) { abandon_shard(gateway, shard); }),
        feeds_by_shard(shard_count) {}

  bool handle_feed_request(Endpoint gateway, const internal::FeedRequest& request);
  // Makes `gateway` move `shard`, and with it the retries of its reads, to another replica.
  void abandon_shard(Endpoint gateway, ShardId shard);
  // Destroys the feeds that have ended, and rebuilds `feeds_by_shard`.
  void index_feeds();

  FeedServerContext context;
  ReadServer reads;
  std::map<std::pair<Endpoint, uint64_t>, ServedFeed> feeds;
  std::vector<std::vector<ServedFeed*>> feeds_by_shard;
  std::string difference_buffer;
};

bool FeedServer::Components::handle_feed_request(Endpoint gateway,
                                                 const internal::FeedRequest& request) {
  const std::pair key(gateway, request.feed_id());
  const auto& opened_shards = request.opened_shards();
  if (!opened_shards.empty()) {
    if (feeds.contains(key)) return false;
    feeds.try_emplace(key, context, gateway, request.feed_id(),
                      std::vector<ShardId>(opened_shards.begin(), opened_shards.end()),
                      ClusterTime(request.resume_time()));
  }
  // The feed may have ended while the request was in flight.
  const auto feed = feeds.find(key);
  const bool is_valid = feed == feeds.end() || feed->second.handle_request(request);
  if (!opened_shards.empty() || !request.closed_shards().empty()) index_feeds();
  return is_valid;
}

void FeedServer::Components::abandon_shard(Endpoint gateway, ShardId shard) {
  for (auto& [key, feed] : feeds) {
    if (key.first == gateway) feed.abandon_shard(shard);
  }
  index_feeds();
}

void FeedServer::Components::index_feeds() {
  std::erase_if(feeds, [](const auto& entry) { return entry.second.get_shards().empty(); });
  for (std::vector<ServedFeed*>& shard_feeds : feeds_by_shard) shard_feeds.clear();
  for (auto& [key, feed] : feeds) {
    for (const ShardId shard : feed.get_shards()) feeds_by_shard[shard.value].push_back(&feed);
  }
}

FeedServer::FeedServer(PeerNetwork& network, HistoryReader& history, uint32_t shard_count)
    : components_(std::make_unique<Components>(history.get_loop(), network, history, shard_count)) {
  history.set_observer(this);
  network.set_handler(Service::kFeedServer, this);
}

FeedServer::~FeedServer() {
  components_->context.history.set_observer(nullptr);
  components_->context.network.set_handler(Service::kFeedServer, nullptr);
}

void FeedServer::on_shard_opened(ShardId shard, ReadableShard& replica) {
  components_->context.replicas.add_replica(shard, replica);
}

void FeedServer::on_shard_closed(ShardId shard) {
  for (ServedFeed* feed : components_->feeds_by_shard[shard.value]) feed->abandon_shard(shard);
  components_->index_feeds();
  components_->context.replicas.remove_replica(shard);
}

void FeedServer::prefetch_vessel(VesselId vessel, PrefetchStage stage) const {
  components_->context.members.prefetch_member(vessel, stage);
  components_->context.matcher.prefetch_vessel(vessel, stage);
}

bool FeedServer::is_streamed(VesselId vessel) const {
  return components_->context.members.find_first_member(vessel) != nullptr;
}

void FeedServer::on_version_appended(ShardId shard, const VersionPtr& version,
                                     const VersionFields* previous, const OrbitBand* band) {
  FeedServerContext& context = components_->context;
  context.write_log_time = context.replicas.find_replica(shard)->get_log_time();
  AppliedWrite write(shard, version, previous, context.write_log_time,
                     components_->difference_buffer);
  for (Member* member = context.members.find_first_member(version->vessel); member != nullptr;
       member = member->next) {
    member->table.add_write(*member, write);
  }
  context.matcher.add_write(*version, context.write_log_time, band);
}

void FeedServer::on_entry_applied(ShardId shard) {
  for (ServedFeed* feed : components_->feeds_by_shard[shard.value]) feed->on_entry_applied();
}

SceneStatistics FeedServer::get_statistics() const {
  SceneStatistics statistics = components_->context.statistics;
  statistics.feed_count = components_->feeds.size();
  statistics.match_query_count = components_->context.matcher.get_query_count();
  statistics.store_reads = components_->context.history.get_read_counters();
  return statistics;
}

bool FeedServer::on_message(Endpoint sender, std::string_view message) {
  internal::FeedServerMessage parsed;
  if (!parsed.ParseFromArray(message.data(), static_cast<int>(message.size()))) return false;
  if (parsed.has_read()) return components_->reads.handle_request(sender, parsed.read());
  return parsed.has_feed() && components_->handle_feed_request(sender, parsed.feed());
}

void FeedServer::on_link_down(NodeId peer) {
  std::erase_if(components_->feeds,
                [&](const auto& entry) { return entry.first.first.node == peer; });
  components_->index_feeds();
  components_->reads.on_link_down(peer);
}

}  // namespace subspace
