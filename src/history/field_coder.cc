#include "history/field_coder.h"

namespace subspace {
namespace {

// A longer gap between stamps is a warp or a pause, and does not predict the next gap.
constexpr int64_t kMaxUpdatePeriodMs = 10000;

int64_t add_wrapping(int64_t left, int64_t right) {
  return static_cast<int64_t>(static_cast<uint64_t>(left) + static_cast<uint64_t>(right));
}

int64_t subtract_wrapping(int64_t left, int64_t right) {
  return static_cast<int64_t>(static_cast<uint64_t>(left) - static_cast<uint64_t>(right));
}

uint64_t encode_zigzag(int64_t value) {
  return static_cast<uint64_t>(value) << 1 ^ static_cast<uint64_t>(value >> 63);
}

int64_t decode_zigzag(uint64_t value) { return static_cast<int64_t>(value >> 1 ^ -(value & 1)); }

void code_flag(BitWriter& bits, bool& flag) { bits.write_bits(flag, 1); }
void code_flag(BitReader& bits, bool& flag) { flag = bits.read_bits(1) != 0; }

// A group is the change of its bit width, followed by one residual of that width per value.
template <size_t kSize>
void code_group(BitWriter& bits, std::array<int64_t, kSize>& values,
                const std::array<int64_t, kSize>& prediction, int& width) {
  std::array<uint64_t, kSize> residuals{};
  uint64_t used_bits = 0;
  for (size_t index = 0; index < kSize; ++index) {
    residuals[index] = encode_zigzag(subtract_wrapping(values[index], prediction[index]));
    used_bits |= residuals[index];
  }
  const int new_width = static_cast<int>(std::bit_width(used_bits));
  bits.write_count(encode_zigzag(new_width - width));
  width = new_width;
  for (const uint64_t residual : residuals) bits.write_bits(residual, width);
}

template <size_t kSize>
void code_group(BitReader& bits, std::array<int64_t, kSize>& values,
                const std::array<int64_t, kSize>& prediction, int& width) {
  width = static_cast<int>(width + decode_zigzag(bits.read_count()));
  for (size_t index = 0; index < kSize; ++index) {
    values[index] = add_wrapping(prediction[index], decode_zigzag(bits.read_bits(width)));
  }
}

}  // namespace

template <typename Stream>
void FieldCoder::code_motion(Stream& stream, Fields& next) {
  code_group(stream, next.epoch, next.stamp, widths_.epoch);
  code_group(stream, next.thrust, fields_.thrust, widths_.thrust);

  const bool was_landed = fields_.rare[kIsLanded][0] != 0;
  const int64_t elapsed_ms = was_landed ? 0 : subtract_wrapping(next.epoch[0], fields_.epoch[0]);
  const double elapsed_s = static_cast<double>(elapsed_ms) * 1e-3;
  const auto mu = std::bit_cast<float>(static_cast<uint32_t>(fields_.rare[kMuBits][0]));
  const FixedState prediction = predict_state(fields_.state, fields_.thrust, mu, elapsed_s);
  code_group(stream, next.state.velocity_um_s, prediction.velocity_um_s, widths_.velocity);
  code_group(stream, next.state.position_mm,
             refine_position(prediction, next.state.velocity_um_s, elapsed_s), widths_.position);
}

// `next` starts as a copy of fields_ when decoding, so fields that are not coded carry over.
template <typename Stream>
void FieldCoder::code_fields(Stream& stream, Fields& next) {
  code_group(stream, next.sequence, {add_wrapping(fields_.sequence[0], 1)}, widths_.sequence);
  code_group(stream, next.stamp, {add_wrapping(fields_.stamp[0], update_period_ms_)},
             widths_.stamp);
  code_flag(stream, next.is_plain_update);
  for (size_t index = 0; !next.is_plain_update && index < kRareFieldCount; ++index) {
    int width = 0;
    code_group(stream, next.rare[index], fields_.rare[index], width);
  }
  code_flag(stream, next.repeats_motion);
  if (!next.repeats_motion) code_motion(stream, next);
  code_group(stream, next.attitude, fields_.attitude, widths_.attitude);

  const int64_t gap_ms = subtract_wrapping(next.stamp[0], fields_.stamp[0]);
  update_period_ms_ = gap_ms <= kMaxUpdatePeriodMs ? gap_ms : 0;
  fields_ = next;
}

[[gnu::flatten]] void FieldCoder::encode(const SolarSystem& system, const Version& version,
                                         BitWriter& bits) {
  const Motion& motion = version.motion;
  Fields next = fields_;
  const auto set_rare = [&](RareField field, auto value) {
    next.rare[field] = {static_cast<int64_t>(value)};
  };
  next.sequence = {static_cast<int64_t>(version.sequence)};
  next.stamp = {version.stamp.value};
  next.epoch = {motion.epoch.value};
  next.state = {motion.position_mm, motion.velocity_um_s};
  next.thrust = {motion.thrust_um_s2[0], motion.thrust_um_s2[1], motion.thrust_um_s2[2]};
  next.repeats_motion = next.epoch == fields_.epoch && next.thrust == fields_.thrust &&
                        next.state.position_mm == fields_.state.position_mm &&
                        next.state.velocity_um_s == fields_.state.velocity_um_s;
  for (size_t index = 0; index < next.attitude.size(); ++index) {
    next.attitude[index] = static_cast<int16_t>(version.attitude >> (16 * index));
  }

  set_rare(kBody, motion.body.value);
  set_rare(kIsLanded, motion.is_landed);
  set_rare(kMuBits, std::bit_cast<uint32_t>(static_cast<float>(system.get_body(motion.body).mu)));
  set_rare(kPairTime, version.pair_time.value);
  next.is_plain_update = !version.is_event() && next.rare == fields_.rare &&
                         version.actor == PlayerId() && version.cluster_time == ClusterTime() &&
                         version.partner == VesselId() && version.partner_sequence == 0;
  if (!next.is_plain_update) {
    set_rare(kWriteKind, version.write_kind);
    set_rare(kActor, version.actor.value);
    set_rare(kClusterTime, version.cluster_time.value);
    set_rare(kPartner, version.partner.value);
    set_rare(kPartnerSequence, version.partner_sequence);
  }
  code_fields(bits, next);
}

void FieldCoder::decode(BitReader& bits) {
  Fields next = fields_;
  code_fields(bits, next);
}

Version FieldCoder::make_version() const {
  const auto get_rare = [&](RareField field) { return fields_.rare[field][0]; };
  Version version{.sequence = static_cast<uint64_t>(fields_.sequence[0]),
                  .stamp = get_stamp(),
                  .motion = {.epoch = UniverseTime(fields_.epoch[0]),
                             .position_mm = fields_.state.position_mm,
                             .velocity_um_s = fields_.state.velocity_um_s,
                             .body = BodyId(get_rare(kBody)),
                             .is_landed = get_rare(kIsLanded) != 0},
                  .pair_time = ClusterTime(get_rare(kPairTime))};
  for (size_t index = 0; index < fields_.thrust.size(); ++index) {
    version.motion.thrust_um_s2[index] = static_cast<int32_t>(fields_.thrust[index]);
  }
  for (size_t index = 0; index < fields_.attitude.size(); ++index) {
    version.attitude |= uint64_t{static_cast<uint16_t>(fields_.attitude[index])} << (16 * index);
  }
  if (fields_.is_plain_update) return version;
  version.write_kind = static_cast<v1::WriteKind>(get_rare(kWriteKind));
  version.actor = PlayerId(get_rare(kActor));
  version.cluster_time = ClusterTime(get_rare(kClusterTime));
  version.partner = VesselId(get_rare(kPartner));
  version.partner_sequence = get_rare(kPartnerSequence);
  return version;
}

}  // namespace subspace
