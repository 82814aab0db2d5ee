#include "history/field_coder.h"

namespace subspace {
namespace {

// Longer gaps are warps or pauses, and do not predict the next gap.
constexpr int64_t kMaxStampGapMs = 30000;
constexpr int64_t kMaxSequenceGap = 4096;
// Part of the format, unlike kThrustDuration.
constexpr int64_t kThrustDurationMs = 5000;
// Beyond this, the error of one integration step exceeds the rounding of a state.
constexpr int64_t kMaxIntegrationMs = 10000;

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

// The highest bit of a single residual follows from its width.
void write_residual(BitWriter& bits, uint64_t residual, int width) {
  if (width > 1) bits.write_bits(residual ^ uint64_t{1} << (width - 1), width - 1);
}

int64_t read_residual(BitReader& bits, int width) {
  if (width == 0) return 0;
  const uint64_t low_bits = bits.read_bits(width - 1);
  return decode_zigzag(low_bits | uint64_t{1} << (width - 1) % 64);
}

// A scalar is the bit width of its residual, and the residual: one bit if it is as predicted.
void code_scalar(BitWriter& bits, int64_t value, int64_t prediction) {
  const uint64_t residual = encode_zigzag(subtract_wrapping(value, prediction));
  const int width = static_cast<int>(std::bit_width(residual));
  bits.write_count(width);
  write_residual(bits, residual, width);
}

void code_scalar(BitReader& bits, int64_t& value, int64_t prediction) {
  value = add_wrapping(prediction, read_residual(bits, static_cast<uint8_t>(bits.read_count())));
}

// A group is the change of its bit width, followed by one residual of that width per value.
template <size_t kSize>
void code_group(BitWriter& bits, std::array<int64_t, kSize>& values,
                const std::array<int64_t, kSize>& prediction, uint8_t& width) {
  std::array<uint64_t, kSize> residuals{};
  uint64_t used_bits = 0;
  for (size_t index = 0; index < kSize; ++index) {
    residuals[index] = encode_zigzag(subtract_wrapping(values[index], prediction[index]));
    used_bits |= residuals[index];
  }
  const int new_width = static_cast<int>(std::bit_width(used_bits));
  bits.write_count(encode_zigzag(new_width - width));
  width = new_width;
  if (kSize == 1) return write_residual(bits, used_bits, new_width);
  for (const uint64_t residual : residuals) bits.write_bits(residual, new_width);
}

template <size_t kSize>
void code_group(BitReader& bits, std::array<int64_t, kSize>& values,
                const std::array<int64_t, kSize>& prediction, uint8_t& width) {
  const auto new_width = static_cast<uint8_t>(width + decode_zigzag(bits.read_count()));
  for (size_t index = 0; index < kSize; ++index) {
    const int64_t residual =
        kSize == 1 ? read_residual(bits, new_width) : decode_zigzag(bits.read_bits(new_width));
    values[index] = add_wrapping(prediction[index], residual);
  }
  width = new_width;
}

bool is_gap_within(int64_t gap, int64_t limit) { return gap > 0 && gap <= limit; }

}  // namespace

// Only versions with a prediction pay for mu, and only long coasts for its second word.
template <typename Stream>
double FieldCoder::code_mu(Stream& stream, double mu, size_t word_count) {
  uint64_t coded_bits = 0;
  for (size_t index = 0; index < word_count; ++index) {
    const size_t shift = 32 * (1 - index);
    int64_t word = static_cast<uint32_t>(std::bit_cast<uint64_t>(mu) >> shift);
    code_scalar(stream, word, mu_words_[index]);
    mu_words_[index] = word;
    coded_bits |= static_cast<uint64_t>(word) << shift;
  }
  return std::bit_cast<double>(coded_bits);
}

template <typename Stream>
void FieldCoder::code_motion(Stream& stream, Fields& next, double mu, Widths& widths) {
  if (next.is_regular) {
    next.epoch = next.stamp;
  } else {
    code_scalar(stream, next.epoch, next.stamp);
  }
  const bool was_flying = fields_.rare[kBody] != 0 && fields_.rare[kIsLanded] == 0;
  const int64_t elapsed_ms = was_flying ? subtract_wrapping(next.epoch, fields_.epoch) : 0;
  const double elapsed_s = static_cast<double>(elapsed_ms) * 1e-3;
  const bool skips_thrust = fields_.has_thrust && next.has_thrust &&
                            subtract_wrapping(next.sequence, fields_.sequence) != 1 &&
                            is_gap_within(elapsed_ms, kMaxStampGapMs);
  const bool is_long_coast = !skips_thrust && elapsed_ms > kMaxIntegrationMs;

  FixedState prediction = fields_.state;
  if (is_long_coast) {
    prediction = predict_coast(prediction, code_mu(stream, mu, 2), elapsed_s);
  } else if (elapsed_ms > 0) {
    const FixedVector thrust = elapsed_ms <= kThrustDurationMs ? fields_.thrust : FixedVector();
    prediction = predict_state(prediction, skips_thrust ? mean_thrust_ : thrust,
                               code_mu(stream, mu, 1), elapsed_s);
  }
  FixedVector& velocity = next.state.velocity_um_s;
  code_group(stream, velocity, prediction.velocity_um_s, widths.velocity);
  if (skips_thrust) prediction.position_mm = refine_position(prediction, velocity, elapsed_s);
  code_group(stream, next.state.position_mm, prediction.position_mm, widths.position);

  if (skips_thrust) {
    const FixedVector mean_thrust = refine_thrust(mean_thrust_, prediction, velocity, elapsed_s);
    code_group(stream, next.thrust, mean_thrust, widths.thrust);
    mean_thrust_ = predict_mean_thrust(mean_thrust, next.thrust);
  } else if (next.has_thrust) {
    code_group(stream, next.thrust, fields_.thrust, widths.thrust);
    mean_thrust_ = next.thrust;
  } else {
    next.thrust = {};
  }
}

template <typename Stream>
void FieldCoder::code_kind(Stream& stream, Fields& next) {
  code_flag(stream, next.is_regular);
  if (next.is_regular) {
    next.is_plain_update = true;
    next.repeats_motion = false;
    return;
  }
  code_flag(stream, next.is_plain_update);
  for (size_t index = 0; !next.is_plain_update && index < kRareFieldCount; ++index) {
    // Most events have no partner.
    code_scalar(stream, next.rare[index], index >= kPartner ? 0 : fields_.rare[index]);
  }
  code_flag(stream, next.repeats_motion);
  if (!next.repeats_motion) code_flag(stream, next.has_thrust);
}

// `next` starts as a copy of fields_ when decoding, so fields that are not coded carry over. Only
// the encoder passes `mu`.
template <typename Stream>
void FieldCoder::code_fields(Stream& stream, Fields& next, double mu) {
  code_kind(stream, next);
  code_scalar(stream, next.sequence,
              add_wrapping(fields_.sequence, next.is_regular ? sequence_gap_ : 1));
  const int64_t sequence_gap = subtract_wrapping(next.sequence, fields_.sequence);
  const size_t context =
      (fields_.has_thrust ? 1 : 0) | (next.has_thrust ? 2 : 0) | (sequence_gap == 1 ? 4 : 0);
  Widths& widths = widths_[next.repeats_motion ? kContextCount - 1 : context];

  const bool is_periodic = next.is_regular && is_gap_within(sequence_gap, kMaxSequenceGap);
  std::array stamp_gap_ms{subtract_wrapping(next.stamp, fields_.stamp)};
  code_group(stream, stamp_gap_ms, {is_periodic ? stamp_gap_ms_ * sequence_gap / sequence_gap_ : 0},
             widths.stamp);
  next.stamp = add_wrapping(fields_.stamp, stamp_gap_ms[0]);
  if (is_periodic && is_gap_within(stamp_gap_ms[0], kMaxStampGapMs)) {
    sequence_gap_ = sequence_gap;
    stamp_gap_ms_ = stamp_gap_ms[0];
  }

  if (!next.repeats_motion) code_motion(stream, next, mu, widths);
  code_group(stream, next.attitude, fields_.attitude, widths.attitude);
  fields_ = next;
}

[[gnu::flatten]] void FieldCoder::encode(const SolarSystem& system, const Version& version,
                                         BitWriter& bits) {
  const Motion& motion = version.motion;
  Fields next = fields_;
  const auto set_rare = [&](RareField field, auto value) {
    next.rare[field] = static_cast<int64_t>(value);
  };
  next.sequence = static_cast<int64_t>(version.sequence);
  next.stamp = version.stamp.value;
  next.epoch = motion.epoch.value;
  next.state = {motion.position_mm, motion.velocity_um_s};
  next.thrust = {motion.thrust_um_s2[0], motion.thrust_um_s2[1], motion.thrust_um_s2[2]};
  next.has_thrust = next.thrust != FixedVector();
  next.repeats_motion = next.epoch == fields_.epoch && next.thrust == fields_.thrust &&
                        next.state.position_mm == fields_.state.position_mm &&
                        next.state.velocity_um_s == fields_.state.velocity_um_s;
  for (size_t index = 0; index < next.attitude.size(); ++index) {
    next.attitude[index] = static_cast<int16_t>(version.attitude >> (16 * index));
  }

  set_rare(kBody, motion.body.value);
  set_rare(kIsLanded, motion.is_landed);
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
  next.is_regular = next.is_plain_update && !next.repeats_motion && next.epoch == next.stamp &&
                    next.has_thrust == fields_.has_thrust;
  code_fields(bits, next, system.get_body(motion.body).mu);
}

[[gnu::flatten]] void FieldCoder::decode(BitReader& bits) {
  Fields next = fields_;
  code_fields(bits, next, /*mu=*/0);
}

Version FieldCoder::make_version() const {
  const auto get_rare = [&](RareField field) { return fields_.rare[field]; };
  Version version{.sequence = static_cast<uint64_t>(fields_.sequence),
                  .stamp = get_stamp(),
                  .motion = {.epoch = UniverseTime(fields_.epoch),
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
