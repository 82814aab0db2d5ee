#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "storage/key_value_store.h"

struct ZSTD_CCtx_s;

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

// Reads the dictionary only if `record` needs it. Blocks.
StatusOr<std::string> decompress_definition(const KeyValueReader& store, ShardId shard,
                                            std::string_view record);

}  // namespace subspace
