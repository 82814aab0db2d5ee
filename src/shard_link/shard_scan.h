#pragma once

#include <cstdint>

namespace subspace {

// How many shards a coordinator asks at a time to scan their accounts. A node that scanned all its
// shards in one task would delay its acknowledgements by the sum.
constexpr uint32_t get_concurrent_scan_count(uint32_t shard_count) {
  constexpr uint32_t kMaxSequentialScanCount = 24;
  return (shard_count + kMaxSequentialScanCount - 1) / kMaxSequentialScanCount;
}

}  // namespace subspace
