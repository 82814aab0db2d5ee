#pragma once

#include <cstddef>

#include "common/ids.h"

namespace subspace {

// Which of a node's readers, and so which of its scene loops, has `shard`. Gateways address their
// feeds by it. Placement cycles through the shards, so contiguous ranges get equal shares.
constexpr size_t get_reader_index(ShardId shard, size_t shard_count, size_t reader_count) {
  return shard.value * reader_count / shard_count;
}

}  // namespace subspace
