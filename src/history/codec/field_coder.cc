#include "history/codec/field_coder.h"

namespace subspace {
namespace {

using enum CodedFields::RareField;

// Longer gaps are warps or pauses, and do not predict the next gap.
constexpr int64_t kMaxStampGapMs = 30000;
constexpr int64_t kMaxSequenceGap = 4096;
// Part of the format, unlike kThrustDuration.
constexpr int64_t kThrustDurationMs = 5000;
// Beyond this, the error of one integration step exceeds the rounding of a state.
constexpr int64_t kMaxIntegrationMs = 10000;

constexpr PayloadCoder::Step kDenseStep{.sequence_gap = 1, .is_regular = true};

bool is_gap_within(int64_t gap, int64_t limit) { return gap > 0 && gap <= limit; }

double convert_to_seconds(int64_t duration_ms) { return static_cast<double>(duration_ms) * 1e-3; }

bool has_thrust(const Motion& motion) {
  return (motion.thrust_um_s2[0] | motion.thrust_um_s2[1] | motion.thrust_um_s2[2]) != 0;
}

FixedVector get_thrust(const Motion& motion) {
  return {motion.thrust_um_s2[0], motion.thrust_um_s2[1], motion.thrust_um_s2[2]};
}

FixedQuaternion unpack_attitude(uint64_t attitude) {
  const auto get_component = [&](int index) {
    return static_cast<int16_t>(attitude >> (16 * index));
  };
  return {get_component(0), get_component(1), get_component(2), get_component(3)};
}

bool is_plain_update(const Version& version, const CodedFields& previous) {
  return !version.is_event() && previous.rare[kBody] == version.motion.body.value &&
         (previous.rare[kIsLanded] != 0) == version.motion.is_landed &&
         previous.rare[kPairTime] == version.pair_time.value && version.actor == PlayerId() &&
         version.cluster_time == ClusterTime() && version.partner == VesselId() &&
         version.partner_sequence == 0;
}

CodedFields make_fields(const Version& version, const CodedFields& previous) {
  const Motion& motion = version.motion;
  CodedFields next{.is_plain_update = is_plain_update(version, previous),
                   .has_thrust = has_thrust(motion),
                   .sequence = static_cast<int64_t>(version.sequence),
                   .stamp = version.stamp.value,
                   .epoch = motion.epoch.value,
                   .state = {motion.position_mm, motion.velocity_um_s},
                   .thrust = get_thrust(motion),
                   .attitude = unpack_attitude(version.attitude),
                   .rare = previous.rare};
  next.repeats_motion = next.epoch == previous.epoch && next.thrust == previous.thrust &&
                        next.state.position_mm == previous.state.position_mm &&
                        next.state.velocity_um_s == previous.state.velocity_um_s;
  if (!next.is_plain_update) {
    next.rare = {version.write_kind,
                 motion.body.value,
                 motion.is_landed ? 1 : 0,
                 version.pair_time.value,
                 static_cast<int64_t>(version.actor.value),
                 version.cluster_time.value,
                 static_cast<int64_t>(version.partner.value),
                 static_cast<int64_t>(version.partner_sequence)};
  }
  next.is_regular = next.is_plain_update && !next.repeats_motion && next.epoch == next.stamp &&
                    next.has_thrust == previous.has_thrust;
  return next;
}

}  // namespace

Motion CodedFields::make_motion() const {
  return {.epoch = UniverseTime(epoch),
          .position_mm = state.position_mm,
          .velocity_um_s = state.velocity_um_s,
          .thrust_um_s2 = {static_cast<int32_t>(thrust[0]), static_cast<int32_t>(thrust[1]),
                           static_cast<int32_t>(thrust[2])},
          .body = BodyId(rare[kBody]),
          .is_landed = rare[kIsLanded] != 0};
}

Version CodedFields::make_version() const {
  Version version{.sequence = static_cast<uint64_t>(sequence),
                  .stamp = UniverseTime(stamp),
                  .motion = make_motion(),
                  .pair_time = ClusterTime(rare[kPairTime])};
  for (size_t index = 0; index < attitude.size(); ++index) {
    version.attitude |= uint64_t{static_cast<uint16_t>(attitude[index])} << (16 * index);
  }
  if (is_plain_update) return version;
  version.write_kind = static_cast<v1::WriteKind>(rare[kWriteKind]);
  version.actor = PlayerId(rare[kActor]);
  version.cluster_time = ClusterTime(rare[kClusterTime]);
  version.partner = VesselId(rare[kPartner]);
  version.partner_sequence = rare[kPartnerSequence];
  return version;
}

FieldCoder::Context FieldCoder::classify_version(const CodedFields& next,
                                                 int64_t sequence_gap) const {
  if (next.repeats_motion) return kRepeatedMotion;
  if (!fields_.has_thrust) return next.has_thrust ? kBurnStart : kCoast;
  if (!next.has_thrust) return kBurnEnd;
  if (sequence_gap <= 1 || sequence_gap > kMaxSequenceGap) return kExactBurn;
  return fields_.is_regular ? kThinnedBurn : kThinnedBurnStart;
}

void FieldCoder::code_kind(auto& stream, CodedFields& next) {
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

void FieldCoder::code_stamp(auto& stream, CodedFields& next, const Transition& transition) {
  const int64_t sequence_gap = transition.sequence_gap;
  const bool is_periodic = next.is_regular && is_gap_within(sequence_gap, kMaxSequenceGap);
  std::array stamp_gap_ms{subtract_wrapping(next.stamp, fields_.stamp)};
  code_rice_group(stream, stamp_gap_ms,
                  {is_periodic ? (stamp_gap_us_ * sequence_gap + 500) / 1000 : 0},
                  scales_[transition.context][kStamp]);
  next.stamp = add_wrapping(fields_.stamp, stamp_gap_ms[0]);
  if (is_periodic && is_gap_within(stamp_gap_ms[0], kMaxStampGapMs)) {
    sequence_gap_ = sequence_gap;
    stamp_gap_us_ =
        static_cast<int32_t>(stamp_gap_ms[0] * 1000) / static_cast<int32_t>(sequence_gap);
  }
  if (next.is_regular) {
    next.epoch = next.stamp;
  } else if (!next.repeats_motion) {
    code_scalar(stream, next.epoch, next.stamp);
  }
}

// Only versions with a prediction pay for mu, and only long coasts for its second word.
double FieldCoder::code_mu(auto& stream, double mu, size_t word_count) {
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

void FieldCoder::code_thinned_burn(auto& stream, CodedFields& next, const FixedState& baseline,
                                   const Transition& transition) {
  BurnPredictor predictor(thrust_trend_, fields_.thrust, baseline,
                          convert_to_seconds(transition.elapsed_ms), transition.sequence_gap);
  Scales& scales = scales_[transition.context];
  auto& [position, velocity] = next.state;
  code_rice_group(stream, velocity, predictor.predict_velocity(), scales[kVelocity]);
  code_rice_group(stream, position, predictor.predict_position(velocity), scales[kPosition]);
  code_rice_group(stream, next.thrust, predictor.predict_thrust(position), scales[kThrust]);
  thrust_trend_ = predictor.update_trend(next.thrust);
}

void FieldCoder::code_motion(auto& stream, CodedFields& next, double mu,
                             const Transition& transition) {
  const int64_t elapsed_ms = transition.elapsed_ms;
  const double elapsed_s = convert_to_seconds(elapsed_ms);
  FixedState prediction = fields_.state;
  if (elapsed_ms > kMaxIntegrationMs) {
    prediction = predict_coast(prediction, code_mu(stream, mu, 2), elapsed_s);
  } else if (elapsed_ms > 0) {
    const bool has_lapsed = elapsed_ms > kThrustDurationMs && !transition.is_thinned_burn();
    prediction = predict_state(prediction, has_lapsed ? FixedVector() : fields_.thrust,
                               code_mu(stream, mu, 1), elapsed_s);
    if (transition.is_thinned_burn())
      return code_thinned_burn(stream, next, prediction, transition);
  }
  Scales& scales = scales_[transition.context];
  code_rice_group(stream, next.state.velocity_um_s, prediction.velocity_um_s, scales[kVelocity]);
  code_rice_group(stream, next.state.position_mm, prediction.position_mm, scales[kPosition]);
  if (next.has_thrust) {
    code_rice_group(stream, next.thrust, fields_.thrust, scales[kThrust]);
  } else {
    next.thrust = {};
    thrust_trend_.jerk_um_s3 = {};
  }
  thrust_trend_.thrust_um_s2 = next.thrust;
}

// The largest component follows from the other three.
void FieldCoder::code_attitude(auto& stream, CodedFields& next, const Transition& transition) {
  const bool follows_trend =
      transition.is_thinned_burn() && is_gap_within(transition.elapsed_ms, kMaxIntegrationMs);
  const double elapsed_s = convert_to_seconds(transition.elapsed_ms);
  if (follows_trend) attitude_trend_.advance_by(elapsed_s);
  const FixedQuaternion& prediction =
      next.repeats_motion ? fields_.attitude : attitude_trend_.attitude;
  const size_t largest =
      std::ranges::max_element(prediction, {},
                               [](int64_t value) { return encode_residual(value, 0); }) -
      prediction.begin();
  const auto select_others = [&](const FixedQuaternion& attitude) {
    return FixedVector{attitude[largest ^ 1], attitude[largest ^ 2], attitude[largest ^ 3]};
  };

  Scales& scales = scales_[transition.context];
  FixedVector others = select_others(next.attitude);
  code_rice_group(stream, others, select_others(prediction), scales[kAttitude]);
  std::array component{next.attitude[largest]};
  code_rice_group(stream, component, {complete_unit_quaternion(others, prediction[largest])},
                  scales[kAttitudeNorm]);
  next.attitude[largest] = component[0];
  for (size_t index = 0; index < others.size(); ++index) {
    next.attitude[largest ^ (index + 1)] = others[index];
  }

  if (follows_trend) {
    attitude_trend_.correct_toward(next.attitude, elapsed_s);
  } else {
    attitude_trend_.attitude = next.attitude;
  }
}

// `next` starts as a copy of fields_ when decoding, so fields that are not coded carry over.
PayloadCoder::Step FieldCoder::code_fields(auto& stream, CodedFields& next, double mu) {
  code_kind(stream, next);
  code_scalar(stream, next.sequence,
              add_wrapping(fields_.sequence, next.is_regular ? sequence_gap_ : 1));
  const int64_t sequence_gap = subtract_wrapping(next.sequence, fields_.sequence);
  Transition transition{classify_version(next, sequence_gap), sequence_gap};
  code_stamp(stream, next, transition);
  if (fields_.rare[kBody] != 0 && fields_.rare[kIsLanded] == 0) {
    transition.elapsed_ms = subtract_wrapping(next.epoch, fields_.epoch);
  }
  if (!next.repeats_motion) code_motion(stream, next, mu, transition);
  code_attitude(stream, next, transition);
  fields_ = next;
  return {static_cast<uint32_t>(sequence_gap), next.is_regular};
}

void FieldCoder::code_dense_update(auto& stream, DenseUpdate& update) {
  code_packed_group(stream, update.stamp_gap_ms, {stamp_gap_us_ / 1000});
  const int64_t gap_ms = update.stamp_gap_ms[0];
  const auto mu = std::bit_cast<double>(static_cast<uint64_t>(mu_words_[0]) << 32);
  const FixedState prediction =
      predict_state(fields_.state, fields_.thrust, mu, convert_to_seconds(gap_ms));
  // These two come first, so that they overlap with the prediction's square root and division.
  code_packed_group(stream, update.thrust, fields_.thrust);
  code_packed_group(stream, update.attitude, fields_.attitude);
  code_packed_group(stream, update.state.velocity_um_s, prediction.velocity_um_s);
  code_packed_group(stream, update.state.position_mm, prediction.position_mm);

  if (is_gap_within(gap_ms, kMaxStampGapMs)) stamp_gap_us_ = gap_ms * 1000;
  fields_.sequence = add_wrapping(fields_.sequence, 1);
  fields_.epoch = fields_.stamp = add_wrapping(fields_.stamp, gap_ms);
  fields_.state = update.state;
  fields_.thrust = thrust_trend_.thrust_um_s2 = update.thrust;
  fields_.attitude = attitude_trend_.attitude = update.attitude;
}

[[gnu::flatten]] PayloadCoder::Step FieldCoder::encode(const SolarSystem& system,
                                                       const Version& version, BitWriter& bits) {
  if (allows_dense_update()) {
    const Motion& motion = version.motion;
    const bool is_dense = version.sequence - 1 == static_cast<uint64_t>(fields_.sequence) &&
                          motion.epoch == version.stamp && has_thrust(motion) &&
                          is_plain_update(version, fields_);
    code_flag(bits, is_dense);
    if (is_dense) {
      DenseUpdate update{{subtract_wrapping(version.stamp.value, fields_.stamp)},
                         {motion.position_mm, motion.velocity_um_s},
                         get_thrust(motion),
                         unpack_attitude(version.attitude)};
      code_dense_update(bits, update);
      return kDenseStep;
    }
  }
  CodedFields next = make_fields(version, fields_);
  return code_fields(bits, next, system.get_body(version.motion.body).mu);
}

[[gnu::flatten]] PayloadCoder::Step FieldCoder::decode(BitReader& bits) {
  if (allows_dense_update() && bits.read_bits(1) != 0) {
    DenseUpdate update{};
    code_dense_update(bits, update);
    return kDenseStep;
  }
  CodedFields next = fields_;
  return code_fields(bits, next, /*mu=*/0);
}

}  // namespace subspace
