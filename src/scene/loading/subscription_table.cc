#include "scene/loading/subscription_table.h"

#include <algorithm>
#include <cmath>

#include "common/time_slice.h"

namespace subspace {
namespace {

constexpr size_t kRemovalsPerStep = 128;

}  // namespace

SubscriptionTable::SubscriptionTable(FeedServerContext& context, const std::vector<ShardId>& shards,
                                     FeedOutput& output, MemberTable& members)
    : context_(context),
      shards_(shards),
      output_(output),
      members_(members),
      release_timer_(
          context.loop, [this] { release_closed_scenes(); }, SchedulingClass::kLanding) {}

SubscriptionTable::~SubscriptionTable() {
  SceneStatistics& statistics = context_.statistics;
  for (auto& [id, subscription] : subscriptions_) {
    stop_matching(subscription);
    --(subscription.is_scene() ? statistics.scene_count : statistics.watch_count);
    statistics.member_count -= subscription.members.size();
  }
  for (const ClosedScene& scene : closed_scenes_) statistics.member_count -= scene.members.size();
}

bool SubscriptionTable::is_served(VesselId vessel) const {
  return std::ranges::binary_search(shards_, context_.replicas.get_vessel_shard(vessel));
}

ServedSubscription* SubscriptionTable::open_subscription(
    const internal::OpenSubscription& request) {
  const uint64_t id = request.subscription_id();
  const bool is_scene = request.has_centre();
  const Tube tube{decode_motion(request.centre(), UniverseTime(request.centre_epoch())),
                  request.radius_m(),
                  {UniverseTime(request.start_time()), UniverseTime(request.end_time())}};
  if (id == 0 || subscriptions_.contains(id) || tube.interval.is_empty() ||
      is_scene != (request.member_limit() > 0))
    return nullptr;
  if (is_scene && (!context_.history.get_solar_system().find_body(tube.reference.body) ||
                   !std::isfinite(tube.radius_m) || tube.radius_m < 0))
    return nullptr;

  ServedSubscription& subscription = subscriptions_[id];
  subscription = {.id = id, .tube = tube, .member_limit = request.member_limit()};
  subscription.contact_count = request.vessel_ids_size();
  ++(is_scene ? context_.statistics.scene_count : context_.statistics.watch_count);
  for (const uint64_t vessel : request.vessel_ids())
    add_member(subscription, VesselId(vessel), kEndOfTime);
  return &subscription;
}

ServedSubscription* SubscriptionTable::find_subscription(uint64_t id) {
  const auto found = subscriptions_.find(id);
  return found == subscriptions_.end() ? nullptr : &found->second;
}

void SubscriptionTable::close_subscription(uint64_t id) {
  ServedSubscription* subscription = find_subscription(id);
  if (subscription == nullptr) return;
  stop_matching(*subscription);
  --(subscription->is_scene() ? context_.statistics.scene_count : context_.statistics.watch_count);
  remove_memberships(id, subscription->members);
  if (!subscription->members.empty()) {
    closed_scenes_.push_back({id, std::move(subscription->members)});
    if (!release_timer_.is_running()) release_timer_.start(0ms);
  }
  subscriptions_.erase(id);
}

bool SubscriptionTable::add_member(ServedSubscription& subscription, VesselId vessel,
                                   UniverseTime first_contact) {
  SceneMembership membership{subscription.id, subscription.tube.interval, first_contact};
  if (subscription.is_scene()) membership.size_class = subscription.get_size_class();
  const Member::Change change = members_.add_membership(vessel, membership);
  if (change == Member::Change::kAdded) {
    subscription.members.push_back(vessel);
    ++context_.statistics.member_count;
  }
  return change != Member::Change::kNone;
}

void SubscriptionTable::add_contact(ServedSubscription& scene, const VesselContact& contact) {
  const auto [vessel, first_contact] = contact;
  if (!is_served(vessel)) return;
  auto* resuming = std::get_if<ServedSubscription::Resuming>(&scene.state);
  if (resuming != nullptr && resuming->held_contacts) {
    UniverseTime& time = resuming->held_contacts->try_emplace(vessel, first_contact).first->second;
    time = std::min(time, first_contact);
    return;
  }
  if (!add_member(scene, vessel, first_contact)) return;
  members_.add_contact(vessel, scene.id, first_contact);
  // A replayed write may precede the resume timestamp, so its contact belongs to the load.
  if (resuming != nullptr) members_.send_unsent_writes(vessel);
}

void SubscriptionTable::match_writes(ServedSubscription& scene, const Tube& tube) {
  const auto on_contact = [this, id = scene.id](VesselId vessel, UniverseTime first_contact) {
    add_contact(subscriptions_.at(id), {vessel, first_contact});
  };
  scene.matcher_keys.push_back(context_.matcher.add_scene(tube, on_contact));
}

void SubscriptionTable::stop_matching(ServedSubscription& scene) {
  for (const uint64_t key : scene.matcher_keys) context_.matcher.remove_scene(key);
  scene.matcher_keys.clear();
}

// A member is queued under its smallest scene, so a late one may be in any scene at least as large.
void SubscriptionTable::report_lagging_scenes(ClusterTime log_time) {
  ClusterTime resume_timestamp = members_.get_queued_time();
  const ClusterTime min_time = std::min(resume_timestamp, log_time - lag::kMaxQueuedSettlementLag);
  SizeClass lagging_class = 0;
  for (; lagging_class <= kMaxSizeClass; ++lagging_class) {
    const ClusterTime class_time = members_.get_resume_timestamp(lagging_class);
    if (class_time < min_time) break;
    resume_timestamp = class_time;
  }
  internal::FeedUpdate& update = output_.get_update();
  update.set_non_lagging_resume_timestamp(resume_timestamp.value);
  if (lagging_class > kMaxSizeClass) return;

  const auto is_lagging = [&](const ServedSubscription& subscription) {
    if (subscription.is_scene()) return subscription.get_size_class() >= lagging_class;
    return std::ranges::any_of(subscription.members, [&](VesselId vessel) {
      const UnsentWrite& unsent = members_.find_member(vessel)->unsent;
      return unsent.version && unsent.first_log_time < resume_timestamp;
    });
  };
  for (const auto& [id, subscription] : subscriptions_) {
    if (is_lagging(subscription)) update.add_lagging_scene_ids(id);
  }
}

void SubscriptionTable::remove_memberships(uint64_t id, std::vector<VesselId>& members) {
  const auto removed = std::span(members).last(std::min(members.size(), kRemovalsPerStep));
  members_.prefetch_memberships(removed);
  for (const VesselId vessel : removed) members_.remove_membership(vessel, id);
  context_.statistics.member_count -= removed.size();
  members.resize(members.size() - removed.size());
}

void SubscriptionTable::release_closed_scenes() {
  for (const TimeSlice slice(context_.loop); !closed_scenes_.empty();) {
    ClosedScene& scene = closed_scenes_.front();
    remove_memberships(scene.id, scene.members);
    if (scene.members.empty()) closed_scenes_.pop_front();
    if (slice.has_expired()) return release_timer_.start(0ms);
  }
}

}  // namespace subspace
