#pragma once

#include <array>
#include <string>

#include "model/version.h"
#include "subspace/internal/feed.pb.h"

namespace subspace {

// Encodes versions for gateways. A direct-mapped cache lets all feeds share one encoding of a
// write.
class VersionEncoder {
 public:
  // Returns the number of bytes that `message` now holds.
  size_t encode(const Version& version, internal::EncodedVersion& message);

 private:
  struct CacheEntry {
    VesselId vessel;
    uint64_t sequence = 0;
    std::string encoded;
  };

  std::array<CacheEntry, 1021> cache_;
  v1::VesselVersion scratch_;
};

}  // namespace subspace
