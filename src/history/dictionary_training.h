#pragma once

#include <span>
#include <string>
#include <vector>

#include "storage/key_value_store.h"

// Both functions block.

namespace subspace {

// The beginnings of some of a shard's local definitions. Empty if it has too few of them, or has a
// dictionary already.
StatusOr<std::vector<std::string>> sample_definitions(const KeyValueReader& store, ShardId shard,
                                                      bool has_object_store);

// Trains on most of `samples`. Returns an empty string unless that shrinks the others by a tenth.
StatusOr<std::string> train_dictionary(std::span<const std::string> samples);

}  // namespace subspace
