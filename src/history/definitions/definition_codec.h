#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <string_view>

#include "storage/key_value_store.h"

struct ZSTD_CCtx_s;
struct ZSTD_DDict_s;

namespace subspace {

// A shard has at most one zstd dictionary, which never changes. It comes through the log, because
// all replicas read the frames that a leader has uploaded.
std::string make_dictionary_key(ShardId shard);
// Empty if the shard has none. Blocks.
StatusOr<std::string> read_dictionary(const KeyValueReader& store, ShardId shard);

class DefinitionCompressor {
 public:
  // `dictionary` may be empty.
  explicit DefinitionCompressor(std::string_view dictionary);

  // Returns the format version and a zstd frame.
  StatusOr<std::string> compress_definition(std::string_view content);

 private:
  std::shared_ptr<ZSTD_CCtx_s> context_;
  std::string frame_;
};

// Keeps the dictionary of one replica, which costs more to read than a definition does.
// Thread-safe.
class DefinitionDecompressor {
 public:
  explicit DefinitionDecompressor(ShardId shard) : shard_(shard) {}

  // Both block.
  StatusOr<std::string> decompress_definition(const KeyValueReader& store, std::string_view record);
  // The frame that model/definition_frame.h describes: the stored one, unless that needs the
  // dictionary.
  StatusOr<std::string> extract_frame(const KeyValueReader& store, std::string_view record);

 private:
  // Null if the shard has none.
  StatusOr<const ZSTD_DDict_s*> load_dictionary(const KeyValueReader& store);
  Status make_malformed_error() const;

  ShardId shard_;
  std::mutex mutex_;
  // Null until a record needs it, and then constant.
  std::shared_ptr<ZSTD_DDict_s> dictionary_;
};

}  // namespace subspace
