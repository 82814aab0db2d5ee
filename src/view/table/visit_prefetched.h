#pragma once

#include <cstddef>

#include "common/prefetch.h"

namespace subspace {

// Calls `prefetch` for each element a few elements before `visit`, so that cache misses overlap.
void visit_prefetched(const auto& elements, const auto& prefetch, const auto& visit) {
  constexpr size_t kDistance = 8;
  for (size_t index = 0; index < elements.size() + kDistance; ++index) {
    if (index < elements.size()) prefetch(elements[index]);
    if (index >= kDistance) visit(elements[index - kDistance]);
  }
}

}  // namespace subspace
