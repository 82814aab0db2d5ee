#include "index/tube_format.h"

#include <bit>
#include <cmath>

namespace subspace {
namespace {

// The header is a varint of these flags, one flag per coarse component, and the body.
constexpr uint64_t kIsLanded = 1;
constexpr uint64_t kHasThrust = 2;
constexpr uint64_t kHasWholeRadius = 4;
constexpr uint64_t kFirstCoarseFlag = 8;
constexpr int kBodyShift = 9;
constexpr size_t kComponentCount = 6;

auto& get_component(auto& motion, size_t index) {
  return index < 3 ? motion.position_mm[index] : motion.velocity_um_s[index - 3];
}

// Offsets wrap around, since an interval may be unbounded.
void append_offset(std::string& output, UniverseTime time, UniverseTime base_time) {
  append_signed_varint(output, static_cast<int64_t>(static_cast<uint64_t>(time.value) -
                                                    static_cast<uint64_t>(base_time.value)));
}

UniverseTime read_offset(ByteReader& reader, UniverseTime base_time) {
  return UniverseTime(static_cast<int64_t>(static_cast<uint64_t>(base_time.value) +
                                           static_cast<uint64_t>(reader.read_signed_varint())));
}

}  // namespace

void append_tube(std::string& output, const Tube& tube, UniverseTime base_time) {
  const Motion& motion = tube.reference;
  const bool has_thrust = motion.thrust_um_s2 != std::array<int32_t, 3>{};
  const bool has_whole_radius =
      tube.radius_m == std::floor(tube.radius_m) && tube.radius_m < 0x1p53;
  uint64_t header = uint64_t{motion.body.value} << kBodyShift | (motion.is_landed ? kIsLanded : 0) |
                    (has_thrust ? kHasThrust : 0) | (has_whole_radius ? kHasWholeRadius : 0);
  for (size_t index = 0; index < kComponentCount; ++index) {
    if (get_component(motion, index) % kCoarseComponentUnit == 0) {
      header |= kFirstCoarseFlag << index;
    }
  }
  append_varint(output, header);
  append_offset(output, tube.interval.end, base_time);
  append_offset(output, tube.interval.start, tube.interval.end);
  append_offset(output, motion.epoch, tube.interval.start);
  append_varint(output, has_whole_radius ? static_cast<uint64_t>(tube.radius_m)
                                         : std::bit_cast<uint64_t>(tube.radius_m));
  for (size_t index = 0; index < kComponentCount; ++index) {
    const bool is_coarse = (header & kFirstCoarseFlag << index) != 0;
    const int64_t component = get_component(motion, index);
    append_signed_varint(output, is_coarse ? component / kCoarseComponentUnit : component);
  }
  if (!has_thrust) return;
  for (const int32_t component : motion.thrust_um_s2) append_signed_varint(output, component);
}

Tube read_tube(ByteReader& reader, UniverseTime base_time) {
  const uint64_t header = reader.read_varint();
  Tube tube{{.body = BodyId(header >> kBodyShift), .is_landed = (header & kIsLanded) != 0}};
  Motion& motion = tube.reference;
  tube.interval.end = read_offset(reader, base_time);
  tube.interval.start = read_offset(reader, tube.interval.end);
  motion.epoch = read_offset(reader, tube.interval.start);
  const uint64_t radius = reader.read_varint();
  tube.radius_m =
      (header & kHasWholeRadius) != 0 ? static_cast<double>(radius) : std::bit_cast<double>(radius);
  for (size_t index = 0; index < kComponentCount; ++index) {
    const uint64_t unit = (header & kFirstCoarseFlag << index) != 0 ? kCoarseComponentUnit : 1;
    get_component(motion, index) =
        static_cast<int64_t>(static_cast<uint64_t>(reader.read_signed_varint()) * unit);
  }
  if ((header & kHasThrust) == 0) return tube;
  for (int32_t& component : motion.thrust_um_s2) {
    component = static_cast<int32_t>(reader.read_signed_varint());
  }
  return tube;
}

}  // namespace subspace
