#include "view/bound_filter.h"

#include <array>
#include <bit>
#include <cmath>

// Highway includes this file again for each instruction set.
// clang-format off
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "view/bound_filter.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>
// clang-format on

HWY_BEFORE_NAMESPACE();
namespace subspace::HWY_NAMESPACE {
namespace {

namespace simd = hwy::HWY_NAMESPACE;

// It rounds like do_spheres_meet(), so that every instruction set gives the same result.
void mark_bounds(std::span<const BoundingSphere> bounds, const BoundingSphere& probe,
                 std::span<uint64_t> bits) {
  const simd::CappedTag<float, 16> tag;
  const auto [probe_x, probe_y, probe_z, probe_radius_m] = probe;
  size_t index = 0;
  for (; index + Lanes(tag) <= bounds.size(); index += Lanes(tag)) {
    auto x = Zero(tag);
    auto y = x;
    auto z = x;
    auto limit = x;
    LoadInterleaved4(tag, &bounds[index].x, x, y, z, limit);
    x -= Set(tag, probe_x);
    y -= Set(tag, probe_y);
    z -= Set(tag, probe_z);
    limit += Set(tag, probe_radius_m);
    std::array<uint8_t, sizeof(uint64_t)> mask{};
    StoreMaskBits(tag, x * x + y * y + z * z <= limit * Abs(limit), mask.data());
    bits[index / 64] |= std::bit_cast<uint64_t>(mask) << index % 64;
  }
  for (; index < bounds.size(); ++index)
    bits[index / 64] |= uint64_t{do_spheres_meet(bounds[index], probe)} << index % 64;
}

}  // namespace
}  // namespace subspace::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace subspace {

HWY_EXPORT(mark_bounds);

bool do_spheres_meet(const BoundingSphere& first, const BoundingSphere& second) {
  const float x = first.x - second.x;
  const float y = first.y - second.y;
  const float z = first.z - second.z;
  const float limit_m = first.radius_m + second.radius_m;
  return x * x + y * y + z * z <= limit_m * std::abs(limit_m);
}

void mark_meeting_bounds(std::span<const BoundingSphere> bounds, const BoundingSphere& probe,
                         std::span<uint64_t> bits) {
  HWY_DYNAMIC_DISPATCH(mark_bounds)(bounds, probe, bits);
}

}  // namespace subspace
#endif
