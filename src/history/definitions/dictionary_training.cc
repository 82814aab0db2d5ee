#include "history/definitions/dictionary_training.h"

#include <zdict.h>

#include "history/definitions/definition_codec.h"
#include "history/definitions/definitions.h"
#include "storage/key_prefix.h"
#include "tiering/block_set.h"
#include "tiering/segment_catalog.h"

namespace subspace {
namespace {

// journal/decisions/definition-dictionary.md has the measurements behind these.
constexpr size_t kDictionaryBytes = size_t{112} << 10;
constexpr size_t kSampleCount = 400;
constexpr size_t kMaxSampleBytes = size_t{32} << 10;
constexpr size_t kValidationDivisor = 8;

// Whether the compressed definition, which may be in the object store, is small enough to sample.
StatusOr<bool> is_small_record(const KeyValueReader& store, ShardId shard,
                               std::string_view record) {
  const std::optional<BlockReference> reference = find_definition_reference(record);
  if (!reference) return record.size() <= kMaxSampleBytes;
  SUBSPACE_ASSIGN_OR_RETURN(const ColdSegment segment,
                            SegmentCatalog(shard, store).read_segment(reference->segment_id));
  return reference->block_index < segment.blocks.size() &&
         segment.blocks[reference->block_index].size <= kMaxSampleBytes;
}

// Hashes are uniform, so the first ones are a random sample.
StatusOr<std::vector<std::string>> read_sample_records(const KeyValueReader& store, ShardId shard) {
  std::vector<std::string> records;
  size_t definition_count = 0;
  const std::string prefix = make_shard_prefix(shard);
  const std::unique_ptr<Cursor> cursor = store.create_cursor(Table::kDefinitions);
  for (cursor->seek_at_or_after(prefix); is_at_prefix(*cursor, prefix); cursor->move_next()) {
    SUBSPACE_ASSIGN_OR_RETURN(const bool is_small,
                              is_small_record(store, shard, cursor->get_value()));
    if (is_small) records.emplace_back(cursor->get_value());
    if (++definition_count == kSampleCount) return records;
  }
  SUBSPACE_RETURN_IF_ERROR(cursor->get_status());
  return std::vector<std::string>();
}

StatusOr<size_t> measure_compressed_bytes(std::span<const std::string> samples,
                                          std::string_view dictionary) {
  DefinitionCompressor compressor(dictionary);
  size_t byte_count = 0;
  for (const std::string& sample : samples) {
    SUBSPACE_ASSIGN_OR_RETURN(const std::string record, compressor.compress_definition(sample));
    byte_count += record.size();
  }
  return byte_count;
}

}  // namespace

StatusOr<std::vector<std::string>> sample_definitions(const KeyValueReader& store, BlockSet& blocks,
                                                      ShardId shard) {
  std::vector<std::string> samples;
  SUBSPACE_ASSIGN_OR_RETURN(const std::string dictionary, read_dictionary(store, shard));
  if (!dictionary.empty()) return samples;
  SUBSPACE_ASSIGN_OR_RETURN(std::vector<std::string> records, read_sample_records(store, shard));
  for (std::string& record : records) {
    const std::optional<BlockReference> reference = find_definition_reference(record);
    if (!reference) continue;
    SUBSPACE_ASSIGN_OR_RETURN(const SharedBytes block, blocks.find_block(store, shard, *reference));
    record = block ? *block : "";
  }
  if (blocks.has_missing_blocks()) return samples;
  for (const std::string& record : records) {
    if (record.empty()) continue;
    SUBSPACE_ASSIGN_OR_RETURN(const auto content,
                              DefinitionDecompressor(shard).decompress_definition(store, record));
    samples.push_back(content.substr(0, kMaxSampleBytes));
  }
  return samples;
}

StatusOr<std::string> train_dictionary(std::span<const std::string> samples) {
  const auto validation_samples = samples.first(samples.size() / kValidationDivisor);
  std::string contents;
  std::vector<size_t> sizes;
  for (const std::string& sample : samples.subspan(validation_samples.size())) {
    contents += sample;
    sizes.push_back(sample.size());
  }
  std::string dictionary(kDictionaryBytes, '\0');
  const size_t size = ZDICT_trainFromBuffer(dictionary.data(), dictionary.size(), contents.data(),
                                            sizes.data(), sizes.size());
  if (ZDICT_isError(size) != 0) return std::string();  // The samples are too small.
  dictionary.resize(size);
  SUBSPACE_ASSIGN_OR_RETURN(const size_t plain_bytes,
                            measure_compressed_bytes(validation_samples, ""));
  SUBSPACE_ASSIGN_OR_RETURN(const size_t trained_bytes,
                            measure_compressed_bytes(validation_samples, dictionary));
  return trained_bytes * 10 <= plain_bytes * 9 ? dictionary : std::string();
}

}  // namespace subspace
