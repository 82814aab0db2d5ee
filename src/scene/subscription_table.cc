#include "scene/subscription_table.h"

#include <algorithm>
#include <cmath>

#include "common/path_counter.h"
#include "scene/boundary_tubes.h"

namespace subspace {
namespace {

constexpr size_t kMaxRunningJobs = 256;
// A slice that has waited is longer, so that a feed keeps its rate when the loop's iterations are
// long.
constexpr int64_t kMinScenesPerSlice = 2;
constexpr int64_t kMaxScenesPerSlice = 64;
constexpr Duration kWaitPerScene = 2ms;
constexpr size_t kContactsPerSlice = 192;
constexpr size_t kFetchesPerSlice = 32;
// Each takes about as long as four queries, because the gateway's views are incomplete meanwhile.
constexpr size_t kResumedScenesPerStep = 48;
constexpr size_t kReplayedEntriesPerStep = 256;
constexpr Duration kCongestionDelay = 2ms;
// A scene comes with the recorded versions of this much of its window, which a landing needs.
constexpr Milliseconds kInitialReplay = 1s;

}  // namespace

SubscriptionTable::SubscriptionTable(FeedServerContext& context, const std::vector<ShardId>& shards,
                                     FeedOutput& output, MemberTable& members,
                                     Callback<void(Status)> on_failure)
    : context_(context),
      shards_(shards),
      output_(output),
      members_(members),
      on_failure_(std::move(on_failure)),
      slice_timer_(
          context.loop, [this] { run_slice(); }, SchedulingClass::kLanding),
      scope_(context.loop) {}

SubscriptionTable::~SubscriptionTable() {
  for (const auto& [id, subscription] : subscriptions_) release_subscription(subscription);
}

bool SubscriptionTable::open_subscription(const internal::OpenSubscription& request,
                                          bool is_urgent) {
  const uint64_t id = request.subscription_id();
  const bool is_scene = request.has_centre();
  const Tube tube{decode_motion(request.centre(), UniverseTime(request.centre_epoch())),
                  request.radius_m(),
                  {UniverseTime(request.start_time()), UniverseTime(request.end_time())}};
  if (id == 0 || subscriptions_.contains(id) || tube.interval.is_empty()) return false;
  if (is_scene &&
      (!context_.history.get_solar_system().find_body(tube.reference.body) ||
       !std::isfinite(tube.radius_m) || tube.radius_m < 0 || request.member_limit() == 0)) {
    return false;
  }

  Subscription& subscription = subscriptions_[id] = {.tube = tube, .is_scene = is_scene};
  ++(is_scene ? context_.statistics.scene_count : context_.statistics.watch_count);
  for (const uint64_t vessel : request.vessel_ids()) {
    add_member(id, subscription, VesselId(vessel), kEndOfTime);
  }
  if (is_scene) {
    subscription.search = std::make_unique<RadiusSearch>(tube.radius_m, request.member_limit());
    if (request.is_resumable() && !is_loading_started_) {
      resumption_.scene_ids.push_back(id);
    } else {
      (is_urgent ? urgent_loads_ : background_loads_).push_back(id);
    }
    schedule_slice();
  } else {
    report_loaded(id, 0);
  }
  return true;
}

void SubscriptionTable::close_subscription(uint64_t id) {
  const auto found = subscriptions_.find(id);
  if (found == subscriptions_.end()) return;
  members_.prefetch_memberships(found->second.members);
  for (const VesselId vessel : found->second.members) members_.remove_membership(vessel, id);
  release_subscription(found->second);
  subscriptions_.erase(found);
}

void SubscriptionTable::add_fetch(const internal::Fetch& fetch) {
  fetches_.push_back({VesselId(fetch.vessel_id()),
                      {UniverseTime(fetch.start_time()), UniverseTime(fetch.end_time())}});
  schedule_slice();
}

void SubscriptionTable::start_loading(std::optional<ClusterTime> resume_time) {
  if (resume_time) {
    resumption_.start_time = *resume_time;
  } else {
    query_resumable_scenes();
  }
  is_loading_started_ = true;
  schedule_slice();
}

void SubscriptionTable::send_deferred_writes(uint64_t id) {
  const auto found = subscriptions_.find(id);
  if (found == subscriptions_.end()) return;
  const Subscription& subscription = found->second;
  if (subscription.matcher_key != 0)
    context_.matcher.match_deferred_writes(subscription.matcher_key);
  for (const BoundaryScene& scene : subscription.boundary_scenes) {
    if (scene.matcher_key != 0) context_.matcher.match_deferred_writes(scene.matcher_key);
  }
  members_.send_unsent_writes(subscription.members);
}

bool SubscriptionTable::is_served(VesselId vessel) const {
  return std::ranges::binary_search(shards_, context_.replicas.get_vessel_shard(vessel));
}

void SubscriptionTable::release_subscription(const Subscription& subscription) {
  if (subscription.matcher_key != 0) context_.matcher.remove_scene(subscription.matcher_key);
  for (const BoundaryScene& scene : subscription.boundary_scenes) {
    if (scene.matcher_key != 0) context_.matcher.remove_scene(scene.matcher_key);
  }
  --(subscription.is_scene ? context_.statistics.scene_count : context_.statistics.watch_count);
  context_.statistics.member_count -= subscription.members.size();
}

bool SubscriptionTable::add_member(uint64_t id, Subscription& subscription, VesselId vessel,
                                   UniverseTime contact) {
  const auto change = members_.add_membership(vessel, id, subscription.tube.interval, contact);
  if (change == MemberTable::Change::kAdded) {
    subscription.members.push_back(vessel);
    ++context_.statistics.member_count;
  }
  return change != MemberTable::Change::kNone;
}

void SubscriptionTable::on_contact(uint64_t id, VesselId vessel, UniverseTime first_contact) {
  if (!is_served(vessel) || !add_member(id, subscriptions_.at(id), vessel, first_contact)) return;
  members_.send_contact(vessel, id, first_contact);
  output_.request_batched_flush();
}

void SubscriptionTable::schedule_slice() {
  const bool has_work = !fetches_.empty() || !urgent_loads_.empty() || !background_loads_.empty() ||
                        !resumption_.scene_ids.empty();
  if (has_work && is_loading_started_ && running_job_count_ < kMaxRunningJobs &&
      !slice_timer_.is_running()) {
    slice_requested_at_ = context_.loop.get_time();
    slice_timer_.start(0ms);
  }
}

void SubscriptionTable::run_slice() {
  if (output_.is_congested()) return slice_timer_.start(kCongestionDelay);
  const int64_t max_count =
      std::clamp((context_.loop.get_time() - slice_requested_at_) / kWaitPerScene,
                 kMinScenesPerSlice, kMaxScenesPerSlice);
  for (int64_t count = 0; count < max_count && !fetches_.empty() && !output_.is_congested();
       count += kMinScenesPerSlice)
    start_fetches();
  for (int64_t count = 0; count < max_count && !resumption_.scene_ids.empty(); ++count)
    continue_resumption();
  for (int64_t count = 0; count < max_count && !output_.is_congested(); ++count) {
    std::deque<uint64_t>& loads = urgent_loads_.empty() ? background_loads_ : urgent_loads_;
    if (loads.empty()) break;
    const uint64_t id = loads.front();
    loads.pop_front();
    if (subscriptions_.contains(id)) continue_load(id);
  }
  schedule_slice();
}

void SubscriptionTable::start_fetches() {
  std::vector<MemberRead> reads;
  for (; !fetches_.empty() && reads.size() < kFetchesPerSlice; fetches_.pop_front()) {
    if (is_served(fetches_.front().vessel)) reads.push_back(fetches_.front());
  }
  ++running_job_count_;
  members_.send_versions(reads, [this](const Status& status) { finish_job(status); });
  output_.request_flush();
}

void SubscriptionTable::continue_resumption() {
  const MatchLog& log = context_.matcher.get_log();
  if (!log.is_complete_from(resumption_.start_time)) return query_resumable_scenes();
  if (resumption_.added_scene_count < resumption_.scene_ids.size()) return add_resumed_scenes();

  uint64_t& index = resumption_.next_log_index;
  const uint64_t end = std::min(index + kReplayedEntriesPerStep, resumption_.end_log_index);
  for (; index < end; ++index) {
    const MatchLog::Entry& entry = log.get_entry(index);
    if (is_served(entry.vessel)) context_.matcher.replay_entry(entry, resumption_.matcher_keys);
  }
  if (index < resumption_.end_log_index) return;
  for (const uint64_t id : resumption_.scene_ids) {
    const auto found = subscriptions_.find(id);
    if (found == subscriptions_.end()) continue;
    found->second.search.reset();
    report_loaded(id, found->second.tube.radius_m);
  }
  resumption_ = {};
}

void SubscriptionTable::add_resumed_scenes() {
  size_t& count = resumption_.added_scene_count;
  const size_t end = std::min(count + kResumedScenesPerStep, resumption_.scene_ids.size());
  for (; count < end; ++count) {
    uint64_t& id = resumption_.scene_ids[count];
    const auto found = subscriptions_.find(id);
    if (found == subscriptions_.end()) continue;
    Subscription& scene = found->second;
    if (make_boundary_tubes(context_.history.get_solar_system(), scene.tube).empty()) {
      scene.matcher_key = resumption_.matcher_keys.emplace_back(add_to_matcher(id, scene.tube));
    } else {
      // These are few enough to query again.
      background_loads_.push_back(std::exchange(id, 0));
    }
  }
  resumption_.next_log_index = context_.matcher.get_log().find_index(resumption_.start_time);
  resumption_.end_log_index = context_.matcher.get_log().get_end_index();
}

void SubscriptionTable::query_resumable_scenes() {
  for (const uint64_t id : resumption_.scene_ids) {
    const auto found = subscriptions_.find(id);
    if (found == subscriptions_.end()) continue;
    SUBSPACE_COUNT_PATH("scene_queried_again");
    if (const uint64_t key = std::exchange(found->second.matcher_key, 0))
      context_.matcher.remove_scene(key);
    background_loads_.push_back(id);
  }
  resumption_ = {};
}

void SubscriptionTable::continue_load(uint64_t id) {
  Subscription& subscription = subscriptions_.at(id);
  ++running_job_count_;
  if (subscription.matcher_key != 0) return send_contacts(id);
  subscription.matcher_key = add_to_matcher(id, subscription.tube);
  for (const Tube& tube :
       make_boundary_tubes(context_.history.get_solar_system(), subscription.tube))
    subscription.boundary_scenes.push_back({tube});
  query_scene(id);
}

// A tube enters the matcher before the history is queried, so no write falls between the two.
uint64_t SubscriptionTable::add_to_matcher(uint64_t id, const Tube& tube) {
  return context_.matcher.add_scene(tube, [this, id](VesselId vessel, UniverseTime first_contact) {
    on_contact(id, vessel, first_contact);
  });
}

void SubscriptionTable::query_scene(uint64_t id) {
  const Subscription& subscription = subscriptions_.at(id);
  Tube tube = subscription.tube;
  tube.radius_m = *subscription.search->get_next_radius();
  ++context_.statistics.scene_query_count;
  context_.history.find_vessels(tube, shards_, scope_.guard([this, id](auto contacts) {
    on_scene_queried(id, std::move(contacts));
  }));
}

void SubscriptionTable::on_scene_queried(uint64_t id,
                                         StatusOr<std::vector<VesselContact>> contacts) {
  const auto found = subscriptions_.find(id);
  if (!contacts.ok() || found == subscriptions_.end()) return finish_job(contacts.status());
  Subscription& subscription = found->second;
  subscription.search->add_result(*std::move(contacts));
  const double radius_m = subscription.search->get_radius();
  context_.matcher.set_scene_radius(subscription.matcher_key, radius_m);
  if (subscription.search->get_next_radius()) return query_scene(id);
  query_boundary_scene(id, 0);
}

void SubscriptionTable::query_boundary_scene(uint64_t id, size_t index) {
  Subscription& subscription = subscriptions_.at(id);
  if (index == subscription.boundary_scenes.size()) return send_contacts(id);
  SUBSPACE_COUNT_PATH("boundary_scene_queried");
  Tube tube = subscription.boundary_scenes[index].tube;
  tube.radius_m += subscription.search->get_radius();
  subscription.boundary_scenes[index].matcher_key = add_to_matcher(id, tube);
  const auto on_queried = [this, id, index](const StatusOr<std::vector<VesselContact>>& contacts) {
    if (!contacts.ok() || !subscriptions_.contains(id)) return finish_job(contacts.status());
    subscriptions_.at(id).search->append_contacts(*contacts);
    query_boundary_scene(id, index + 1);
  };
  context_.history.find_vessels(tube, shards_, scope_.guard(on_queried));
}

void SubscriptionTable::send_contacts(uint64_t id) {
  Subscription& subscription = subscriptions_.at(id);
  const auto unsent =
      std::span(subscription.search->get_contacts()).subspan(subscription.sent_contact_count);
  const bool is_last_slice = unsent.size() <= kContactsPerSlice;
  subscription.sent_contact_count += kContactsPerSlice;

  const UniverseTime replay_end = subscription.tube.interval.start + kInitialReplay;
  const auto contacts = is_last_slice ? unsent : unsent.first(kContactsPerSlice);
  std::vector<VesselId> vessels(contacts.size());
  std::ranges::transform(contacts, vessels.begin(), &VesselContact::vessel);
  members_.prefetch_memberships(vessels);
  std::vector<MemberRead> reads;
  for (const auto& [vessel, contact] : contacts) {
    if (!is_served(vessel) || !add_member(id, subscription, vessel, contact)) continue;
    if (members_.has_sent_versions(vessel, contact)) {
      members_.send_contact(vessel, id, contact);
    } else {
      reads.push_back({vessel, {contact, std::max(contact, replay_end)}, id});
    }
  }
  const double radius_m = subscription.search->get_radius();
  if (is_last_slice) subscription.search.reset();
  members_.send_versions(reads, [this, id, radius_m, is_last_slice](const Status& status) {
    if (status.ok()) is_last_slice ? report_loaded(id, radius_m) : urgent_loads_.push_back(id);
    finish_job(status);
  });
}

void SubscriptionTable::report_loaded(uint64_t id, double radius_m) {
  internal::LoadedSubscription& loaded = *output_.get_update().add_loaded_subscriptions();
  loaded.set_subscription_id(id);
  loaded.set_radius_m(radius_m);
  output_.request_flush();
}

void SubscriptionTable::finish_job(const Status& status) {
  --running_job_count_;
  if (!status.ok()) return on_failure_(status);
  output_.request_flush();
  schedule_slice();
}

}  // namespace subspace
