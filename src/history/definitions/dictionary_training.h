#pragma once

#include <span>
#include <string>
#include <vector>

#include "storage/key_value_store.h"

// Both functions block.

namespace subspace {

class BlockSet;

// The beginnings of some of a shard's definitions. Empty if it has too few of them or has a
// dictionary already, or if `blocks` then has a missing block.
StatusOr<std::vector<std::string>> sample_definitions(const KeyValueReader& store, BlockSet& blocks,
                                                      ShardId shard);

// Trains on most of `samples`. Returns an empty string unless that shrinks the others by a tenth.
StatusOr<std::string> train_dictionary(std::span<const std::string> samples);

}  // namespace subspace
