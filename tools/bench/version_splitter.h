#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"

namespace subspace::bench {

// One version of a ViewUpdate, as it is on the wire.
struct EncodedVersion {
  enum class Kind : uint8_t {
    // A v1::VesselVersion without a `difference`.
    kWhole,
    // A v1::VesselVersion with one.
    kEmbeddedDifference,
    // A record of ViewUpdate.differences.
    kDifference
  };

  VesselId vessel;
  std::string_view bytes;
  Kind kind = Kind::kWhole;
};

// Takes the versions out of encoded frames, without parsing them.
class VersionSplitter {
 public:
  // Returns `frame` without the `versions` and `differences` of its view, or nothing if it is
  // malformed. The result and get_versions() are valid as long as `frame`, until the next call.
  std::optional<std::string_view> split_frame(std::string_view frame);
  // In the order in which a client decodes them.
  const std::vector<EncodedVersion>& get_versions() const { return versions_; }

 private:
  // These return false if their argument is malformed.
  bool split_view(std::string_view view, std::string_view& differences);
  bool add_version(std::string_view version);
  bool add_differences(std::string_view differences);

  std::vector<EncodedVersion> versions_;
  std::string remaining_frame_;
  std::string remaining_view_;
};

}  // namespace subspace::bench
