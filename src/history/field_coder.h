#pragma once

#include <array>
#include <cstdint>

#include "history/bit_stream.h"
#include "history/motion_prediction.h"
#include "model/version.h"
#include "orbit/solar_system.h"

namespace subspace {

// Codes the numeric fields of each of a series of versions as residuals of a prediction from its
// predecessor. The encoder and the decoder share code_fields(), so they cannot disagree.
class FieldCoder {
 public:
  void encode(const SolarSystem& system, const Version& version, BitWriter& bits);
  void decode(BitReader& bits);

  // Both describe the version coded last. The result lacks vessel, payload and attributes.
  UniverseTime get_stamp() const { return UniverseTime(fields_.stamp); }
  Version make_version() const;

 private:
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

  struct Fields {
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
    std::array<int64_t, 4> attitude{};
    std::array<int64_t, kRareFieldCount> rare{};
  };

  // The bit widths of the last residuals.
  struct Widths {
    uint8_t stamp, position, velocity, thrust, attitude;
  };
  // Residuals depend on whether a version and its predecessor have thrust, and whether versions
  // were skipped between them. The last context is for repeated motions.
  static constexpr size_t kContextCount = 9;

  template <typename Stream>
  void code_fields(Stream& stream, Fields& next, double mu);
  template <typename Stream>
  void code_kind(Stream& stream, Fields& next);
  template <typename Stream>
  void code_motion(Stream& stream, Fields& next, double mu, Widths& widths);
  template <typename Stream>
  double code_mu(Stream& stream, double mu, size_t word_count);

  Fields fields_;
  std::array<Widths, kContextCount> widths_{};
  // Of the last regular version.
  int64_t sequence_gap_ = 1;
  int64_t stamp_gap_ms_ = 0;
  // The expected mean over the versions that may be skipped next.
  FixedVector mean_thrust_{};
  // The halves of a double, so that decoding needs no SolarSystem.
  std::array<int64_t, 2> mu_words_{};
};

}  // namespace subspace
