#include "history/heads/version_run.h"

#include <atomic>
#include <cstring>

#include "common/prefetch.h"
#include "history/reads/range_collector.h"

namespace subspace {
namespace {

constexpr size_t kWordBytes = 8;

// In the order of PackedUpdate::differences.
auto& get_component(auto& motion, size_t index) {
  if (index == 0) return motion.epoch.value;
  return index <= 3 ? motion.position_mm[index - 1] : motion.velocity_um_s[index - 4];
}

// Returns false if `motion` is too far from `next`.
bool pack_motion(const Motion& motion, const Motion& next, PackedUpdate& packed) {
  bool has_overflow = false;
#pragma GCC unroll 7
  for (size_t index = 0; index < packed.differences.size(); ++index) {
    has_overflow |= __builtin_sub_overflow(get_component(next, index), get_component(motion, index),
                                           &packed.differences[index]);
  }
  packed.thrust_um_s2 = motion.thrust_um_s2;
  return !has_overflow && motion.body == next.body && motion.is_landed == next.is_landed;
}

void unpack_motion(const PackedUpdate& packed, const Motion& next, Motion& motion) {
#pragma GCC unroll 7
  for (size_t index = 0; index < packed.differences.size(); ++index) {
    get_component(motion, index) = get_component(next, index) - packed.differences[index];
  }
  motion.thrust_um_s2 = packed.thrust_um_s2;
  motion.body = next.body;
  motion.is_landed = next.is_landed;
}

bool is_plain_update(const Version& version) {
  return !version.is_event() && version.stamp == version.motion.epoch &&
         version.actor == PlayerId() && version.cluster_time == ClusterTime() &&
         version.partner == VesselId() && version.partner_sequence == 0;
}

// Makes `version` an update that has the vessel, payload, attributes and pair time of `neighbor`.
// The allocation of its payload is reused.
void assign_update(Version& version, const Version& neighbor) {
  version.vessel = neighbor.vessel;
  version.write_kind = v1::WRITE_KIND_UPDATE;
  version.payload = neighbor.payload;
  version.attributes = neighbor.attributes;
  version.pair_time = neighbor.pair_time;
  version.actor = {};
  version.cluster_time = {};
  version.partner = {};
  version.partner_sequence = 0;
}

void patch_payload(std::string& payload, size_t prefix_size, size_t suffix_size,
                   std::string_view patch) {
  const size_t replaced_size = payload.size() - prefix_size - suffix_size;
  if (replaced_size == patch.size()) {
    patch.copy(&payload[prefix_size], patch.size());
  } else {
    payload.replace(prefix_size, replaced_size, patch);
  }
}

// Prefetches the updates of the last few of `pointers`, and returns the other pointers.
std::span<const SkipPointer> prefetch_last_intervals(std::span<const SkipPointer> pointers) {
  std::array<const PackedUpdate*, 32> updates{};
  const size_t count = std::min(updates.size(), pointers.size());
  std::ranges::transform(pointers.last(count), updates.begin(), &SkipPointer::update);
  prefetch_update_lists(updates, SkipPointer::kInterval);
  return pointers.first(pointers.size() - count);
}

}  // namespace

class VersionRun::BackwardReader {
 public:
  explicit BackwardReader(const VersionRun& run)
      : packed_update_(run.last_packed_update_), whole_versions_(run.whole_versions_) {}

  // `successor` is the run's last version, and then the result of the previous call.
  void read_predecessor(const Version& successor, Version& version) {
    if (!whole_versions_.empty() && whole_versions_.back()->sequence + 1 == successor.sequence) {
      version = *whole_versions_.back();
      whole_versions_ = whole_versions_.first(whole_versions_.size() - 1);
      return;
    }
    const PackedUpdate& update = *std::exchange(packed_update_, packed_update_->previous);
    prefetch_object(packed_update_);
    assign_update(version, successor);
    version.sequence = successor.sequence - 1;
    unpack_motion(update, successor.motion, version.motion);
    version.stamp = version.motion.epoch;
    version.attitude = update.attitude;
    patch_payload(version.payload, update.prefix_size, update.suffix_size, update.get_patch());
  }

