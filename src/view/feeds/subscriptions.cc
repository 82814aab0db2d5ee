#include "view/feeds/subscriptions.h"

#include "model/version.h"

namespace subspace {
namespace {

constexpr Milliseconds kWatchStep = 2min;
// With fewer members, a feed's estimate of the radius is mostly noise.
constexpr uint32_t kMinMemberLimitDivisor = 8;
// With this many beyond its share, the lowest estimate of 150 feeds still covers about the limit.
constexpr uint32_t kMaxExtraMemberCount = 10;

}  // namespace

Subscriptions::Subscriptions(FeedSet& feeds, VesselCache& cache, const SolarSystem& system,
                             uint32_t shard_count, ViewStatistics& statistics)
    : feeds_(feeds),
      cache_(cache),
      shard_count_(shard_count),
      statistics_(statistics),
      scene_index_(system) {}

SubscriptionPtr Subscriptions::open_scene(const Tube& tube, uint32_t member_limit,
                                          bool is_for_sync) {
  SubscriptionPtr scene = create_subscription(tube, member_limit);
  scene->is_for_sync = is_for_sync;
  scene_index_.insert_scene(scene->id, tube);
  for (auto& [id, feed] : feeds_.get_feeds()) open_on_feed(*scene, feed);
  ++statistics_.scene_count;
  ++statistics_.opened_scene_count;
  return scene;
}

std::vector<Subscription*> Subscriptions::find_scenes(const Motion& position, double radius_m,
                                                      UniverseTime time) const {
  std::vector<Subscription*> scenes;
  for (const SceneMatch& match :
       scene_index_.find_matches({position, radius_m, {time, time + 1ms}})) {
    scenes.push_back(subscriptions_.at(match.key));
  }
  return scenes;
}

SubscriptionPtr Subscriptions::watch_vessel(VesselId vessel, UniverseTime time) {
  // The offset spreads the renewals of one subspace over the step.
  const int64_t offset_ms = int64_t{get_slot(vessel).value} * 2;
  const UniverseTime start = time - Milliseconds(time.value + offset_ms) % kWatchStep;
  Subscription*& entry = watches_[{vessel, start}];
  if (entry != nullptr) return entry->shared_from_this();

  SubscriptionPtr watch = create_subscription({.interval = {start, start + 2 * kWatchStep}}, 0);
  entry = watch.get();
  watch->members.push_back({&cache_.add_membership(vessel), start});
  if (Feed* feed = feeds_.find_feed(vessel)) open_on_feed(*watch, *feed);
  ++statistics_.watch_count;
  return watch;
}

Subscription* Subscriptions::find_subscription(uint64_t id) const {
  const auto found = subscriptions_.find(id);
  return found == subscriptions_.end() ? nullptr : found->second;
}

bool Subscriptions::belongs_on_feed(const Subscription& subscription, const Feed& feed) const {
  return subscription.is_scene() || feeds_.find_feed(subscription.members[0].vessel->id) == &feed;
}

bool Subscriptions::is_reloading(uint64_t feed_id) const {
  return std::ranges::any_of(subscriptions_, [&](const auto& entry) {
    return entry.second->is_resumable &&
           std::ranges::count(entry.second->loading_feed_ids, feed_id) != 0;
  });
}

bool Subscriptions::apply_update(Feed& feed, const internal::FeedUpdate& update) {
  bool has_loaded = !update.shards().empty() && apply_lagging_scenes(feed, update);
  for (const uint64_t id : update.large_scene_ids()) {
    if (Subscription* scene = find_subscription(id)) {
      scene->has_large_query = true;
      scene->progress_signal.notify_all();
    }
  }
  for (const internal::LoadedSubscription& loaded : update.loaded_subscriptions()) {
    Subscription* subscription = find_subscription(loaded.subscription_id());
    if (subscription == nullptr) continue;
    std::erase(subscription->loading_feed_ids, feed.id);
    subscription->covered_radius_m = std::min(subscription->covered_radius_m, loaded.radius_m());
    has_loaded |= try_finish_loading(*subscription);
  }
  return has_loaded;
}

bool Subscriptions::try_finish_loading(Subscription& subscription) {
  if (!subscription.loading_feed_ids.empty() || !feeds_.covers_all_shards()) return false;
  subscription.is_resumable = true;
  subscription.has_large_query = false;
  subscription.is_for_sync = false;
  subscription.notify_load_change();
  return true;
}

bool Subscriptions::apply_lagging_scenes(Feed& feed, const internal::FeedUpdate& update) {
  std::vector<uint64_t> lagging_ids(update.lagging_scene_ids().begin(),
                                    update.lagging_scene_ids().end());
  std::ranges::sort(lagging_ids);
  std::vector<uint64_t> changed_ids;
  std::ranges::set_symmetric_difference(feed.lagging_scene_ids, lagging_ids,
                                        std::back_inserter(changed_ids));
  feed.lagging_scene_ids = std::move(lagging_ids);
  for (const uint64_t id : changed_ids) {
    Subscription* scene = find_subscription(id);
    if (scene == nullptr) continue;
    if (std::erase(scene->lagging_feed_ids, feed.id) == 0)
      scene->lagging_feed_ids.push_back(feed.id);
    scene->notify_load_change();
  }
  return !changed_ids.empty();
}

bool Subscriptions::apply_runs(const Feed& feed, std::span<const FeedRun> runs, MonotonicTime now) {
  constexpr size_t kBatchSize = 12;
  for (size_t index = 0; index < runs.size(); ++index) {
    if (index % kBatchSize == 0)
      cache_.prefetch_runs(runs.subspan(index, std::min(kBatchSize, runs.size() - index)), now);
    const FeedRun& run = runs[index];
    if (feeds_.find_feed(run.header.vessel) != &feed) continue;
    Subscription* scene = run.header.cause == RunCause::kContact
                              ? find_subscription(run.header.subscription_id)
                              : nullptr;
    if (scene != nullptr) {
      scene->members.push_back({&cache_.add_membership(run.header.vessel), run.header.time});
      scene->change_signal.notify_all();
    }
    if (!cache_.apply_run(run, now)) return false;
  }
  return true;
}

void Subscriptions::on_feed_opened(Feed& feed) {
  for (const auto& [id, subscription] : subscriptions_) {
    if (!belongs_on_feed(*subscription, feed)) continue;
    feed.reopening_ids->push_back(id);
    subscription->loading_feed_ids.push_back(feed.id);
    subscription->notify_load_change();
  }
  // The last is sent first, and a data node appends memberships in the order of their ids.
  std::ranges::sort(*feed.reopening_ids, std::greater());
}

void Subscriptions::reopen_subscription(Feed& feed, uint64_t id) {
  if (const Subscription* subscription = find_subscription(id))
    add_open_request(*subscription, feed).set_is_reopened(!subscription->tables.empty());
}

void Subscriptions::on_shard_released(uint64_t feed_id) {
  for (const auto& [id, subscription] : subscriptions_) {
    if (std::ranges::count(subscription->loading_feed_ids, feed_id) != 0)
      subscription->is_resumable = false;
  }
}

void Subscriptions::on_feed_closed(uint64_t feed_id) {
  for (const auto& [id, subscription] : subscriptions_) {
    std::erase(subscription->loading_feed_ids, feed_id);
    std::erase(subscription->lagging_feed_ids, feed_id);
  }
}

void Subscriptions::on_shards_excluded() {
  for (const auto& [id, subscription] : subscriptions_) try_finish_loading(*subscription);
}

SubscriptionPtr Subscriptions::create_subscription(const Tube& tube, uint32_t member_limit) {
  SubscriptionPtr subscription(new Subscription, [this](Subscription* closed) {
    close_subscription(*closed);
    delete closed;
  });
  subscription->id = ++last_subscription_id_;
  subscription->tube = tube;
  subscription->member_limit = member_limit;
  subscription->covered_radius_m = tube.radius_m;
  // Loading it reads everything that the feeds have applied by now.
  subscription->confirmed_barrier_id = feeds_.get_passed_barrier_id();
  subscriptions_[subscription->id] = subscription.get();
  return subscription;
}

void Subscriptions::close_subscription(Subscription& subscription) {
  subscriptions_.erase(subscription.id);
  if (subscription.is_scene()) {
    scene_index_.erase_scene(subscription.id);
    for (auto& [id, feed] : feeds_.get_feeds()) {
      feeds_.get_request(feed).add_closed_subscription_ids(subscription.id);
    }
    --statistics_.scene_count;
  } else {
    const VesselId vessel = subscription.members[0].vessel->id;
    watches_.erase({vessel, subscription.tube.interval.start});
    if (Feed* feed = feeds_.find_feed(vessel)) {
      feeds_.get_request(*feed).add_closed_subscription_ids(subscription.id);
    }
    --statistics_.watch_count;
  }
  for (const Subscription::Member& member : subscription.members) {
    cache_.remove_membership(*member.vessel);
  }
}

void Subscriptions::open_on_feed(Subscription& subscription, Feed& feed) {
  subscription.loading_feed_ids.push_back(feed.id);
  add_open_request(subscription, feed);
}

internal::OpenSubscription& Subscriptions::add_open_request(const Subscription& subscription,
                                                            Feed& feed) {
  internal::OpenSubscription& request = *feeds_.get_request(feed).add_opened_subscriptions();
  request.set_subscription_id(subscription.id);
  request.set_start_time(subscription.tube.interval.start.value);
  request.set_end_time(subscription.tube.interval.end.value);
  for (const Subscription::Member& member : subscription.members) {
    if (feeds_.find_feed(member.vessel->id) == &feed)
      request.add_vessel_ids(member.vessel->id.value);
  }
  if (!subscription.is_scene()) return request;

  encode_motion(subscription.tube.reference, *request.mutable_centre());
  request.set_centre_epoch(subscription.tube.reference.epoch.value);
  request.set_radius_m(subscription.covered_radius_m);
  request.set_is_for_sync(subscription.is_for_sync);
  request.set_is_resumable(subscription.is_resumable);
  const uint64_t share = subscription.member_limit * feed.shards.size() / shard_count_;
  request.set_member_limit(std::clamp<uint64_t>(
      subscription.member_limit / kMinMemberLimitDivisor + 1, share, share + kMaxExtraMemberCount));
  return request;
}

}  // namespace subspace
