#pragma once

#include <array>
#include <limits>
#include <span>
#include <string>
#include <vector>

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>

#include "feed/run_format.h"
#include "model/attributes.h"
#include "subspace/v1/vessel.pb.h"
#include "view/cache/relative_motion.h"

namespace subspace {

struct VesselUpdate;

// A vessel competes for the near set for this long after an update. Others are delivered promptly
// too, because their versions are rare.
inline constexpr Milliseconds kMovingDuration = 2s;

struct HeldAttributes : boost::intrusive_ref_counter<HeldAttributes, boost::thread_unsafe_counter> {
  struct Redaction {
    // Without the cargo.
    std::string encoded;
    std::vector<PlayerId> trusted_players;
  };

  // What `reader` may be sent.
  const std::string& get_encoded_for(PlayerId reader) const;

  // An update reads only these two, which share a cache line with the reference count.
  bool has_visitors = false;
  VesselId host;
  // A v1::VesselAttributes.
  std::string encoded;
  // Sorted.
  std::vector<VesselId> visitors;
  PlanLegs plan;
  // Null unless the cargo is hidden.
  std::unique_ptr<const Redaction> redaction;
};

using HeldAttributesPtr = boost::intrusive_ptr<const HeldAttributes>;

// A version as a gateway holds it, in one allocation: these fields, the payload, and for an event
// its EventFields.
struct HeldVersion {
  // Covers a version with a typical payload.
  static constexpr size_t kPrefetchBytes = 352;

  // The record that the version arrived as, or the last that was encoded for a viewer.
  struct CachedDifference {
    // It does not keep a record that is too long or whose base is too old.
    void store_record(uint64_t step, std::string_view record) {
      if (step > std::numeric_limits<uint8_t>::max() || record.size() > bytes.size()) return;
      sequence_step = step;
      size = record.copy(bytes.data(), bytes.size());
    }

    // From the base.
    uint8_t sequence_step = 0;
    // Zero if there is no record.
    uint8_t size = 0;
    std::array<char, 70> bytes;
  };

  bool has_position() const { return !is_removal && !is_docked; }
  bool is_recent_update(UniverseTime time) const {
    return !is_event && time - stamp < kMovingDuration;
  }
  FlightPath get_path() const {
    return {motion, has_legs ? attributes->plan.get_legs() : std::span<const Motion>()};
  }
  // Of the motion that is in effect at `time`.
  UniverseTime get_trajectory_end_time(const SolarSystem& system, UniverseTime time) const {
    if (has_legs) return predict_trajectory_end(system, get_path().get_motion(time)).time;
    if (trajectory_end_time == UniverseTime())
      trajectory_end_time = predict_trajectory_end(system, motion).time;
    return trajectory_end_time;
  }
  MotionSample get_sample(const SolarSystem& system, UniverseTime time) const {
    return sample_motion(system, get_path().get_motion(time), get_trajectory_end_time(system, time),
                         time);
  }
  // Zero unless the vessel is docked.
  VesselId get_host() const { return is_docked ? attributes->host : VesselId(); }
  std::string_view get_payload() const {
    return {reinterpret_cast<const char*>(this + 1), payload_size};
  }
  EventFields get_event_fields() const;

  friend void intrusive_ptr_add_ref(const HeldVersion* version) { ++version->reference_count; }
  friend void intrusive_ptr_release(const HeldVersion* version) {
    if (--version->reference_count == 0) destroy_version(version);
  }
  static void destroy_version(const HeldVersion* version);

  mutable uint32_t reference_count = 0;
  uint32_t payload_size = 0;
  // A v1::WriteKind.
  uint8_t write_kind = 0;
  bool is_event = false;
  bool is_removal = false;
  bool has_partner = false;
  // These three repeat `attributes`, which a delivery then does not have to load.
  bool is_docked = false;
  bool has_visitors = false;
  bool has_legs = false;
  VesselId vessel;
  uint64_t sequence = 0;
  UniverseTime stamp;
  ClusterTime pair_time;
  HeldAttributesPtr attributes;
  mutable CachedDifference difference;
  Motion motion;
  uint64_t attitude = 0;
  // Zero until a viewer needs it.
  mutable UniverseTime trajectory_end_time;
  // Zero unless a feed reported the version as a write.
  mutable ClusterTime log_time;
};

using HeldVersionPtr = boost::intrusive_ptr<const HeldVersion>;

inline bool is_below_low_watermark(const HeldVersion& version, ClusterTime low_watermark) {
  return version.pair_time == ClusterTime() || version.pair_time < low_watermark;
}

// In these functions, `previous` may be null.
inline bool have_equal_attributes(const HeldVersion* previous, const HeldVersion& next) {
  return previous != nullptr && (previous->attributes == next.attributes ||
                                 previous->attributes->encoded == next.attributes->encoded);
}

// Whether showing `next` after `previous` may reveal a two-vessel write.
inline bool reveals_pair_write(const HeldVersion* previous, const HeldVersion& next) {
  if (next.has_partner) return true;
  if (next.pair_time == ClusterTime()) return false;
  // One entry may decide several writes, which then have the same pair time.
  return !have_equal_attributes(previous, next) || previous->pair_time != next.pair_time;
}

// Whether both have the same host and the same visitors. A null version has neither.
bool have_equal_docking(const HeldVersion* previous, const HeldVersion* next);

class VersionDecoder {
 public:
  explicit VersionDecoder(const SolarSystem& system) : system_(system) {}
  VersionDecoder(const VersionDecoder&) = delete;
  VersionDecoder& operator=(const VersionDecoder&) = delete;
  ~VersionDecoder();

  // All return null if their input is malformed. The result is `known` if that is equal.
  HeldAttributesPtr decode_attributes(std::string_view encoded,
                                      const HeldAttributes* known = nullptr);
  HeldVersionPtr decode_version(const VersionRecord& record, HeldAttributesPtr attributes);
  HeldVersionPtr decode_difference(const VersionDifference& difference, const HeldVersion& base);
  // The version that `update` writes directly after `base`, which is not an event.
  HeldVersionPtr make_successor(const HeldVersion& base, const VesselUpdate& update);

 private:
  // The caller fills its payload.
  HeldVersion* allocate_update(const HeldVersion& base, const VersionFields& fields,
                               uint32_t payload_size);
  char* allocate_memory(size_t size);

  const SolarSystem& system_;
  v1::VesselAttributes scratch_;
  // Allocated and prefetched one version ahead, since most have the same size.
  std::span<char> spare_memory_;
};

}  // namespace subspace
