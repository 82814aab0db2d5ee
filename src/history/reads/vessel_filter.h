#pragma once

#include <cstdint>
#include <limits>

#include "index/entry_filter.h"
#include "model/version.h"

namespace subspace {

namespace v1 {
class ListVessels;
}

constexpr uint8_t make_kind_mask(int kind) { return 1U << kind; }
// All kinds if `kinds` is empty.
uint8_t make_kind_mask(const google::protobuf::RepeatedField<int>& kinds);

// The kinds and the bounds of a v1::ListVessels.
class VesselFilter {
 public:
  VesselFilter() = default;
  explicit VesselFilter(const v1::ListVessels& listing);

  bool is_empty() const { return kind_mask_ == kAllKindsMask && !has_bounds_; }
  uint8_t get_kind_mask() const { return kind_mask_; }
  bool has_bounds() const { return has_bounds_; }
  // Without its slots.
  EntryFilter make_entry_filter(const Body& body) const;

  bool selects_orbit(const Body& body, const Motion& motion) const;
  // `version` is in effect at `time`.
  bool selects_version(const SolarSystem& system, const Version& version, UniverseTime time) const;

 private:
  struct Range {
    bool contains(double value) const { return min <= value && value <= max; }

    double min = -std::numeric_limits<double>::infinity();
    double max = std::numeric_limits<double>::infinity();
  };

  uint8_t kind_mask_ = kAllKindsMask;
  bool has_bounds_ = false;
  Range periapsis_altitude_m_;
  Range apoapsis_altitude_m_;
  Range inclination_cosine_;
};

}  // namespace subspace
