#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "model/attributes.h"
#include "view/relative_motion.h"

namespace subspace {

namespace internal {
class EncodedVersion;
}

// A version as a gateway holds it: the bytes that players are sent, and the fields that select
// them.
struct HeldVersion {
  bool has_position() const { return !is_removal && !attributes->is_docked(); }
  MotionSample get_sample(const SolarSystem& system, UniverseTime time) const;
  const std::vector<VesselId>& get_visitors() const;

  VesselId vessel;
  uint64_t sequence = 0;
  UniverseTime stamp;
  ClusterTime pair_time;
  bool is_event = false;
  bool is_removal = false;
  bool has_partner = false;
  AttributesPtr attributes;
  // A v1::VesselVersion without attributes.
  std::string encoded;
  Motion motion;
  // Both are prepared by the first viewer that needs them.
  mutable std::optional<Trajectory> trajectory;
  mutable std::vector<VesselId> visitors;
};

using HeldVersionPtr = std::shared_ptr<const HeldVersion>;

// Either version may be null.
bool have_equal_attributes(const HeldVersionPtr& first, const HeldVersionPtr& second);

// Whether showing `next` after `previous`, which may be null, may reveal a two-vessel write.
bool reveals_pair_write(const HeldVersionPtr& previous, const HeldVersionPtr& next);

class VersionDecoder {
 public:
  explicit VersionDecoder(const SolarSystem& system) : system_(system) {}

  // Returns null if `message` is malformed. The result shares `known_attributes` if they are equal.
  HeldVersionPtr decode(const internal::EncodedVersion& message,
                        const AttributesPtr& known_attributes = nullptr);

 private:
  const SolarSystem& system_;
  v1::VesselVersion scratch_;
};

}  // namespace subspace
