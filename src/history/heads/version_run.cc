#include "history/heads/version_run.h"

#include <atomic>
#include <cstring>

#include "common/prefetch.h"
#include "history/reads/range_collector.h"

namespace subspace {
namespace {

constexpr size_t kWordBytes = 8;
constexpr size_t kMaxPrefetchedBytes = 2048;

// Follows the `patch_size` bytes of the payload that are between a prefix and a suffix of the
// successor's payload.
struct PackedUpdate {
  uint64_t attitude = 0;
  // The successor's epoch, position and velocity less these.
  std::array<int32_t, 7> differences{};
  std::array<int32_t, 3> thrust_um_s2{};
  uint16_t prefix_size = 0;
  uint16_t patch_size = 0;
  uint16_t suffix_size = 0;
};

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

Motion unpack_motion(const PackedUpdate& packed, Motion next) {
#pragma GCC unroll 7
  for (size_t index = 0; index < packed.differences.size(); ++index) {
    get_component(next, index) -= packed.differences[index];
  }
  next.thrust_um_s2 = packed.thrust_um_s2;
  return next;
}

bool is_plain_update(const Version& version) {
  return !version.is_event() && version.stamp == version.motion.epoch &&
         version.actor == PlayerId() && version.cluster_time == ClusterTime() &&
         version.partner == VesselId() && version.partner_sequence == 0 &&
         version.payload.size() <= UINT16_MAX;
}

// Makes `version` an update that has the vessel, attributes and pair time of `neighbor`, which may
// be the same object. The allocation of its payload is reused.
void assign_update(Version& version, const Version& neighbor, uint64_t sequence,
                   const Motion& motion, uint64_t attitude, std::string_view payload) {
  version.vessel = neighbor.vessel;
  version.sequence = sequence;
  version.stamp = motion.epoch;
  version.write_kind = v1::WRITE_KIND_UPDATE;
  version.motion = motion;
  version.attitude = attitude;
  version.payload = payload;
  version.attributes = neighbor.attributes;
  version.pair_time = neighbor.pair_time;
  version.actor = {};
  version.cluster_time = {};
  version.partner = {};
  version.partner_sequence = 0;
}

}  // namespace

class VersionRun::BackwardReader {
 public:
  explicit BackwardReader(const VersionRun& run)
      : packed_updates_(run.packed_updates_), whole_versions_(run.whole_versions_) {}

  // `successor` is the run's last version, and then the result of the previous call.
  void read_predecessor(const Version& successor, Version& version) {
    if (!whole_versions_.empty() && whole_versions_.back()->sequence + 1 == successor.sequence) {
      version = *whole_versions_.back();
      whole_versions_ = whole_versions_.first(whole_versions_.size() - 1);
      return;
    }
    PackedUpdate update;
    std::memcpy(&update, take_suffix(sizeof(update)).data(), sizeof(update));
    assign_update(version, successor, successor.sequence - 1,
                  unpack_motion(update, successor.motion), update.attitude, successor.payload);
    version.payload.replace(update.prefix_size,
                            successor.payload.size() - update.prefix_size - update.suffix_size,
                            take_suffix(update.patch_size));
  }

 private:
  std::string_view take_suffix(size_t size) {
    const std::string_view suffix = packed_updates_.substr(packed_updates_.size() - size);
    packed_updates_.remove_suffix(size);
    return suffix;
  }

  std::string_view packed_updates_;
  std::span<const VersionPtr> whole_versions_;
};

void VersionRun::append_version(VersionPtr version) {
  if (last_->attributes != version->attributes || last_->pair_time != version->pair_time ||
      !try_pack_last(version->motion, version->payload)) {
    whole_versions_.push_back(std::move(last_));
  }
  last_ = std::move(version);
  mutable_last_ = nullptr;
}

void VersionRun::append_update(const VesselUpdate& update) {
  if (!try_pack_last(update.motion, update.payload)) whole_versions_.push_back(last_);
  std::shared_ptr<Version> successor;
  if (mutable_last_ == nullptr || last_.use_count() > 1) {
    successor = std::make_shared<Version>();
    mutable_last_ = successor.get();
  }
  // Orders the writes below after the reads of any thread that has released the version.
  std::atomic_thread_fence(std::memory_order_acquire);
  assign_update(*mutable_last_, *last_, last_->sequence + 1, update.motion, update.attitude,
                update.payload);
  if (successor) last_ = std::move(successor);
}

bool VersionRun::try_pack_last(const Motion& next_motion, std::string_view next_payload) {
  PackedUpdate packed{last_->attitude};
  if (!is_plain_update(*last_) || !pack_motion(last_->motion, next_motion, packed)) return false;
  std::string_view patch = last_->payload;
  const auto has_word = [&] { return std::min(patch.size(), next_payload.size()) >= kWordBytes; };
  while (has_word() && std::memcmp(patch.data(), next_payload.data(), kWordBytes) == 0) {
    patch.remove_prefix(kWordBytes);
    next_payload.remove_prefix(kWordBytes);
    packed.prefix_size += kWordBytes;
  }
  while (has_word() &&
         std::memcmp(&patch[patch.size() - kWordBytes],
                     &next_payload[next_payload.size() - kWordBytes], kWordBytes) == 0) {
    patch.remove_suffix(kWordBytes);
    next_payload.remove_suffix(kWordBytes);
    packed.suffix_size += kWordBytes;
  }
  packed.patch_size = static_cast<uint16_t>(patch.size());

  if (packed_updates_.empty()) packed_updates_.reserve(expected_bytes_ + expected_bytes_ / 8);
  packed_updates_.append(patch).append(reinterpret_cast<const char*>(&packed), sizeof(packed));
  return true;
}

void VersionRun::prefetch_buffer() const {
  const size_t spare_bytes = packed_updates_.capacity() - packed_updates_.size();
  prefetch_bytes(packed_updates_.data() + packed_updates_.size(),
                 std::min(spare_bytes, sizeof(PackedUpdate) + kWordBytes));
}

VersionRun VersionRun::take_versions() {
  VersionRun remainder(last_);
  remainder.expected_bytes_ = packed_updates_.size();
  return std::exchange(*this, std::move(remainder));
}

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

std::span<const Version> VersionRun::unpack_versions(std::vector<Version>& buffer) const {
  const size_t count = last_->sequence - first_sequence_ + 1;
  // The processor prefetches a long buffer by itself.
  if (packed_updates_.size() <= kMaxPrefetchedBytes) {
    prefetch_bytes(packed_updates_.data(), packed_updates_.size());
  }
  buffer.resize(std::max(buffer.size(), count));
  buffer[count - 1] = *last_;
  BackwardReader reader(*this);
  for (size_t index = count - 1; index > 0; --index) {
    reader.read_predecessor(buffer[index], buffer[index - 1]);
  }
  return std::span(buffer).first(count);
}

}  // namespace subspace
