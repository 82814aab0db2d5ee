#include "view/crowd.h"

#include <algorithm>

#include "common/path_counter.h"

namespace subspace {
namespace {

using Bound = BoundingSphere;

constexpr Milliseconds kSliceDuration = 1s;
// Players of one subspace differ by the log times of their shards.
constexpr Milliseconds kSliceLookBack = 100ms;
constexpr size_t kMembersPerTask = 512;
constexpr size_t kMaxEventCount = 8192;
constexpr Duration kFetchPollInterval = 10ms;
// Lets a bound absorb a few more updates before it grows again.
constexpr double kGrowthMarginM = 5;

constexpr Bound kUnknownBound{.radius_m = std::numeric_limits<float>::infinity()};

UniverseTime get_middle(TimeInterval interval) {
  return interval.start + (interval.end - interval.start) / 2;
}

bool is_near_boundary(const CrowdSlice& slice, const Body& body) {
  return norm(slice.middle_centre.position) > body.sphere_of_influence_m / 2;
}

// Returns true if `other` is a jump from `bound`.
bool extend_bound(Bound& bound, const Bound& other) {
  const Vector3 centre{bound.x, bound.y, bound.z};
  const Vector3 offset = Vector3{other.x, other.y, other.z} - centre;
  const double distance_m = norm(offset);
  if (distance_m + other.radius_m <= bound.radius_m) return false;
  const bool is_jump =
      !(distance_m <= bound.radius_m + other.radius_m) || std::isinf(other.radius_m);
  if (distance_m + bound.radius_m <= other.radius_m) {
    bound = other;
  } else {
    const double radius_m = (distance_m + bound.radius_m + other.radius_m) / 2;
    bound = make_sphere(centre + offset * ((radius_m - bound.radius_m) / distance_m),
                        radius_m + kGrowthMarginM);
  }
  return is_jump;
}

}  // namespace

Crowd::Crowd(ViewContext& context, SubscriptionPtr scene)
    : context_(context),
      scene_(std::move(scene)),
      build_timer_(context.loop, [this] { build_slices(); }, SchedulingClass::kFarUpdate) {
  SUBSPACE_COUNT_PATH("crowd_created");
}

Crowd::~Crowd() {
  for (const Subscription::Member& member : members_) {
    std::erase_if(member.vessel->observers,
                  [this](const auto& entry) { return entry.first == this; });
  }
}

std::shared_ptr<CrowdSlice> Crowd::get_slice(UniverseTime time) {
  const UniverseTime start = time - Milliseconds(time.value) % kSliceDuration;
  // Live versions before `time` are soon evicted, so a slice covers them only for a second viewer.
  TimeInterval interval{std::max(start, time - kSliceLookBack), start + kSliceDuration};
  for (const std::shared_ptr<CrowdSlice>& slice : slices_) {
    if (slice->interval.contains(time)) return slice;
    if (slice->interval.end == interval.end) interval.start = start;
  }
  std::erase_if(slices_, [](const auto& slice) { return slice.use_count() == 1; });
  const auto slice = slices_.emplace_back(std::make_shared<CrowdSlice>());
  slice->interval = interval;
  slice->middle_centre = propagate(context_.system, scene_->tube.reference, get_middle(interval));
  build_timer_.start(0ms);
  return slice;
}

void Crowd::add_new_members() {
  if (added_count_ == scene_->members.size()) return;
  while (added_count_ < scene_->members.size()) add_member(scene_->members[added_count_++]);
  for (const std::shared_ptr<CrowdSlice>& slice : slices_) {
    if (!slice->is_ready) continue;
    append_bounds(*slice, members_.size());
    for (const uint32_t index : std::exchange(slice->unfetched_indexes, {}))
      slice->bounds[index] = kUnknownBound;
  }
}

void Crowd::add_member(const Subscription::Member& member) {
  auto& observers = member.vessel->observers;
  VesselObserver* observer = this;
  const auto known = std::ranges::find(observers, observer, [](auto entry) { return entry.first; });
  if (known == observers.end()) {
    observers.emplace_back(observer, members_.size());
    members_.push_back(member);
    add_event({member.first_contact, static_cast<uint32_t>(members_.size() - 1)});
  } else if (member.first_contact < members_[known->second].first_contact) {
    members_[known->second] = member;
    on_write(known->second, member.first_contact, nullptr);
  }
}

std::optional<std::span<const CrowdEvent>> Crowd::get_events_after(uint64_t event_count) const {
  if (event_count < dropped_event_count_) return std::nullopt;
  return std::span(events_).subspan(event_count - dropped_event_count_);
}

void Crowd::add_event(const CrowdEvent& event) {
  if (events_.size() == kMaxEventCount) {
    events_.erase(events_.begin(), events_.begin() + kMaxEventCount / 2);
    dropped_event_count_ += kMaxEventCount / 2;
  }
  events_.push_back(event);
}

void Crowd::on_write(uint32_t index, UniverseTime stamp, const HeldVersion* version) {
  const bool is_event = version == nullptr || members_[index].vessel->timeline.may_have_event(
                                                  version->sequence - 1, version->stamp);
  bool is_jump = false;
  for (const std::shared_ptr<CrowdSlice>& slice : slices_) {
    if (stamp >= slice->interval.end || index >= slice->bounds.size()) continue;
    if (stamp == kDistantPast) {
      // After a feed has moved, unknown bounds would make all its pilots candidates of every
      // viewer.
      slice->unfetched_indexes.push_back(index);
      if (std::exchange(slice->is_ready, false)) slice->change_signal.notify_all();
      if (!build_timer_.is_running()) build_timer_.start(0ms);
      continue;
    }
    const Bound bound = version != nullptr ? bound_version(*slice, *version) : kUnknownBound;
    is_jump |= extend_bound(slice->bounds[index], bound) && slice->is_ready;
    if (slice->is_ready && (is_event || is_jump)) slice->change_signal.notify_all();
  }
  if (is_event || is_jump) add_event({stamp, index, !is_event});
}

void Crowd::build_slices() {
  add_new_members();
  size_t budget = kMembersPerTask;
  for (const std::shared_ptr<CrowdSlice>& slice : slices_) {
    if (slice->is_ready) continue;
    budget -= append_bounds(*slice, budget);
    // Fetches are answered roughly in order, so the last one is the one to wait for.
    std::vector<uint32_t>& unfetched = slice->unfetched_indexes;
    for (; budget > 0 && !unfetched.empty() && bound_member(*slice, unfetched.back()); --budget)
      unfetched.pop_back();
    if (budget == 0) return build_timer_.start(0ms);
    slice->is_ready = unfetched.empty();
    slice->is_ready ? slice->change_signal.notify_all() : build_timer_.start(kFetchPollInterval);
  }
}

size_t Crowd::append_bounds(CrowdSlice& slice, size_t max_count) {
  const size_t count = std::min(members_.size() - slice.bounds.size(), max_count);
  const auto members = std::span(members_).subspan(slice.bounds.size(), count);
  for (const Subscription::Member& member : members) member.vessel->timeline.prefetch_head();
  for (const Subscription::Member& member : members)
    prefetch_object(member.vessel->timeline.find_head());
  for (size_t remaining_count = count; remaining_count > 0; --remaining_count) {
    const auto index = static_cast<uint32_t>(slice.bounds.size());
    slice.bounds.emplace_back();
    if (!bound_member(slice, index)) slice.unfetched_indexes.push_back(index);
  }
  return count;
}

bool Crowd::bound_member(CrowdSlice& slice, uint32_t index) {
  const auto [vessel, first_contact] = members_[index];
  const auto add_version = [&](const HeldVersion& version) {
    extend_bound(slice.bounds[index], bound_version(slice, version));
  };
  for (UniverseTime time = std::max(slice.interval.start, first_contact);
       time < slice.interval.end;) {
    const Timeline::Selection selection =
        vessel->timeline.select_version(time, context_.feeds.get_horizon());
    if (selection.next_stamp <= time) {
      context_.cache.fetch_versions(*vessel, time);
      return false;
    }
    if (!selection.is_exact) slice.bounds[index] = kUnknownBound;
    if (selection.version != nullptr) add_version(*selection.version);
    if (selection.blocked_pair_time != ClusterTime()) {
      const uint64_t sequence = selection.version != nullptr ? selection.version->sequence : 0;
      vessel->timeline.visit_versions(sequence, time, add_version);
    }
    time = selection.next_stamp;
  }
  return true;
}

Bound Crowd::bound_version(const CrowdSlice& slice, const HeldVersion& version) const {
  if (!version.has_position()) return {};
  const Motion& motion = version.motion;
  const Body& body = context_.system.get_body(scene_->tube.reference.body);
  if (motion.body != body.id) return kUnknownBound;

  Motion coasting = motion;
  coasting.thrust_um_s2 = {};
  const UniverseTime middle = get_middle(slice.interval);
  const std::optional<StateVector> recent = extrapolate_state(context_.system, coasting, middle);
  // After an escape the vessel has left this orbit, but may still be near the boundary.
  if (!recent && is_near_boundary(slice, body) &&
      predict_fate(context_.system, motion).time < slice.interval.end)
    return kUnknownBound;
  const StateVector state = recent ? *recent : propagate(context_.system, coasting, middle);
  const Vector3 position = state.position - slice.middle_centre.position;
  const double half_duration_s = to_seconds(slice.interval.end - middle);
  double radius_m = (norm(state.velocity - slice.middle_centre.velocity) +
                     get_max_relative_acceleration(body) * half_duration_s) *
                        half_duration_s +
                    kContactToleranceM;
  if (slice.interval.start <= motion.epoch + kThrustDuration) {
    const double fraction =
        std::min(to_seconds(slice.interval.end - motion.epoch) / to_seconds(kThrustDuration), 1.);
    radius_m += get_max_thrust_displacement(motion) * fraction * fraction;
  }
  return norm(position) - radius_m > scene_->tube.radius_m ? Bound()
                                                           : make_sphere(position, radius_m);
}

}  // namespace subspace
