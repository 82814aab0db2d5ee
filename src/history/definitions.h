#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "history/archive_context.h"

namespace subspace {

// Definitions are stored once per shard and hash, compressed. The membership index holds the
// references to them, by hash prefix: a collision of prefixes only delays deletion.

uint64_t get_hash_prefix(std::string_view hash);

// Keyed by hash.
using DefinitionMap = std::map<std::string, std::shared_ptr<const std::string>, std::less<>>;

Status write_definitions(ArchiveContext& context, const DefinitionMap& definitions);
Status erase_definitions(ArchiveContext& context, uint64_t hash_prefix);

StatusOr<std::string> read_stored_definition(const KeyValueReader& store, ShardId shard,
                                             VesselId vessel, std::string_view hash);

}  // namespace subspace
