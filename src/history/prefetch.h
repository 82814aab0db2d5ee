#pragma once

#include <cstddef>
#include <span>

#include "model/version.h"

namespace subspace {

inline void prefetch_bytes(const void* data, size_t size) {
  if (data == nullptr) return;
  constexpr size_t kCacheLineBytes = 64;
  const char* bytes = static_cast<const char*>(data);
  for (size_t offset = 0; offset < size; offset += kCacheLineBytes) {
    __builtin_prefetch(bytes + offset);
  }
  if (size > 0) __builtin_prefetch(bytes + size - 1);
  // GCC otherwise takes a function that only prefetches for pure, and removes the calls to it.
  asm volatile("");
}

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
