#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "history/archive/archive_context.h"
#include "history/definitions/definition_codec.h"

namespace subspace {

class BlockSet;

// Definitions are stored once per shard and hash: compressed, or as a reference to a block of the
// object store. The membership index holds the references to them, by hash prefix: a collision of
// prefixes only delays deletion.

uint64_t get_hash_prefix(std::string_view hash);
std::string make_definition_key(ShardId shard, std::string_view hash);
std::string make_definition_key_prefix(ShardId shard, uint64_t hash_prefix);
// Nothing if `record` holds the definition itself.
std::optional<BlockReference> find_definition_reference(std::string_view record);

struct NewDefinition {
  std::shared_ptr<const std::string> content;
  // The catalog's when it was stored. An earlier block with the same definition may have been
  // deleted since, so only a later one replaces it.
  uint64_t catalog_revision = 0;
};
// Keyed by hash.
using DefinitionMap = std::map<std::string, NewDefinition, std::less<>>;

// Also applies the checkpoint's moves to the object store.
Status write_definitions(ArchiveContext& context, const DefinitionMap& definitions);
Status erase_definitions(ArchiveContext& context, uint64_t hash_prefix);
// Does nothing if `dictionary` is empty or the shard has one.
Status write_dictionary(ArchiveContext& context, const std::string& dictionary);

// The frame that model/definition_frame.h describes. Empty if the shard retains no such definition,
// or if this call has added a missing block to `blocks`.
StatusOr<std::string> read_definition_frame(const KeyValueReader& store, BlockSet& blocks,
                                            DefinitionDecompressor& decompressor, ShardId shard,
                                            std::string_view hash);

}  // namespace subspace
