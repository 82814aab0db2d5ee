#pragma once

#include <array>
#include <cstdint>

#include "history/codec/attitude_predictor.h"
#include "history/codec/burn_predictor.h"
#include "history/codec/payload_coder.h"
#include "history/codec/residual_coding.h"
#include "model/version.h"
#include "orbit/solar_system.h"

namespace subspace {

// The numeric fields of a version, as they are coded.
struct CodedFields {
  enum RareField {
    kWriteKind,
    kBody,
    kIsLanded,
    kPairTime,
    kActor,
    kClusterTime,
    kPartner,
    kPartnerSequence,
    kRareFieldCount
  };

  Motion make_motion() const;
  // The result lacks vessel, payload and attributes.
  Version make_version() const;

  // A plain update with a new motion at its stamp, which neither starts nor ends a burn.
  bool is_regular = false;
  // An update without event fields that changes no other rare field. `rare` is then carried over,
  // so that each event is predicted from the previous event.
  bool is_plain_update = false;
  bool repeats_motion = false;
  bool has_thrust = false;
  int64_t sequence = 0;
  int64_t stamp = 0;
  int64_t epoch = 0;
  FixedState state;
  FixedVector thrust{};
  FixedQuaternion attitude{};
  std::array<int64_t, kRareFieldCount> rare{};
};

// Codes the numeric fields of each of a series of versions as residuals of a prediction from its
// predecessors. The encoder and the decoder share code_fields(), so they cannot disagree.
class FieldCoder {
 public:
  PayloadCoder::Step encode(const SolarSystem& system, const Version& version, BitWriter& bits);
  PayloadCoder::Step decode(BitReader& bits);

  // Of the version coded last.
  const CodedFields& get_fields() const { return fields_; }

  // Passes each integer on which the next version's code depends to `visit` by reference.
  void visit_state(auto&& visit) {
    const auto visit_arrays = [&](auto&... arrays) { (std::ranges::for_each(arrays, visit), ...); };
    for (int64_t* value :
         {&fields_.sequence, &fields_.stamp, &fields_.epoch, &sequence_gap_, &stamp_gap_us_}) {
      visit(*value);
    }
    visit(fields_.is_regular);
    visit(fields_.has_thrust);
    visit_arrays(fields_.state.position_mm, fields_.state.velocity_um_s, fields_.thrust,
                 fields_.attitude, fields_.rare, thrust_trend_.thrust_um_s2,
                 thrust_trend_.jerk_um_s3, attitude_trend_.attitude,
                 attitude_trend_.angular_velocity_urad_s, mu_words_);
    for (Scales& scales : scales_) {
      uint64_t packed_scales = boost::endian::load_little_u48(scales.data());
      visit(packed_scales);
      boost::endian::store_little_u48(scales.data(), packed_scales);
    }
  }

 private:
  enum Group { kStamp, kVelocity, kPosition, kThrust, kAttitude, kAttitudeNorm, kGroupCount };
  using Scales = std::array<Scale, kGroupCount>;

  // How a version follows its predecessor. Residuals have different scales in each context.
  enum Context {
    kRepeatedMotion,
    kCoast,
    kBurnStart,
    kBurnEnd,
    kExactBurn,
    // Thinning has dropped versions between the two, and the thrust has a trend, or not yet.
    kThinnedBurn,
    kThinnedBurnStart,
    kContextCount
  };

  struct Transition {
    bool is_thinned_burn() const { return context >= kThinnedBurn; }

    Context context;
    int64_t sequence_gap;
    // Between the epochs. Zero if the motion cannot be predicted.
    int64_t elapsed_ms = 0;
  };

  // The next version of a burn from which nothing is dropped. Nearly all detail is of this kind,
  // and it expires, so its code favours speed over size.
  struct DenseUpdate {
    std::array<int64_t, 1> stamp_gap_ms;
    FixedState state;
    FixedVector thrust;
    FixedQuaternion attitude;
  };

  bool allows_dense_update() const {
    return fields_.is_regular && fields_.has_thrust && sequence_gap_ == 1;
  }
  void code_dense_update(auto& stream, DenseUpdate& update);

  Context classify_version(const CodedFields& next, int64_t sequence_gap) const;

  // Only the encoder passes `mu`.
  PayloadCoder::Step code_fields(auto& stream, CodedFields& next, double mu);
  void code_kind(auto& stream, CodedFields& next);
  void code_stamp(auto& stream, CodedFields& next, const Transition& transition);
  double code_mu(auto& stream, double mu, size_t word_count);
  void code_motion(auto& stream, CodedFields& next, double mu, const Transition& transition);
  void code_thinned_burn(auto& stream, CodedFields& next, const FixedState& baseline,
                         const Transition& transition);
  void code_attitude(auto& stream, CodedFields& next, const Transition& transition);

  CodedFields fields_;
  std::array<Scales, kContextCount> scales_{};
  // Of the last regular version.
  int64_t sequence_gap_ = 1;
  // Between consecutive versions.
  int64_t stamp_gap_us_ = 0;
  ThrustTrend thrust_trend_;
  AttitudeTrend attitude_trend_;
  // The halves of a double, so that decoding needs no SolarSystem.
  std::array<int64_t, 2> mu_words_{};
};

}  // namespace subspace