 private:
  const PackedUpdate* packed_update_;
  std::span<const VersionPtr> whole_versions_;
};

void VersionRun::append_version(VersionPtr version) {
  whole_versions_.push_back(std::exchange(last_, std::move(version)));
  mutable_last_ = nullptr;
}

UpdateStep VersionRun::pack_last_version(const VesselUpdate& update, UpdateLog& log) const {
  UpdateStep step{.motion = update.motion, .attitude = update.attitude, .patch = update.payload};
  std::string_view old_patch = last_->payload;
  PackedUpdate packed{last_packed_update_, last_->attitude};
  if ((mutable_last_ == nullptr && !is_plain_update(*last_)) || old_patch.size() > UINT16_MAX ||
      !pack_motion(last_->motion, update.motion, packed)) {
    return step;
  }
  const size_t common_size = std::min(old_patch.size(), step.patch.size());
  size_t prefix_size = 0;
  size_t suffix_size = 0;
  while (prefix_size + kWordBytes <= common_size &&
         std::memcmp(&old_patch[prefix_size], &step.patch[prefix_size], kWordBytes) == 0) {
    prefix_size += kWordBytes;
  }
  while (prefix_size + suffix_size + kWordBytes <= common_size &&
         std::memcmp(&old_patch[old_patch.size() - suffix_size - kWordBytes],
                     &step.patch[step.patch.size() - suffix_size - kWordBytes], kWordBytes) == 0) {
    suffix_size += kWordBytes;
  }
  for (std::string_view* patch : {&old_patch, &step.patch}) {
    patch->remove_prefix(prefix_size);
    patch->remove_suffix(suffix_size);
  }
  step.prefix_size = packed.prefix_size = static_cast<uint16_t>(prefix_size);
  step.suffix_size = packed.suffix_size = static_cast<uint16_t>(suffix_size);
  packed.patch_size = static_cast<uint16_t>(old_patch.size());
  step.predecessor = log.append_update(last_->vessel, last_->sequence, packed, old_patch);
  return step;
}

void VersionRun::append_update(const UpdateStep& step) {
  if (step.predecessor != nullptr) {
    last_packed_update_ = step.predecessor;
  } else {
    whole_versions_.push_back(last_);
  }
  if (mutable_last_ == nullptr || last_.use_count() > 1) {
    auto successor = std::make_shared<Version>();
    assign_update(*successor, *last_);
    successor->sequence = last_->sequence;
    mutable_last_ = successor.get();
    last_ = std::move(successor);
  }
  // Orders the writes below after the reads of any thread that has released the version.
  std::atomic_thread_fence(std::memory_order_acquire);
  Version& version = *mutable_last_;
  ++version.sequence;
  version.stamp = step.motion.epoch;
  version.motion = step.motion;
  version.attitude = step.attitude;
  patch_payload(version.payload, step.prefix_size, step.suffix_size, step.patch);
}

VersionRun VersionRun::take_versions() { return std::exchange(*this, VersionRun(last_)); }

void VersionRun::append_predecessors(const VersionQuery& query,
                                     std::vector<VersionPtr>& versions) const {
  for (BackwardReader reader(*this); versions.back()->sequence > first_sequence_;) {
    const Version& successor = *versions.back();
    if (can_start_at(query, {successor.stamp, successor.sequence})) return;
    auto version = std::make_shared<Version>();
    reader.read_predecessor(successor, *version);
    versions.push_back(std::move(version));
  }
}

std::span<const Version> VersionRun::unpack_versions(
    std::vector<Version>& buffer, std::span<const SkipPointer> skip_pointers) const {
  const size_t count = last_->sequence - first_sequence_ + 1;
  buffer.resize(std::max(buffer.size(), count));
  buffer[count - 1] = *last_;
  BackwardReader reader(*this);
  for (size_t index = count - 1; index > 0; --index) {
    if (!skip_pointers.empty() && skip_pointers.back().sequence + 1 == buffer[index].sequence)
      skip_pointers = prefetch_last_intervals(skip_pointers);
    reader.read_predecessor(buffer[index], buffer[index - 1]);
  }
  return std::span(buffer).first(count);
}

}  // namespace subspace
