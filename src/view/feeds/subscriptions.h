#pragma once

#include <map>
#include <memory>
#include <vector>

#include "index/scene_index.h"
#include "view/cache/vessel_cache.h"
#include "view/view_options.h"

namespace subspace {

class SceneTable;

// A scene or a watch. It is open on the feeds for as long as a SubscriptionPtr refers to it.
struct Subscription : std::enable_shared_from_this<Subscription> {
  struct Member {
    HeldVessel* vessel;
    UniverseTime first_contact;
  };

  bool is_scene() const { return member_limit > 0; }
  bool is_current() const { return loading_feed_ids.empty() && lagging_feed_ids.empty(); }
  void notify_load_change() {
    change_signal.notify_all();
    progress_signal.notify_all();
  }
  bool is_crowded() const { return covered_radius_m < tube.radius_m; }

  bool is_large(const ViewOptions& options) const {
    return has_large_query || members.size() > options.max_small_scene_size;
  }
  // Each viewer and each table holds one reference.
  size_t estimate_viewer_count() const { return weak_from_this().use_count() - tables.size(); }

  uint64_t id = 0;
  // A watch uses only the interval.
  Tube tube;
  uint32_t member_limit = 0;
  // Every vessel that comes this close to the centre is a member. It only shrinks.
  double covered_radius_m = 0;
  // Append-only. A vessel is repeated when its first contact becomes earlier.
  std::vector<Member> members;
  std::vector<uint64_t> loading_feed_ids;
  // The feeds on which a write to a member may have waited too long for credit.
  std::vector<uint64_t> lagging_feed_ids;
  // It has loaded, and no shard has since left a feed on which it was loading.
  bool is_resumable = false;
  // Until it has loaded: a feed has queued it behind the queries of all small scenes.
  bool has_large_query = false;
  // Until it has loaded: only syncs await it, so its queries have a lower priority.
  bool is_for_sync = false;
  // The newest barrier that named this subscription, and the newest that it is known to reflect.
  uint64_t named_barrier_id = 0;
  uint64_t confirmed_barrier_id = 0;
  // Scenes: a barrier that was sent after the scene had loaded. Zero until a landing needs it.
  uint64_t loaded_barrier_id = 0;
  // Notified when any of the above changes, in scenes only.
  Signal change_signal;
  // Notified when it has loaded or is confirmed. Landings wait here, so that members and other
  // subscriptions do not wake them.
  Signal progress_signal;
  // Each adds and removes itself.
  std::vector<SceneTable*> tables;
};

using SubscriptionPtr = std::shared_ptr<Subscription>;

// The scenes and watches of one gateway, which it keeps open on whatever feeds there are.
class Subscriptions {
 public:
  Subscriptions(FeedSet& feeds, VesselCache& cache, const SolarSystem& system, uint32_t shard_count,
                ViewStatistics& statistics);

  SubscriptionPtr open_scene(const Tube& tube, uint32_t member_limit, bool is_for_sync);
  // The open scenes that are within `radius_m` of `position` at `time`.
  std::vector<Subscription*> find_scenes(const Motion& position, double radius_m,
                                         UniverseTime time) const;

  // A shared watch whose window contains `time` and at least the next two minutes. After its window
  // it is still correct, but every new version costs a fetch.
  SubscriptionPtr watch_vessel(VesselId vessel, UniverseTime time);

  Subscription* find_subscription(uint64_t id) const;
  size_t get_size() const { return subscriptions_.size(); }
  // A scene that has loaded is unloaded again while one of its feeds moves or lags.
  bool is_loaded(const Subscription& subscription) const {
    return subscription.is_current() && feeds_.covers_all_shards();
  }

  bool belongs_on_feed(const Subscription& subscription, const Feed& feed) const;
  // As FeedSet::Observer defines it.
  bool is_reloading(uint64_t feed_id) const;
  // Returns false if a run is malformed.
  bool apply_runs(const Feed& feed, std::span<const FeedRun> runs, MonotonicTime now);
  // Follows the update's runs. Returns true if a subscription has become loaded.
  bool apply_update(Feed& feed, const internal::FeedUpdate& update);
  void on_feed_opened(Feed& feed);
  void reopen_subscription(Feed& feed, uint64_t id);
  void on_shard_released(uint64_t feed_id);
  void on_feed_closed(uint64_t feed_id);
  void on_shards_excluded();

 private:
  // Returns false if `subscription` still awaits a feed.
  bool try_finish_loading(Subscription& subscription);
  bool apply_lagging_scenes(Feed& feed, const internal::FeedUpdate& update);
  SubscriptionPtr create_subscription(const Tube& tube, uint32_t member_limit);
  void close_subscription(Subscription& subscription);
  void open_on_feed(Subscription& subscription, Feed& feed);
  internal::OpenSubscription& add_open_request(const Subscription& subscription, Feed& feed);

  FeedSet& feeds_;
  VesselCache& cache_;
  uint32_t shard_count_;
  ViewStatistics& statistics_;
  HashMap<uint64_t, Subscription*> subscriptions_;
  uint64_t last_subscription_id_ = 0;
  SceneIndex scene_index_;
  // By vessel and start of the window.
  HashMap<std::pair<VesselId, UniverseTime>, Subscription*> watches_;
};

}  // namespace subspace
