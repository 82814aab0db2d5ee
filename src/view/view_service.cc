#include "view/view_service.h"

#include "view/feeds/feed_intake.h"
#include "view/player/player_viewer.h"
#include "view/reads/definition_reader.h"
#include "view/reads/vessel_reads.h"

namespace subspace {

// Routes what arrives from the feeds to the parts of the context.
struct ViewService::Components final : PeerHandler, FeedSet::Observer {
  Components(EventLoop& loop, PeerNetwork& peers, Router& router, const ClusterClock& clock,
             const v1::Settings& settings, const SolarSystem& system, const ViewOptions& options)
      : network(peers),
        context(loop, peers, router, clock, settings, system, options, *this),
        read_client(context, peers),
        reads(context, read_client) {
    network.set_handler(Service::kFeedClient, this);
  }
  ~Components() override { network.set_handler(Service::kFeedClient, nullptr); }

  bool on_message(Endpoint sender, std::string_view bytes) override {
    if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return false;
    for (internal::FeedUpdate& update : *message.mutable_updates()) {
      if (!intake.accept_update(sender.node, update)) return false;
    }
    if (message.has_lost_shard()) context.feeds.on_shard_lost(sender.node, message.lost_shard());
    if (message.has_read()) read_client.accept_response(std::move(*message.mutable_read()));
    return true;
  }

  void on_link_down(NodeId peer) override { context.feeds.on_link_down(peer); }

  void on_feed_opened(Feed& feed) override {
    context.subscriptions.on_feed_opened(feed);
    context.barriers.on_feed_opened(feed);
    context.cache.repeat_fetches(feed);
    // A watch that is loaded may have been waiting only for these shards to get a feed.
    context.barriers.on_feed_progress();
  }
  void reopen_subscription(Feed& feed, uint64_t subscription_id) override {
    context.subscriptions.reopen_subscription(feed, subscription_id);
  }
  void on_shard_released(uint64_t feed_id) override {
    context.subscriptions.on_shard_released(feed_id);
  }
  void on_feed_closed(uint64_t feed_id) override { context.subscriptions.on_feed_closed(feed_id); }
  void on_shards_excluded() override {
    context.subscriptions.on_shards_excluded();
    context.barriers.on_shards_excluded();
  }
  void on_visibility_changed(const LowWatermark::Changes& changes) override {
    context.cache.report_visibility_changes(changes);
  }
  void on_completeness_changed() override { context.completeness_signal.notify_all(); }
  size_t get_scene_count() const override { return context.statistics.scene_count; }
  bool is_reloading(uint64_t feed_id) const override {
    return context.subscriptions.is_reloading(feed_id);
  }

  PeerNetwork& network;
  ViewContext context;
  ReadClient read_client;
  VesselReads reads;
  DefinitionReader definitions{context, read_client};
  FeedIntake intake{context.loop, context.feeds, context.cache, context.subscriptions,
                    context.barriers};
  // Reused, to keep its memory.
  internal::FeedClientMessage message;
};

ViewService::ViewService(EventLoop& loop, PeerNetwork& network, Router& router,
                         const ClusterClock& clock, const v1::Settings& settings,
                         const SolarSystem& system, ViewOptions options)
    : components_(
          std::make_unique<Components>(loop, network, router, clock, settings, system, options)) {}

ViewService::~ViewService() = default;

std::unique_ptr<Viewer> ViewService::create_viewer(ViewerHost& host, ViewerFeatures features) {
  return std::make_unique<PlayerViewer>(components_->context, host, features);
}

void ViewService::report_frame_lateness(Duration lateness) {
  components_->context.quality.report_lateness(lateness);
}

void ViewService::get_vessel(VesselId vessel, UniverseTime time, ReplyCallback on_done) {
  components_->reads.get_vessel(vessel, time, std::move(on_done));
}

void ViewService::get_vessel_for_write(VesselId vessel, UniverseTime time, ReplyCallback on_done) {
  components_->reads.get_vessel(vessel, time, std::move(on_done), /*is_for_write=*/true);
}

void ViewService::finalize_refusal(const v1::Error& provisional, ReplyCallback on_done) {
  components_->reads.finalize_refusal(provisional, std::move(on_done));
}

void ViewService::list_vessels(const v1::ListVessels& request, UniverseTime time,
                               ReplyCallback on_done, const Searcher& searcher) {
  components_->reads.list_vessels(request, time, searcher, std::move(on_done));
}

void ViewService::find_approaches(const v1::FindApproaches& request, UniverseTime time,
                                  ReplyCallback on_done, const Searcher& searcher) {
  components_->reads.find_approaches(request, time, searcher, std::move(on_done));
}

void ViewService::read_definition(const DefinitionReference& definition,
                                  DefinitionCallback on_done) {
  components_->definitions.read_definition(definition, std::move(on_done));
}

void ViewService::list_versions(const v1::ListVersions& request, ReplyCallback on_done) {
  components_->reads.list_versions(request, std::move(on_done));
}

bool ViewService::is_complete() const { return components_->context.feeds.is_complete(); }

const DeliveryWaits& ViewService::get_delivery_waits() const {
  return components_->context.delivery_waits;
}

ViewStatistics ViewService::get_statistics() const {
  ViewContext& context = components_->context;
  ViewStatistics statistics = context.statistics;
  statistics.degraded_viewer_count = context.quality.count_degraded_viewers();
  for (const auto* queue : {&context.landings, &context.login_landings, &context.sync_landings,
                            &context.large_landings})
    statistics.queued_landing_count += queue->get_waiting_count();
  statistics.feed_count = context.feeds.get_feeds().size();
  statistics.opened_feed_count = context.feeds.get_opened_feed_count();
  return statistics;
}

}  // namespace subspace
