#include "history/dictionary_training.h"

#include <zdict.h>

#include "history/definition_codec.h"
#include "history/definitions.h"
#include "storage/key_prefix.h"
#include "tiering/upload_queue.h"

namespace subspace {
namespace {

// journal/definition-dictionary.md has the measurements behind these.
constexpr size_t kDictionaryBytes = size_t{112} << 10;
constexpr size_t kSampleCount = 400;
constexpr size_t kMaxSampleBytes = size_t{32} << 10;
constexpr size_t kValidationDivisor = 8;

// Hashes are uniform, so the first ones are a random sample.
StatusOr<std::vector<std::string>> list_sample_keys(const KeyValueReader& store, ShardId shard,
                                                    bool has_object_store) {
  std::vector<std::string> keys;
  if (has_object_store) {
    const auto add_key = [&](std::string_view hash, std::string_view) -> StatusOr<bool> {
      keys.push_back(make_definition_key(shard, hash));
      return keys.size() < kSampleCount;
    };
    SUBSPACE_RETURN_IF_ERROR(
        UploadQueue(shard, ColdKind::kDefinitions).visit_entries(store, add_key));
    return keys;
  }
  const std::string prefix = make_shard_prefix(shard);
  const std::unique_ptr<Cursor> cursor = store.create_cursor(Table::kDefinitions);
  for (cursor->seek_at_or_after(prefix);
       keys.size() < kSampleCount && is_at_prefix(*cursor, prefix); cursor->move_next()) {
    keys.emplace_back(cursor->get_key());
  }
  SUBSPACE_RETURN_IF_ERROR(cursor->get_status());
  return keys;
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

StatusOr<std::vector<std::string>> sample_definitions(const KeyValueReader& store, ShardId shard,
                                                      bool has_object_store) {
  std::vector<std::string> samples;
  SUBSPACE_ASSIGN_OR_RETURN(const std::string dictionary, read_dictionary(store, shard));
  if (!dictionary.empty()) return samples;
  SUBSPACE_ASSIGN_OR_RETURN(const auto keys, list_sample_keys(store, shard, has_object_store));
  if (keys.size() < kSampleCount) return samples;
  for (const std::string& key : keys) {
    SUBSPACE_ASSIGN_OR_RETURN(const auto record, store.get(Table::kDefinitions, key));
    if (!record || find_definition_reference(*record)) continue;
    SUBSPACE_ASSIGN_OR_RETURN(const auto content, decompress_definition(store, shard, *record));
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
