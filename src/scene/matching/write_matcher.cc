#include "scene/matching/write_matcher.h"

#include <algorithm>
#include <bit>

#include "feed/lag_bounds.h"
#include "orbit/propagation.h"
#include "orbit/written_state.h"

namespace subspace {
namespace {

constexpr Duration kBatchInterval = lag::kMaxMatchDelay;
constexpr size_t kMatchesPerStep = 8;
// About half a millisecond of matching. Batches grow beyond it only if all are that large.
constexpr size_t kPreferredBatchSize = 160;
// Batches are urgent work of a constant rate. They let other work run after this long.
constexpr Duration kSliceDuration = 2ms;
// Long enough for the updates of a coasting vessel to be deferred too.
constexpr Duration kMaxIdleDuration = 6s;
// An update is deferred only if it follows any deferred one within kMaxUpdateGap, and stays within
// kMaxDeviationM of the matched orbit for that long.
constexpr Milliseconds kMaxUpdateGap = 1s;
constexpr double kMaxDeviationM = 200;

bool has_position(const Version& version) {
  return !version.is_removal() && !version.attributes->is_docked();
}

// The distance between two states, plus its growth within kMaxUpdateGap.
double measure_separation(const StateVector& first, const StateVector& second) {
  return norm(first.position - second.position) +
         to_seconds(kMaxUpdateGap) * norm(first.velocity - second.velocity);
}

// An upper bound on the separation at `time` of `motion` from `reference`, which has no thrust.
double bound_separation(const SolarSystem& system, const Motion& reference, const Motion& motion,
                        UniverseTime time) {
  // Within this fraction of the radius, gravity is taken as constant, and its gradient bounds the
  // error. The factor exceeds 2 / (1 - kMaxReach)^3.
  constexpr double kMaxReach = 0.01;
  constexpr double kGradientFactor = 2.1;
  if (!reference.is_landed && time == motion.epoch && time >= reference.epoch) {
    const auto [position, velocity] = get_written_state(reference);
    const double elapsed_s = to_seconds(time - reference.epoch);
    const double radius = norm(position);
    const double gravity_per_metre =
        system.get_body(reference.body).mu / (radius * radius * radius);
    const double gradient = kGradientFactor * gravity_per_metre;
    const double reach_m = (norm(velocity) + gradient * radius * elapsed_s) * elapsed_s;
    if (reach_m <= kMaxReach * radius) {
      const Vector3 gain = position * (-gravity_per_metre * elapsed_s);
      const StateVector estimate{position + (velocity + gain * 0.5) * elapsed_s, velocity + gain};
      return measure_separation(get_written_state(motion), estimate) +
             gradient * reach_m * elapsed_s / 2 * (elapsed_s + to_seconds(kMaxUpdateGap));
    }
  }
  return measure_separation(propagate(system, motion, time), propagate(system, reference, time));
}

// A tube around the orbit of `head` that also contains `deferred`, which ends where `head` starts.
// There, the radius of `deferred` bounds the offset between the two references plus their drift
// over kMaxUpdateGap.
std::optional<Tube> make_envelope(const SolarSystem& system, const Tube& deferred,
                                  const Tube& head) {
  if (head.reference.body != deferred.reference.body ||
      head.reference.epoch != deferred.interval.end)
    return std::nullopt;
  const Body& body = system.get_body(head.reference.body);
  const auto [position, velocity] = make_conic(body, head.reference).get_initial_state();
  const double duration_s = to_seconds(deferred.interval.end - deferred.interval.start);
  // Gravity is at most four times as strong until the distance has halved.
  const double max_gravity = 4 * body.mu / dot(position, position);
  const double radius_m = deferred.radius_m * (2 + duration_s / to_seconds(kMaxUpdateGap)) +
                          max_gravity * duration_s * duration_s;
  if (!(norm(velocity) * duration_s + 2 * radius_m < norm(position) / 2)) return std::nullopt;
  return Tube{head.reference, radius_m, {deferred.interval.start, head.interval.end}};
}

}  // namespace

bool WriteMatcher::ActiveVessel::is_band_expired() const {
  return !has_deferred_updates && !band.is_empty() &&
         (!is_thrusting(head_motion) || remaining_idle_count == 0);
}

WriteMatcher::WriteMatcher(EventLoop& loop, const SolarSystem& system, uint32_t shard_count)
    : loop_(loop),
      system_(system),
      index_(system),
      vessels_(shard_count),
      deferred_vessels_(system),
      deferrals_(shard_count),
      batch_timer_(loop, [this] { match_batch_slice(); }) {}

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

void WriteMatcher::prefetch_vessel(VesselId vessel, PrefetchStage stage) const {
  if (stage > 2) return;
  const auto& shard_vessels = vessels_[get_vessel_shard(vessel).value];
  if (stage == 0) return shard_vessels.prefetch(vessel);
  // A deferred update does not access the rest.
  constexpr size_t kUpdateBytes = 256;
  static_assert(offsetof(ActiveVessel, band) + sizeof(OrbitBand) <= kUpdateBytes);
  const ActiveVessel* active = shard_vessels.find(vessel);
  if (stage == 1) return prefetch_bytes(active, kUpdateBytes);
  if (active != nullptr && !active->has_deferred_updates)
    deferred_vessels_.prefetch_band(vessel, 0);
}

void WriteMatcher::prefetch_vessels(std::span<const VesselId> vessels) const {
  for (const VesselId vessel : vessels) vessels_[get_vessel_shard(vessel).value].prefetch(vessel);
  for (const VesselId vessel : vessels)
    vessels_[get_vessel_shard(vessel).value].prefetch_value(vessel);
}

void WriteMatcher::add_write(const Version& version, ClusterTime log_time, const OrbitBand* band) {
  log_.advance_time(log_time);
  // A scene that opens later finds the write in the history, but a feed that moves here needs the
  // log. So only bulk work is skipped: imports, and the catch-up of a replica that does not serve.
  const bool is_serving = log_time != ClusterTime();
  const bool is_import = version.sequence == 1 && version.actor == PlayerId();
  const bool is_skipped = scenes_.empty() && (!is_serving || is_import);
  if (is_skipped && is_serving) log_.mark_incomplete();
  if (is_skipped && vessel_count_ == 0) return;
  const ShardId shard = get_vessel_shard(version.vessel);
  ActiveVessel& vessel = vessels_[shard.value][version.vessel];
  vessel.remaining_idle_count = version.is_event() ? 0 : kMaxIdleDuration / kBatchInterval;
  const bool had_deferred_updates = vessel.has_deferred_updates;
  if (!is_skipped && defer_write(vessel, version)) {
    record_deferral(shard, log_time);
    const OrbitBand new_band =
        band ? *band : make_orbit_band(system_, version.motion, version.stamp);
    if (!had_deferred_updates) vessel.band = {};
    if (vessel.band.contains(new_band)) return;
    vessel.band.extend(pad_orbit_band(new_band, version.motion));
    return deferred_vessels_.replace_band(version.vessel, vessel.band);
  }
  if (!std::exchange(vessel.is_queued, true)) enqueue_vessel(version.vessel, version.motion);
  if (vessel.has_deferred_updates) match_vessel(version.vessel, vessel, version.stamp);

  vessel.head_stamp.reset();
  if (is_skipped) return;
  if (!has_position(version)) return log_.append_entry(version.vessel, {});
  vessel.head_stamp = version.stamp;
  vessel.head_motion = version.motion;
  match_vessel(version.vessel, vessel, kEndOfTime, version.get_path().legs);
  // `vessel` does not hold the legs, so the next write cannot be deferred.
  if (version.has_legs()) vessel.head_stamp.reset();
}

void WriteMatcher::record_deferral(ShardId shard, ClusterTime log_time) {
  std::vector<Deferral>& deferrals = deferrals_[shard.value];
  const size_t end_batch = next_batch_ + kBatchCount + (next_index_in_batch_ > 0 ? 1 : 0);
  // A replica that does not serve yet states no log time. Scenes find its writes in the history.
  if (log_time == ClusterTime() || (!deferrals.empty() && deferrals.back().end_batch == end_batch))
    return;
  std::erase_if(deferrals,
                [this](const Deferral& deferral) { return deferral.end_batch <= next_batch_; });
  deferrals.push_back({log_time, end_batch});
}

std::optional<ClusterTime> WriteMatcher::find_deferred_log_time(ShardId shard) const {
  for (const Deferral& deferral : deferrals_[shard.value]) {
    if (deferral.end_batch > next_batch_) return deferral.log_time;
  }
  return std::nullopt;
}

std::vector<VesselId> WriteMatcher::list_deferred_vessels(
    std::span<const uint64_t> scene_keys) const {
  std::vector<VesselId> deferred;
  for (const uint64_t key : scene_keys)
    std::ranges::copy(deferred_vessels_.find_vessels(scenes_.at(key).tube),
                      std::back_inserter(deferred));
  return deferred;
}

void WriteMatcher::match_deferred_writes(std::span<const uint64_t> scene_keys,
                                         std::span<const VesselId> vessels) {
  prefetch_vessels(vessels);
  for (const uint64_t key : scene_keys) {
    Scene& scene = scenes_.at(key);
    for (const VesselId id : vessels) {
      const ActiveVessel* vessel = vessels_[get_vessel_shard(id).value].find(id);
      if (vessel == nullptr || !vessel->has_deferred_updates ||
          std::ranges::binary_search(vessel->settled_scenes, key))
        continue;
      for (const Tube& tube : make_deferred_tubes(*vessel, kEndOfTime)) {
        if (const auto contact = find_first_contact(system_, scene.tube, tube))
          scene.on_contact(id, *contact);
      }
    }
  }
}

std::vector<VesselId> WriteMatcher::list_written_vessels(ClusterTime log_time) const {
  std::vector<VesselId> written;
  for (const MatchLog::Block& block : log_.get_blocks_from(log_time))
    std::ranges::transform(block.entries, std::back_inserter(written), &MatchLog::Entry::vessel);
  for (const auto& shard_vessels : vessels_) {
    shard_vessels.visit_entries([&](VesselId id, const ActiveVessel& vessel) {
      if (vessel.has_deferred_updates) written.push_back(id);
    });
  }
  return written;
}

// Vessels at about one distance from a body share a batch, because they read the same part of the
// index. The leading bits of a float give 32 ranges per doubling of the distance.
void WriteMatcher::enqueue_vessel(VesselId id, const Motion& motion) {
  const Conic conic = make_conic(system_.get_body(motion.body), motion);
  const auto distance_m = static_cast<float>(norm(conic.get_initial_state().position));
  size_t index = (std::bit_cast<uint32_t>(distance_m) >> 18) + 11 * motion.body.value;
  const size_t max_size = std::max(kPreferredBatchSize, vessel_count_ / kBatchCount);
  while (batches_[index % kBatchCount].size() > max_size) ++index;
  batches_[index % kBatchCount].push_back(id);
  ++vessel_count_;
  if (batch_timer_.is_running()) return;
  batch_due_time_ = loop_.get_time() + kBatchInterval / kBatchCount;
  batch_timer_.start(kBatchInterval / kBatchCount);
}

bool WriteMatcher::defer_write(ActiveVessel& vessel, const Version& version) const {
  const Motion& motion = version.motion;
  Tube& tube = vessel.tube;
  // A trade leaves a station where it was, and a busy one has thousands a second.
  const bool is_moving_event = version.is_event() && (motion != vessel.head_motion ||
                                                      !has_position(version) || version.has_legs());
  if (!vessel.head_stamp || is_moving_event ||
      (vessel.has_deferred_updates && version.stamp - *vessel.head_stamp > kMaxUpdateGap) ||
      motion.body != tube.reference.body || motion.is_landed != tube.reference.is_landed) {
    return false;
  }
  // Thrust displacement grows with the square of the time, so a linear share bounds it.
  const double deviation_m = bound_separation(system_, tube.reference, motion, version.stamp) +
                             get_max_thrust_displacement(motion) *
                                 (to_seconds(kMaxUpdateGap) / to_seconds(kThrustDuration));
  if (deviation_m > kMaxDeviationM) return false;

  if (!std::exchange(vessel.has_deferred_updates, true)) tube.interval.start = version.stamp;
  tube.interval.end = version.stamp;
  tube.radius_m = std::max(tube.radius_m, deviation_m);
  vessel.head_stamp = version.stamp;
  vessel.head_motion = motion;
  return true;
}

WriteMatcher::Tubes WriteMatcher::make_deferred_tubes(const ActiveVessel& vessel, UniverseTime end,
                                                      std::span<const Motion> legs) const {
  Tubes tubes;
  if (!vessel.tube.interval.is_empty()) tubes.push_back(vessel.tube);
  const TimeInterval interval{*vessel.head_stamp, end};
  // The band of a deferred head has a body unless the head may escape.
  const OrbitBand& band = vessel.band;
  const bool has_endless_orbit = vessel.has_deferred_updates && band.body != BodyId() &&
                                 band.min_distance_m > system_.get_body(band.body).radius_m;
  if (!has_endless_orbit) {
    std::ranges::copy(make_tubes(system_, FlightPath{vessel.head_motion, legs}, interval),
                      std::back_inserter(tubes));
  } else if (!interval.is_empty()) {
    tubes.push_back({vessel.head_motion, 0, interval});
  }
  return tubes;
}

void WriteMatcher::match_vessel(VesselId id, ActiveVessel& vessel, UniverseTime end,
                                std::span<const Motion> legs) {
  // Rebuilding the list drops the scenes that have closed.
  SceneKeys settled;
  const auto is_settled = [&](uint64_t key) {
    if (!std::ranges::binary_search(vessel.settled_scenes, key)) return false;
    settled.push_back(key);
    return true;
  };
  const auto match_tubes = [&](const Tube& envelope, std::span<const Tube> tubes) {
    log_.append_entry(id, envelope);
    ++query_count_;
    for (const auto& [key, first_contact] : index_.find_matches(envelope, tubes, is_settled)) {
      Scene& scene = scenes_.at(key);
      scene.on_contact(id, first_contact);
      if (first_contact <= std::max(*vessel.head_stamp, scene.tube.interval.start))
        settled.push_back(key);
    }
  };
  const Tubes all_tubes = make_deferred_tubes(vessel, end, legs);
  if (all_tubes.empty()) log_.append_entry(id, {});
  std::span<const Tube> tubes = all_tubes;
  if (tubes.size() > 1 && !vessel.tube.interval.is_empty()) {
    if (const std::optional<Tube> envelope = make_envelope(system_, tubes[0], tubes[1])) {
      match_tubes(*envelope, tubes.first(2));
      tubes = tubes.subspan(2);
    }
  }
  for (const Tube& tube : tubes) match_tubes(tube, {&tube, 1});
  std::ranges::sort(settled);
  vessel.settled_scenes.assign(settled.begin(), std::unique(settled.begin(), settled.end()));
  vessel.has_deferred_updates = false;
  vessel.tube = {.reference = vessel.head_motion};
  vessel.tube.reference.thrust_um_s2 = {};
}

void WriteMatcher::match_batch_slice() {
  MonotonicTime now = loop_.get_time();
  const MonotonicTime end_time = now + kSliceDuration;
  // A late matcher catches up by at most one round, so it never exceeds its usual rate for long.
  batch_due_time_ = std::max<MonotonicTime>(batch_due_time_, now - kBatchInterval);
  for (; vessel_count_ > 0; now = loop_.get_time()) {
    if (now < batch_due_time_) return batch_timer_.start(batch_due_time_ - now);
    if (now >= end_time || !match_batch(end_time)) return batch_timer_.start(0ms);
    batch_due_time_ += kBatchInterval / kBatchCount;
  }
  // They would never reach their end_batch.
  for (std::vector<Deferral>& deferrals : deferrals_) deferrals.clear();
}

bool WriteMatcher::match_batch(MonotonicTime end_time) {
  std::vector<VesselId>& batch = batches_[next_batch_ % kBatchCount];
  size_t& index = next_index_in_batch_;
  for (size_t count = 0; index < batch.size(); ++count) {
    if (count % kMatchesPerStep == 0) {
      if (count > 0 && loop_.get_time() >= end_time) return false;
      const auto upcoming =
          std::span(batch).subspan(index, std::min(kMatchesPerStep, batch.size() - index));
      prefetch_vessels(upcoming);
      for (const VesselId id : upcoming) {
        const ActiveVessel& vessel = *vessels_[get_vessel_shard(id).value].find(id);
        if (vessel.is_band_expired()) deferred_vessels_.prefetch_band(id, 0);
      }
    }
    auto& shard_vessels = vessels_[get_vessel_shard(batch[index]).value];
    ActiveVessel& vessel = shard_vessels[batch[index]];
    if (vessel.has_deferred_updates) {
      match_vessel(batch[index++], vessel, kEndOfTime);
      continue;
    }
    if (vessel.is_band_expired()) {
      vessel.band = {};
      deferred_vessels_.erase_vessel(batch[index]);
    }
    if (vessel.remaining_idle_count-- > 0) {
      ++index;
    } else {
      shard_vessels.erase(std::exchange(batch[index], VesselId(batch.back())));
      --vessel_count_;
      batch.pop_back();
    }
  }
  // An import passes millions of vessels through here.
  if (batch.capacity() > 4 * std::max(batch.size(), kPreferredBatchSize)) batch.shrink_to_fit();
  index = 0;
  ++next_batch_;
  return true;
}

}  // namespace subspace
