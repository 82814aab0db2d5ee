#pragma once

#include <algorithm>
#include <array>
#include <limits>
#include <span>
#include <vector>

#include "view/cache/held_version.h"

namespace subspace {

// In metres from the centre of a scene.
using Offset = std::array<float, 3>;

// Not a number, or infinite, if either is absent.
inline float get_squared_distance(const Offset& first, const Offset& second) {
  const float x = first[0] - second[0];
  const float y = first[1] - second[1];
  const float z = first[2] - second[2];
  return x * x + y * y + z * z;
}

// The default is a vessel that is nowhere.
struct Position {
  static constexpr float kInfinity = std::numeric_limits<float>::infinity();

  Offset offset{kInfinity, 0, 0};
  std::array<float, 3> velocity_m_s{};
  // For this long, the velocity keeps the offset accurate and `is_moving` does not change.
  float validity_s = kInfinity;
  // It had a recent update, and so competes for the near set.
  bool is_moving = false;
  bool is_visitor = false;
};

// The offsets of consecutive rows by axis, which a scan reads with SIMD instructions.
struct OffsetBlock {
  static constexpr size_t kRowCount = 64;

  std::array<std::array<float, kRowCount>, 3> axes;
};

struct Jump {
  uint32_t row = 0;
  Offset origin;
};

// Where the members of a scene are at one time. The axes follow the scene's centre, and turn with
// the body if that is landed, so a formation or a launch site needs few propagations or none.
class PositionTable {
 public:
  PositionTable(const SolarSystem& system, const Motion& centre, UniverseTime time,
                double view_radius_m);

  UniverseTime get_time() const { return time_; }
  // Extrapolates every position. Those whose validity_s is then negative have to be set again.
  void set_time(UniverseTime time);

  // Positions are accurate to half a jump at first, and to under a metre after this. It makes all
  // positions that change invalid.
  void require_precision();
  bool is_precise() const { return max_error_m_ <= kPreciseErrorM; }

  Position locate_version(const HeldVersion& version) const;
  // For a point on a surface.
  Position locate_landed(const Motion& motion) const;

  std::span<const Position> get_positions() const { return positions_; }
  // A copy of the offsets of the first rows. It is empty unless there are hundreds.
  std::span<const OffsetBlock> get_offset_blocks() const { return offset_blocks_; }
  void add_row();
  void reserve_rows(size_t row_count) { positions_.reserve(row_count); }
  void set_position(uint32_t row, const Position& position, bool is_forced_jump = false);

  size_t get_moving_count() const { return moving_count_; }

  // A jump is a change of position that the change of velocity does not explain, and that matters
  // to the smallest view.
  void include_reach(double reach_m) { min_jump_m_ = std::min(min_jump_m_, get_min_jump(reach_m)); }
  // Forgets the reaches. Versions will be up to `max_age` newer than the table's time.
  void reset_jump_limit(Milliseconds max_age);
  uint32_t get_jump_count() const { return jump_count_; }
  // Those after the first `jump_count`, or nothing if some of them have been dropped.
  std::optional<std::span<const Jump>> find_jumps_after(uint32_t jump_count) const;

 private:
  // A cut distance is stated in whole metres.
  static constexpr float kPreciseErrorM = 0.4;

  bool is_jump(const Position& previous, const Position& next) const;
  void copy_offset(uint32_t row);
  Position convert_state(const StateVector& state) const;
  float get_validity(const Position& position, double thrust_m_s2) const;

  std::vector<Position> positions_;
  std::vector<OffsetBlock> offset_blocks_;
  uint32_t jump_count_ = 0;
  uint32_t moving_count_ = 0;
  float min_jump_m_;
  const float max_motion_m_;
  float max_age_s_ = 0;
  float max_error_m_;
  const bool is_landed_;
  UniverseTime time_;
  StateVector centre_state_;
  const SolarSystem& system_;
  const Body& body_;
  const Motion& centre_;
  // The newest.
  std::vector<Jump> jumps_;
};

}  // namespace subspace
