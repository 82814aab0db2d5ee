#pragma once

#include <cstdint>
#include <limits>
#include <span>

#include "orbit/vector.h"

namespace subspace {

// In metres from the centre of a scene.
struct BoundingSphere {
  float x = 0;
  float y = 0;
  float z = 0;
  // Negative infinity meets nothing, and infinity everything else.
  float radius_m = -std::numeric_limits<float>::infinity();
};

inline BoundingSphere make_sphere(const Vector3& centre, double radius_m) {
  return {static_cast<float>(centre.x), static_cast<float>(centre.y), static_cast<float>(centre.z),
          static_cast<float>(radius_m)};
}

bool do_spheres_meet(const BoundingSphere& first, const BoundingSphere& second);

// Sets bit i % 64 of `bits[i / 64]` for each of `bounds` that meets `probe`, and clears none.
void mark_meeting_bounds(std::span<const BoundingSphere> bounds, const BoundingSphere& probe,
                         std::span<uint64_t> bits);

}  // namespace subspace
