#include "scene/loading/feed_loader.h"

#include <algorithm>
#include <array>

#include "common/path_counter.h"
#include "common/time_slice.h"
#include "scene/loading/boundary_tubes.h"

namespace subspace {
namespace {

using Confirming = ServedSubscription::Confirming;
using Searching = ServedSubscription::Searching;
using SendingContacts = ServedSubscription::SendingContacts;

constexpr size_t kMaxRunningSmallQueryCount = 32;
constexpr size_t kMaxRunningLargeQueryCount = 2;
constexpr size_t kMaxSmallConfirmationSize = 512;
constexpr size_t kContactsPerStep = 48;
constexpr size_t kFetchesPerStep = 16;
constexpr size_t kResultsPerStep = 32;
constexpr size_t kConfirmedVesselsPerStep = 64;
// In all other slices of large scenes, confirmations go first.
constexpr size_t kSlicesPerRoundRobinSlice = 8;
// 2.5 MiB.
constexpr size_t kMaxPendingFetchCount = 65'536;
// About 200 MiB on a node. Beyond it, new scenes shrink to the size of an ordinary one.
constexpr uint64_t kMembershipBudget = 4'000'000;
constexpr uint32_t kMemberLimitOverBudget = 256;
// A scene comes with the recorded versions of this much of its window, which a landing needs.
constexpr Milliseconds kInitialReplay = 1s;

}  // namespace

FeedLoader::FeedLoader(FeedServerContext& context, FeedOutput& output, MemberTable& members,
                       SubscriptionTable& subscriptions, Callback<void(Status)> on_failure)
    : context_(context),
      output_(output),
      members_(members),
      subscriptions_(subscriptions),
      on_failure_(std::move(on_failure)),
      reader_(
          context, members,
          [this](const Status& status) { status.ok() ? schedule_slice() : on_failure_(status); }),
      small_backlog_{
          QuerySize::kSmall, kMaxRunningSmallQueryCount,
          Timer(
              context.loop, [this] { run_slice(small_backlog_); }, SchedulingClass::kLanding)},
      large_backlog_{
          QuerySize::kAny, kMaxRunningLargeQueryCount,
          Timer(
              context.loop, [this] { run_slice(large_backlog_); }, SchedulingClass::kFarUpdate)},
      resumption_(context, output, subscriptions,
                  [this](ServedSubscription& scene) { finish_load(scene); }),
      scope_(context.loop) {}

bool FeedLoader::open_subscription(const internal::OpenSubscription& request) {
  ServedSubscription* subscription = subscriptions_.open_subscription(request);
  if (subscription == nullptr) return false;
  if (!subscription->is_scene()) {
    for (const VesselId vessel : subscription->members) members_.send_unsent_writes(vessel);
    finish_load(*subscription);
  } else if (request.is_resumable() && !is_started_ &&
             make_boundary_tubes(context_.history.get_solar_system(), subscription->tube).empty()) {
    resumption_.add_scene(*subscription);
  } else {
    // A new feed reopens every scene of the gateway, which must not delay new landings.
    const SizeClass size_class = request.is_for_sync() ? 1 : 0;
    start_search(*subscription, request.is_reopened() ? kMaxSizeClass : size_class);
  }
  return true;
}

void FeedLoader::add_fetch(const internal::Fetch& fetch) {
  const VesselId vessel(fetch.vessel_id());
  const Member* member = members_.find_member(vessel);
  Backlog& backlog = fetch.has_low_priority() ? large_backlog_ : small_backlog_;
  backlog.fetches.push_item(
      member != nullptr ? member->get_size_class() : 0,
      {vessel, {UniverseTime(fetch.start_time()), UniverseTime(fetch.end_time())}});
  schedule_slice(backlog);
  if (backlog.fetches.get_size() <= kMaxPendingFetchCount || !is_started_) return;
  // This answer states nothing, so a viewer that still needs the versions asks again.
  const MemberRead dropped = backlog.fetches.pop_from_largest_class();
  output_.add_run(Lane::kEvents,
                  {.cause = RunCause::kFetch,
                   .vessel = dropped.vessel,
                   .time = dropped.interval.start,
                   .next_stamp = UniverseTime()},
                  {});
}

void FeedLoader::confirm_subscription(uint64_t id, uint64_t barrier_id) {
  ServedSubscription* subscription = subscriptions_.find_subscription(id);
  if (subscription == nullptr) return;
  if (std::exchange(subscription->next_barrier_id, barrier_id) == 0 &&
      std::holds_alternative<ServedSubscription::Live>(subscription->state))
    make_live(*subscription);
}

void FeedLoader::start_loading(std::optional<ClusterTime> resume_time) {
  if (resume_time) {
    resumption_.start_replay(*resume_time);
  } else {
    resumption_.cancel_scenes([this](ServedSubscription& scene) {
      SUBSPACE_COUNT_PATH("scene_queried_again");
      start_search(scene, kMaxSizeClass);
    });
  }
  is_started_ = true;
  schedule_slice();
}

void FeedLoader::schedule_slice() {
  schedule_slice(small_backlog_);
  schedule_slice(large_backlog_);
  resumption_.schedule_slice();
}

void FeedLoader::schedule_slice(Backlog& backlog) {
  if (is_started_ && !backlog.slice_timer.is_running()) backlog.slice_timer.start(0ms);
}

bool FeedLoader::check_stalled_queries() {
  return small_backlog_.running_query_count + large_backlog_.running_query_count > 0 &&
         ++stalled_report_count_ > 2;
}

void FeedLoader::run_slice(Backlog& backlog) {
  static constexpr std::array kSteps = {&FeedLoader::run_query_step, &FeedLoader::run_contact_step,
                                        &FeedLoader::run_fetch_step, &FeedLoader::run_result_step,
                                        &FeedLoader::run_confirmation_step};
  const TimeSlice slice(context_.loop);
  // A confirmation ends a landing, and its many steps would each wait for a step of slow fetches.
  if (&backlog == &large_backlog_ && ++large_slice_count_ % kSlicesPerRoundRobinSlice != 0) {
    while (run_confirmation_step(backlog)) {
      if (slice.has_expired()) return schedule_slice(backlog);
    }
  }
  for (size_t idle_count = 0; idle_count < kSteps.size();) {
    const bool has_worked = (this->*kSteps[backlog.next_step_index++ % kSteps.size()])(backlog);
    if (has_worked && slice.has_expired()) return schedule_slice(backlog);
    idle_count = has_worked ? 0 : idle_count + 1;
  }
  backlog.slice_timer.stop();
}

// A tube enters the matcher before the history is queried, so no write falls between the two.
bool FeedLoader::run_query_step(Backlog& backlog) {
  if (backlog.running_query_count == backlog.max_running_query_count) return false;
  ServedSubscription* scene = dequeue_subscription(backlog.queries);
  if (scene == nullptr) return false;
  auto& [search, boundary_tubes] = std::get<Searching>(scene->state);
  Tube tube = scene->tube;
  if (scene->matcher_keys.empty()) {
    subscriptions_.match_writes(*scene, tube);
    boundary_tubes = make_boundary_tubes(context_.history.get_solar_system(), tube);
  }
  // Only the query of a radius can shrink, or be repeated.
  SceneLimits limits;
  if (const std::optional<double> radius_m = search.get_next_radius()) {
    tube.radius_m = *radius_m;
    limits = {search.get_member_limit(), backlog.query_size};
    ++context_.statistics.scene_query_count;
  } else {
    SUBSPACE_COUNT_PATH("boundary_scene_queried");
    tube = boundary_tubes.back();
    boundary_tubes.pop_back();
    tube.radius_m += search.get_radius();
    subscriptions_.match_writes(*scene, tube);
  }
  ++backlog.running_query_count;
  auto on_done = [this, &backlog, id = scene->id](auto contacts) {
    if (backlog.running_query_count-- == backlog.max_running_query_count) schedule_slice(backlog);
    on_scene_queried(id, std::move(contacts));
  };
  context_.history.find_vessels(tube, subscriptions_.get_shards(), scope_.guard(on_done), limits);
  return true;
}

bool FeedLoader::run_contact_step(Backlog& backlog) {
  if (!output_.has_credit(Lane::kLoads) || !reader_.has_capacity(RunCause::kContact)) return false;
  ServedSubscription* scene = dequeue_subscription(backlog.contacts);
  if (scene == nullptr) return false;
  auto& [contacts, index, pending_read_count] = std::get<SendingContacts>(scene->state);
  const size_t end = std::min(index + kContactsPerStep, contacts.size());
  std::array<VesselId, kContactsPerStep> vessels;
  std::ranges::transform(std::span(contacts).subspan(index, end - index), vessels.begin(),
                         &VesselContact::vessel);
  members_.prefetch_memberships(std::span(vessels).first(end - index));

  const UniverseTime replay_end = scene->tube.interval.start + kInitialReplay;
  for (; index < end && output_.has_credit(Lane::kLoads); ++index) {
    const auto [vessel, time] = contacts[index];
    if (!subscriptions_.is_served(vessel)) continue;
    const bool is_new_contact = subscriptions_.add_member(*scene, vessel, time);
    // A loaded subscription reflects every write applied before it was opened.
    members_.send_unsent_writes(vessel);
    if (!is_new_contact) continue;
    if (members_.find_member(vessel)->has_sent_versions(time)) {
      members_.send_contact(Lane::kLoads, vessel, scene->id, time);
    } else if (!reader_.start_read({vessel, {time, std::max(time, replay_end)}, scene->id},
                                   scene->get_size_class())) {
      ++pending_read_count;
    }
  }
  reader_.submit_batch();
  if (index < contacts.size()) enqueue_subscription(&Backlog::contacts, *scene);
  finish_contacts_if_sent(*scene);
  return true;
}

bool FeedLoader::run_fetch_step(Backlog& backlog) {
  // The fetches of this backlog are long and seldom due, and landings share their reader and
  // credit.
  if (&backlog == &large_backlog_ &&
      !(backlog.contacts.is_empty() && small_backlog_.fetches.is_empty()) &&
      reader_.get_unfinished_fetch_count() >= kFetchesPerStep)
    return false;
  size_t count = 0;
  for (; count < kFetchesPerStep && !backlog.fetches.is_empty() &&
         output_.has_credit(Lane::kLoads) && reader_.has_capacity(RunCause::kFetch);
       ++count) {
    const MemberRead read = backlog.fetches.pop_item();
    const Member* member = members_.find_member(read.vessel);
    if (member != nullptr && subscriptions_.is_served(read.vessel) &&
        reader_.start_read(read, member->get_size_class()))
      output_.request_flush();
  }
  reader_.submit_batch();
  return count > 0;
}

bool FeedLoader::run_result_step(Backlog& /*backlog*/) {
  size_t count = 0;
  for (; count < kResultsPerStep && reader_.has_results() && output_.has_credit(Lane::kLoads);
       ++count) {
    const uint64_t id = reader_.send_next_result().subscription_id;
    if (id == 0) {
      output_.request_flush();
    } else if (ServedSubscription* scene = subscriptions_.find_subscription(id)) {
      --std::get<SendingContacts>(scene->state).pending_read_count;
      finish_contacts_if_sent(*scene);
    }
  }
  return count > 0;
}

bool FeedLoader::run_confirmation_step(Backlog& backlog) {
  ServedSubscription* subscription = dequeue_subscription(backlog.confirmations);
  if (subscription == nullptr) return false;
  if (!std::holds_alternative<Confirming>(subscription->state)) {
    subscription->state =
        Confirming{std::exchange(subscription->next_barrier_id, 0),
                   context_.matcher.list_deferred_vessels(subscription->matcher_keys)};
  }
  auto& [barrier_id, unmatched, index] = std::get<Confirming>(subscription->state);
  subscription->is_large |= unmatched.size() > kMaxSmallConfirmationSize;
  const size_t match_count = std::min(unmatched.size(), kConfirmedVesselsPerStep);
  context_.matcher.match_deferred_writes(subscription->matcher_keys,
                                         std::span(unmatched).last(match_count));
  unmatched.resize(unmatched.size() - match_count);

  const std::span<const VesselId> members = subscription->members;
  const size_t start_index = index;
  if (unmatched.empty()) {
    if (!members_.has_unsent_writes()) index = members.size();
    const size_t end = std::min(index + kConfirmedVesselsPerStep, members.size());
    members_.prefetch_members(members.subspan(index, end - index));
    while (index < end &&
           (output_.has_credit(Lane::kLoads) || !members_.has_unsent_writes(members[index])))
      members_.send_unsent_writes(members[index++]);
  }

  if (!unmatched.empty() || index < members.size()) {
    const bool has_worked = match_count > 0 || index > start_index;
    enqueue_subscription(&Backlog::confirmations, *subscription);
    return has_worked;
  }
  output_.get_update().add_confirmed_subscription_ids(subscription->id);
  output_.get_update().add_confirmed_barrier_ids(barrier_id);
  output_.request_flush();
  make_live(*subscription);
  return true;
}

void FeedLoader::enqueue_subscription(SubscriptionQueue Backlog::* member,
                                      const ServedSubscription& subscription,
                                      std::optional<SizeClass> size_class) {
  Backlog& backlog = subscription.is_large ? large_backlog_ : small_backlog_;
  SubscriptionQueue& queue = backlog.*member;
  if (queue.get_size() > 2 * subscriptions_.get_size()) {
    queue.erase_items(
        [this](uint64_t queued) { return subscriptions_.find_subscription(queued) == nullptr; });
  }
  queue.push_item(size_class.value_or(subscription.get_size_class()), subscription.id);
  schedule_slice(backlog);
}

ServedSubscription* FeedLoader::dequeue_subscription(SubscriptionQueue& queue) {
  while (!queue.is_empty()) {
    if (auto* subscription = subscriptions_.find_subscription(queue.pop_item()))
      return subscription;
  }
  return nullptr;
}

void FeedLoader::start_search(ServedSubscription& scene, SizeClass size_class) {
  const bool is_over_budget = context_.statistics.member_count > kMembershipBudget;
  if (is_over_budget) scene.member_limit = std::min(scene.member_limit, kMemberLimitOverBudget);
  scene.state = Searching{RadiusSearch(scene.tube.radius_m, scene.member_limit, !is_over_budget)};
  enqueue_subscription(&Backlog::queries, scene, size_class);
}

void FeedLoader::on_scene_queried(uint64_t id, StatusOr<SceneContacts> contacts) {
  stalled_report_count_ = 0;
  if (!contacts.ok() && !absl::IsOutOfRange(contacts.status()))
    return on_failure_(contacts.status());
  ServedSubscription* scene = subscriptions_.find_subscription(id);
  if (scene == nullptr) return;
  if (!contacts.ok()) {
    scene->is_large = true;
    output_.get_update().add_large_scene_ids(id);
    output_.request_batched_flush();
    // Behind the searches that have begun.
    return enqueue_subscription(&Backlog::queries, *scene, kMaxSizeClass);
  }
  auto& [search, boundary_tubes] = std::get<Searching>(scene->state);
  if (search.get_next_radius()) {
    search.add_result(*std::move(contacts));
    scene->tube.radius_m = search.get_radius();
    context_.matcher.set_scene_radius(scene->matcher_keys[0], search.get_radius());
  } else {
    search.append_contacts(contacts->contacts);
  }
  scene->contact_count = std::max(scene->contact_count, search.get_contacts().size());
  const bool has_next_query = search.get_next_radius() || !boundary_tubes.empty();
  if (!has_next_query) scene->state = SendingContacts{std::move(search.get_contacts())};
  enqueue_subscription(has_next_query ? &Backlog::queries : &Backlog::contacts, *scene);
}

void FeedLoader::finish_contacts_if_sent(ServedSubscription& scene) {
  const auto& state = std::get<SendingContacts>(scene.state);
  if (state.next_index == state.contacts.size() && state.pending_read_count == 0)
    finish_load(scene);
}

void FeedLoader::finish_load(ServedSubscription& subscription) {
  internal::LoadedSubscription& loaded = *output_.get_update().add_loaded_subscriptions();
  loaded.set_subscription_id(subscription.id);
  loaded.set_radius_m(subscription.tube.radius_m);
  output_.request_flush();
  make_live(subscription);
}

void FeedLoader::make_live(ServedSubscription& subscription) {
  subscription.state = ServedSubscription::Live();
  if (subscription.next_barrier_id != 0)
    enqueue_subscription(&Backlog::confirmations, subscription);
}

}  // namespace subspace
