#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "common/bytes.h"
#include "common/ids.h"
#include "orbit/motion.h"
#include "subspace/v1/vessel.pb.h"

// The records of ViewUpdate.differences, which docs/protocol.md defines. A record is lossless for
// any two versions of a vessel, self-delimiting, and the same for every viewer.

namespace subspace {

struct Version;

// While a view is cut, vessels cross its edge again and again. A client then keeps the base of a
// vessel that has left until this many more have.
inline constexpr size_t kRetainedDepartureCount = 256;

// The fields that an update can change.
struct VersionFields {
  friend bool operator==(const VersionFields&, const VersionFields&) = default;

  VesselId vessel;
  uint64_t sequence = 0;
  UniverseTime stamp;
  Motion motion;
  uint64_t attitude = 0;
  std::string_view payload;
};

// The result's payload points into the argument.
VersionFields get_version_fields(const Version& version);
VersionFields get_version_fields(const v1::VesselVersion& message);

// The longest record for a `next` with a payload of `payload_size` bytes.
constexpr size_t get_max_difference_bytes(size_t payload_size) {
  return 160 + payload_size + payload_size / 1024;
}

// Writes the record that turns `base` into `next`, and returns its size. `output` must have room
// for get_max_difference_bytes(). The receiver takes `next` for an update with the attributes of
// `base`.
size_t encode_difference(const VersionFields& base, const VersionFields& next, char* output);

// A parsed record. Parsing needs no base, so a decoder can prefetch the bases of a whole frame.
struct VersionDifference {
  VesselId vessel;
  uint64_t sequence_step = 1;
  int64_t stamp_step_ms = 0;
  int64_t state_age_ms = 0;
  // Twice the body id, plus one if the vessel is landed.
  std::optional<uint64_t> reference_frame;
  std::array<int32_t, 3> thrust_steps{};
  std::array<int64_t, 3> velocity_residuals{};
  std::array<int64_t, 3> position_residuals{};
  std::array<int16_t, 4> attitude_steps{};
  std::optional<uint32_t> payload_size;
  // Both point into the input.
  std::string_view payload_runs;
  std::string_view encoded;
};

// Removes one record from `reader`. Returns nothing if it is malformed.
std::optional<VersionDifference> read_difference(ByteReader& reader);

// Removes one record from `reader` and returns its vessel, at a fraction of the cost of parsing it.
// The reader fails if the record is cut off. One that passes may still be malformed.
VesselId skip_difference(ByteReader& reader);

// Turns `fields` from the base into the next version, except for its payload.
void apply_difference(const VersionDifference& difference, VersionFields& fields);

// `payload` is the base's, after it has been cut or padded with zeros to any `payload_size`.
// Returns false if a run ends past it.
bool apply_payload_runs(const VersionDifference& difference, std::span<char> payload);

}  // namespace subspace
