#include "history/definitions/definitions.h"

#include "common/path_counter.h"
#include "history/definitions/definition_codec.h"
#include "history/records/keys.h"
#include "history/records/record_format.h"
#include "tiering/block_set.h"
#include "tiering/upload_queue.h"

namespace subspace {
namespace {

// No zstd frame starts with a zero.
std::string begin_reference_record() { return begin_record() + '\0'; }

Status write_new_definitions(ArchiveContext& context, const DefinitionMap& definitions) {
  if (definitions.empty()) return absl::OkStatus();
  SUBSPACE_ASSIGN_OR_RETURN(const auto dictionary, read_dictionary(context.store, context.shard));
  // Initializing a compressor takes longer than compressing a typical definition.
  DefinitionCompressor compressor(dictionary);
  const UploadQueue queue(context.shard, ColdKind::kDefinitions);
  for (const auto& [hash, definition] : definitions) {
    SUBSPACE_ASSIGN_OR_RETURN(auto record, compressor.compress_definition(*definition.content));
    context.batch.put(Table::kDefinitions, make_definition_key(context.shard, hash),
                      std::move(record));
    if (context.tiering.has_object_store) queue.add_entry(context.batch, hash);
  }
  return absl::OkStatus();
}

Status write_reference(ArchiveContext& context, const DefinitionMap& definitions,
                       const std::string& hash, BlockReference reference) {
  const auto found = definitions.find(hash);
  const bool is_new = found != definitions.end();
  if (is_new && found->second.catalog_revision >= reference.segment_id) return absl::OkStatus();
  std::string key = make_definition_key(context.shard, hash);
  SUBSPACE_ASSIGN_OR_RETURN(const auto old_record, context.store.get(Table::kDefinitions, key));
  if (!old_record && !is_new) return absl::OkStatus();

  SUBSPACE_COUNT_PATH("definition_moved_to_object_store");
  if (old_record) context.erased_bytes += old_record->size();
  std::string record = begin_reference_record();
  append_varint(record, reference.segment_id);
  append_varint(record, reference.block_index);
  context.batch.put(Table::kDefinitions, std::move(key), std::move(record));
  UploadQueue(context.shard, ColdKind::kDefinitions).erase_entry(context.batch, hash);
  return absl::OkStatus();
}

}  // namespace

uint64_t get_hash_prefix(std::string_view hash) {
  return ByteReader(hash).read_big_endian<uint64_t>();
}

std::string make_definition_key(ShardId shard, std::string_view hash) {
  return make_shard_prefix(shard).append(hash);
}

std::string make_definition_key_prefix(ShardId shard, uint64_t hash_prefix) {
  std::string prefix = make_shard_prefix(shard);
  append_big_endian(prefix, hash_prefix);
  return prefix;
}

std::optional<BlockReference> find_definition_reference(std::string_view record) {
  const std::string header = begin_reference_record();
  if (!record.starts_with(header)) return std::nullopt;
  ByteReader reader(record.substr(header.size()));
  return BlockReference{reader.read_varint(), reader.read_varint()};
}

Status write_definitions(ArchiveContext& context, const DefinitionMap& definitions) {
  SUBSPACE_RETURN_IF_ERROR(write_new_definitions(context, definitions));
  return context.tiering.visit_new_blocks(
      ColdKind::kDefinitions, [&](BlockReference reference, const std::string& hash) {
        return write_reference(context, definitions, hash, reference);
      });
}

Status erase_definitions(ArchiveContext& context, uint64_t hash_prefix) {
  const std::string prefix = make_definition_key_prefix(context.shard, hash_prefix);
  const std::unique_ptr<Cursor> cursor = context.store.create_cursor(Table::kDefinitions);
  for (cursor->seek_at_or_after(prefix); is_at_prefix(*cursor, prefix); cursor->move_next()) {
    context.erase_record(Table::kDefinitions, cursor->get_key(), cursor->get_value().size());
    if (!context.tiering.has_object_store) continue;
    UploadQueue(context.shard, ColdKind::kDefinitions)
        .erase_entry(context.batch, cursor->get_key().substr(sizeof(ShardId)));
  }
  return cursor->get_status();
}

Status write_dictionary(ArchiveContext& context, const std::string& dictionary) {
  if (dictionary.empty()) return absl::OkStatus();
  SUBSPACE_ASSIGN_OR_RETURN(const auto stored, read_dictionary(context.store, context.shard));
  if (stored.empty())
    context.batch.put(Table::kTubes, make_dictionary_key(context.shard), dictionary);
  return absl::OkStatus();
}

StatusOr<std::string> read_definition_frame(const KeyValueReader& store, BlockSet& blocks,
                                            DefinitionDecompressor& decompressor, ShardId shard,
                                            std::string_view hash) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto record,
                            store.get(Table::kDefinitions, make_definition_key(shard, hash)));
  if (!record) return std::string();
  const std::optional<BlockReference> reference = find_definition_reference(*record);
  if (!reference) return decompressor.extract_frame(store, *record);
  SUBSPACE_ASSIGN_OR_RETURN(const SharedBytes block, blocks.find_block(store, shard, *reference));
  if (!block || block->empty()) return std::string();
  return decompressor.extract_frame(store, *block);
}

}  // namespace subspace
