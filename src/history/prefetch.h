#pragma once

#include <cstddef>
#include <span>

#include "common/prefetch.h"
#include "model/version.h"

namespace subspace {

// A vessel's versions were allocated seconds ago, among those of other vessels. This overlaps their
// cache misses.
inline void prefetch_versions(std::span<const VersionPtr> versions) {
  constexpr size_t kDistance = 8;
  for (size_t index = 0; index < versions.size() + kDistance; ++index) {
    if (index < versions.size()) prefetch_bytes(versions[index].get(), sizeof(Version));
    if (index < kDistance) continue;
    const std::string& payload = versions[index - kDistance]->payload;
    prefetch_bytes(payload.data(), payload.size());
  }
}

}  // namespace subspace
