#include "scene/write_matcher.h"

#include <algorithm>

#include "orbit/propagation.h"

namespace subspace {
namespace {

constexpr Duration kBatchInterval = 460ms;
// An update is deferred only if it follows the previous one within kMaxUpdateGap, and stays within
// kMaxDeviationM of the matched orbit for that long.
constexpr Milliseconds kMaxUpdateGap = 1s;
constexpr double kMaxDeviationM = 200;

}  // namespace

WriteMatcher::WriteMatcher(EventLoop& loop, const SolarSystem& system)
    : system_(system), index_(system), batch_timer_(loop, [this] { match_next_partition(); }) {}

uint64_t WriteMatcher::add_scene(const Tube& tube, ContactCallback on_contact) {
  const uint64_t key = ++last_scene_key_;
  scenes_.emplace(key, Scene{tube, std::move(on_contact)});
  index_.insert_scene(key, tube);
  return key;
}

void WriteMatcher::set_scene_radius(uint64_t key, double radius_m) {
  Tube& tube = scenes_.at(key).tube;
  if (std::exchange(tube.radius_m, radius_m) != radius_m) index_.insert_scene(key, tube);
}

void WriteMatcher::remove_scene(uint64_t key) {
  scenes_.erase(key);
  index_.erase_scene(key);
}

void WriteMatcher::add_write(const VersionPtr& version) {
  auto& partition = partitions_[version->vessel.value % kPartitionCount];
  ActiveVessel& vessel = partition[version->vessel];
  if (vessel.head && defer_write(vessel, version)) return;
  if (vessel.is_head_deferred) match_tubes(make_deferred_tubes(vessel, version->stamp), version);

  // A scene that opens later finds the write in the history.
  if (scenes_.empty() || version->is_removal() || version->attributes->is_docked()) {
    partition.erase(version->vessel);
    return;
  }
  vessel = {.head = version};
  match_head(vessel);
  if (!batch_timer_.is_running()) batch_timer_.start_periodic(kBatchInterval / kPartitionCount);
}

void WriteMatcher::match_deferred_writes(std::span<const uint64_t> scene_keys) {
  for (const uint64_t key : scene_keys) {
    const Tube& scene = scenes_.at(key).tube;
    const RadialRange scene_range = get_radial_range(scene.reference, scene.radius_m);
    const auto may_meet_scene = [&](const RadialRange& range) {
      return range.body == BodyId() ||
             (range.body == scene.reference.body && range.min_m <= scene_range.max_m &&
              scene_range.min_m <= range.max_m);
    };
    const auto meets_scene = [&](const Tube& tube) {
      return find_first_contact(system_, scene, tube).has_value();
    };
    for (auto& partition : partitions_) {
      for (auto& [id, vessel] : partition) {
        if (vessel.is_head_deferred && vessel.tube.interval.start < scene.interval.end &&
            may_meet_scene(vessel.head_range) &&
            std::ranges::any_of(make_deferred_tubes(vessel, kEndOfTime), meets_scene)) {
          match_head(vessel);
        }
      }
    }
  }
}

void WriteMatcher::discard_writes(Callback<bool(VesselId)> is_discarded) {
  for (auto& partition : partitions_) {
    erase_if(partition, [&](const auto& entry) { return is_discarded(entry.first); });
  }
}

WriteMatcher::RadialRange WriteMatcher::get_radial_range(const Motion& motion,
                                                         double margin_m) const {
  if (motion.is_landed) {
    const double distance_m = norm(propagate(system_, motion, motion.epoch).position);
    return {motion.body, distance_m - margin_m, distance_m + margin_m};
  }
  const Body& body = system_.get_body(motion.body);
  const Conic conic = make_conic(body, motion);
  margin_m += get_max_thrust_displacement(motion);
  const double max_m = conic.get_apoapsis() + margin_m;
  return {max_m < body.sphere_of_influence_m ? motion.body : BodyId(),
          conic.get_periapsis() - margin_m, max_m};
}

bool WriteMatcher::defer_write(ActiveVessel& vessel, const VersionPtr& version) const {
  const Motion& motion = version->motion;
  Tube& tube = vessel.tube;
  if (version->is_event() || version->stamp - vessel.head->stamp > kMaxUpdateGap ||
      motion.body != tube.reference.body || motion.is_landed != tube.reference.is_landed) {
    return false;
  }
  const StateVector expected = propagate(system_, tube.reference, version->stamp);
  const StateVector actual = propagate(system_, motion, version->stamp);
  // Thrust displacement grows with the square of the time, so a linear share bounds it.
  const double deviation_m =
      norm(actual.position - expected.position) +
      to_seconds(kMaxUpdateGap) *
          (norm(actual.velocity - expected.velocity) +
           get_max_thrust_displacement(motion) / to_seconds(kThrustDuration));
  if (deviation_m > kMaxDeviationM) return false;

  if (!vessel.is_head_deferred) tube.interval.start = version->stamp;
  tube.interval.end = version->stamp;
  tube.radius_m = std::max(tube.radius_m, deviation_m);
  vessel.head = version;
  vessel.is_head_deferred = true;
  // The margin covers the tube as well, since both stay close to the tube's reference.
  vessel.head_range = get_radial_range(motion, 4 * kMaxDeviationM);
  return true;
}

std::vector<Tube> WriteMatcher::make_deferred_tubes(const ActiveVessel& vessel,
                                                    UniverseTime end) const {
  std::vector<Tube> tubes = make_tubes(system_, vessel.head->motion, 0, {vessel.head->stamp, end});
  if (!vessel.tube.interval.is_empty()) tubes.insert(tubes.begin(), vessel.tube);
  return tubes;
}

void WriteMatcher::match_head(ActiveVessel& vessel) {
  match_tubes(make_deferred_tubes(vessel, kEndOfTime), vessel.head);
  vessel.is_head_deferred = false;
  vessel.tube = {.reference = vessel.head->motion};
  vessel.tube.reference.thrust_um_s2 = {};
}

void WriteMatcher::match_tubes(std::span<const Tube> tubes, const VersionPtr& head) {
  for (const Tube& tube : tubes) {
    ++query_count_;
    for (const SceneMatch& match : index_.find_matches(tube)) {
      scenes_.at(match.key).on_contact(head, match.first_contact);
    }
  }
}

void WriteMatcher::match_next_partition() {
  auto& partition = partitions_[next_partition_++ % kPartitionCount];
  erase_if(partition, [](const auto& entry) { return !entry.second.is_head_deferred; });
  for (auto& [id, vessel] : partition) match_head(vessel);
  if (std::ranges::all_of(partitions_, [](const auto& vessels) { return vessels.empty(); })) {
    batch_timer_.stop();
  }
}

}  // namespace subspace
