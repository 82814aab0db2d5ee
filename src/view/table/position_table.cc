#include "view/table/position_table.h"

#include <algorithm>
#include <cmath>

#include "orbit/frames.h"
#include "orbit/written_state.h"

namespace subspace {
namespace {

constexpr double kMaxValiditySeconds = 120;
// In a smaller table, the copy would cost more cache misses than it saves.
constexpr size_t kMinRowCountForBlocks = 512;
constexpr uint32_t kMaxRetainedJumpCount = 1024;

std::array<float, 3> to_floats(const Vector3& vector) {
  return {static_cast<float>(vector.x), static_cast<float>(vector.y), static_cast<float>(vector.z)};
}

void limit_validity(Position& position, Milliseconds duration) {
  position.validity_s = std::min(position.validity_s, static_cast<float>(to_seconds(duration)));
}

}  // namespace

PositionTable::PositionTable(const SolarSystem& system, const Motion& centre, UniverseTime time,
                             double view_radius_m)
    : min_jump_m_(get_min_jump(view_radius_m)),
      max_motion_m_(min_jump_m_),
      max_error_m_(min_jump_m_ / 2),
      is_landed_(centre.is_landed),
      time_(time),
      centre_state_(propagate(system, centre, time)),
      system_(system),
      body_(system.get_body(centre.body)),
      centre_(centre) {}

void PositionTable::set_time(UniverseTime time) {
  if (time == time_) return;
  const auto elapsed_s = static_cast<float>(to_seconds(time - std::exchange(time_, time)));
  centre_state_ = propagate(system_, centre_, time);
  for (Position& position : positions_) {
    if (position.validity_s == Position::kInfinity) continue;
    position.validity_s -= elapsed_s;
    for (int axis = 0; axis < 3; ++axis)
      position.offset[axis] += position.velocity_m_s[axis] * elapsed_s;
    copy_offset(&position - positions_.data());
  }
}

void PositionTable::add_row() {
  positions_.emplace_back();
  if (positions_.size() < kMinRowCountForBlocks || positions_.size() % OffsetBlock::kRowCount != 0)
    return;
  uint32_t row = offset_blocks_.size() * OffsetBlock::kRowCount;
  offset_blocks_.resize(positions_.size() / OffsetBlock::kRowCount);
  for (; row < positions_.size(); ++row) copy_offset(row);
}

void PositionTable::copy_offset(uint32_t row) {
  if (row / OffsetBlock::kRowCount >= offset_blocks_.size()) return;
  OffsetBlock& block = offset_blocks_[row / OffsetBlock::kRowCount];
  for (int axis = 0; axis < 3; ++axis)
    block.axes[axis][row % OffsetBlock::kRowCount] = positions_[row].offset[axis];
}

void PositionTable::require_precision() {
  max_error_m_ = kPreciseErrorM;
  for (Position& position : positions_) {
    if (position.validity_s != Position::kInfinity) position.validity_s = -1;
  }
}

Position PositionTable::locate_version(const HeldVersion& version) const {
  const Motion& motion = version.get_path().get_motion(time_);
  Position position;
  if (motion.is_landed) {
    position = locate_landed(motion);
  } else if (motion.epoch > time_) {
    // Written since the table's time: where it would have been, so that distances are consistent.
    position = convert_state(convert_to_frame(
        system_, {motion.body, coast_backward(system_, motion, time_)}, body_.id, time_));
  } else if (const MotionSample sample = version.get_sample(system_, time_);
             !sample.location.is_crashed) {
    position = convert_state(convert_to_frame(system_, sample.location, body_.id, time_));
    const UniverseTime trajectory_end_time = version.get_trajectory_end_time(system_, time_);
    if (!is_landed_ && motion.body == body_.id && time_ < trajectory_end_time) {
      const UniverseTime thrust_end = motion.epoch + kThrustDuration;
      const double thrust_m_s2 =
          time_ <= thrust_end ? norm(to_vector(motion.thrust_um_s2, 1e-6)) : 0;
      position.validity_s = get_validity(position, thrust_m_s2);
      const UniverseTime end_time = thrust_m_s2 > 0 ? thrust_end : time_ + 1h;
      limit_validity(position, std::min(end_time, trajectory_end_time - 1ms) - time_);
    }
  }
  if (version.has_legs)
    limit_validity(position, version.get_path().get_next_leg_time(time_) - 1ms - time_);
  position.is_moving = version.is_recent_update(time_);
  if (position.is_moving) limit_validity(position, version.stamp + kMovingDuration - time_);
  return position;
}

Position PositionTable::locate_landed(const Motion& motion) const {
  if (is_landed_ && motion.body == body_.id)
    return {to_floats(get_written_state(motion).position - get_written_state(centre_).position)};
  const Location location{motion.body, propagate(system_, motion, time_)};
  return convert_state(convert_to_frame(system_, location, body_.id, time_));
}

Position PositionTable::convert_state(const StateVector& state) const {
  const auto convert = [this](const Vector3& vector) {
    return to_floats(is_landed_ ? to_body_fixed(body_, time_, vector) : vector);
  };
  return {convert(state.position - centre_state_.position),
          convert(state.velocity - centre_state_.velocity), 0};
}

float PositionTable::get_validity(const Position& position, double thrust_m_s2) const {
  const double gradient_per_s2 = get_max_gravity_gradient(body_);
  const auto get_duration = [&](double distance_m) {
    const double acceleration_m_s2 = thrust_m_s2 + gradient_per_s2 * (distance_m + 1);
    return std::min(kMaxValiditySeconds, std::sqrt(2 * max_error_m_ / acceleration_m_s2));
  };
  const double distance_m = std::sqrt(get_squared_distance(position.offset, {}));
  const double speed_m_s = std::sqrt(get_squared_distance(position.velocity_m_s, {}));
  return static_cast<float>(get_duration(distance_m + speed_m_s * get_duration(distance_m)));
}

void PositionTable::reset_jump_limit(Milliseconds max_age) {
  min_jump_m_ = max_motion_m_;
  max_age_s_ = static_cast<float>(to_seconds(max_age));
}

bool PositionTable::is_jump(const Position& previous, const Position& next) const {
  const float squared_distance = get_squared_distance(previous.offset, next.offset);
  if (squared_distance <= min_jump_m_ * min_jump_m_ || previous.offset == next.offset) return false;
  const float speed_change_m_s =
      std::sqrt(get_squared_distance(previous.velocity_m_s, next.velocity_m_s));
  const float limit_m = std::min(max_motion_m_, min_jump_m_ + speed_change_m_s * max_age_s_);
  return !(squared_distance <= limit_m * limit_m);
}

void PositionTable::set_position(uint32_t row, const Position& position, bool is_forced_jump) {
  const Position previous = std::exchange(positions_[row], position);
  copy_offset(row);
  moving_count_ += position.is_moving - previous.is_moving;
  if (!is_forced_jump && !is_jump(previous, position)) return;
  // A small table keeps few, because a pass over all its rows is no dearer than reading them.
  if (jumps_.size() >= std::min<size_t>(kMaxRetainedJumpCount, positions_.size() / 4))
    jumps_.erase(jumps_.begin(), jumps_.end() - std::ssize(jumps_) / 2);
  jumps_.push_back({row, previous.offset});
  ++jump_count_;
}

std::optional<std::span<const Jump>> PositionTable::find_jumps_after(uint32_t jump_count) const {
  if (jump_count_ - jump_count > jumps_.size()) return std::nullopt;
  return std::span(jumps_).last(jump_count_ - jump_count);
}

}  // namespace subspace
