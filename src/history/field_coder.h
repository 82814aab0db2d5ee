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
  UniverseTime get_stamp() const { return UniverseTime(fields_.stamp[0]); }
  Version make_version() const;

 private:
  enum RareField {
    kWriteKind,
    kBody,
    kIsLanded,
    kMuBits,  // a float, so that decoding needs no SolarSystem
    kPairTime,
    kActor,
    kClusterTime,
    kPartner,
    kPartnerSequence,
    kRareFieldCount
  };

  // The residuals of one array share a bit width.
  using Scalar = std::array<int64_t, 1>;
  struct Fields {
    // An update without event fields that changes no other rare field. `rare` is then carried over,
    // so that each event is predicted from the previous event.
    bool is_plain_update = false;
    bool repeats_motion = false;
    Scalar sequence{};
    Scalar stamp{};
    Scalar epoch{};
    FixedState state;
    FixedVector thrust{};
    std::array<int64_t, 4> attitude{};
    std::array<Scalar, kRareFieldCount> rare{};
  };

  struct Widths {
    int sequence, stamp, epoch, position, velocity, thrust, attitude;
  };

  template <typename Stream>
  void code_fields(Stream& stream, Fields& next);
  template <typename Stream>
  void code_motion(Stream& stream, Fields& next);

  Fields fields_;
  Widths widths_{};
  int64_t update_period_ms_ = 0;
};

}  // namespace subspace
