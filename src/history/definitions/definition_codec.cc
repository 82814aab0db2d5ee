#include "history/definitions/definition_codec.h"

#include <zstd.h>

#include "common/check.h"
#include "history/records/keys.h"
#include "history/records/record_format.h"
#include "model/definition_frame.h"

namespace subspace {
namespace {

// Definitions are a large share of permanent data and arrive at only about 1 MB/s.
constexpr int kCompressionLevel = 6;

bool needs_dictionary(std::string_view frame) {
  return ZSTD_getDictID_fromFrame(frame.data(), frame.size()) != 0;
}

}  // namespace

std::string make_dictionary_key(ShardId shard) {
  return make_index_prefix(shard, IndexKind::kDictionary);
}

StatusOr<std::string> read_dictionary(const KeyValueReader& store, ShardId shard) {
  SUBSPACE_ASSIGN_OR_RETURN(auto record, store.get(Table::kTubes, make_dictionary_key(shard)));
  return std::move(record).value_or("");
}

DefinitionCompressor::DefinitionCompressor(std::string_view dictionary)
    : context_(ZSTD_createCCtx(), ZSTD_freeCCtx) {
  SUBSPACE_CHECK(context_ != nullptr);
  ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_compressionLevel, kCompressionLevel);
  ZSTD_CCtx_loadDictionary(context_.get(), dictionary.data(), dictionary.size());
}

StatusOr<std::string> DefinitionCompressor::compress_definition(std::string_view content) {
  frame_.resize(std::max(frame_.size(), ZSTD_compressBound(content.size())));
  const size_t size =
      ZSTD_compress2(context_.get(), frame_.data(), frame_.size(), content.data(), content.size());
  if (ZSTD_isError(size) == 0) return begin_record().append(frame_, 0, size);
  return absl::InternalError(fmt::format("cannot compress a definition of {} bytes: {}",
                                         content.size(), ZSTD_getErrorName(size)));
}

StatusOr<std::string> DefinitionDecompressor::decompress_definition(const KeyValueReader& store,
                                                                    std::string_view record) {
  SUBSPACE_ASSIGN_OR_RETURN(const ByteReader reader, open_record(record, "definition"));
  const std::string_view frame = reader.get_remainder();
  const ZSTD_DDict* dictionary = nullptr;
  if (needs_dictionary(frame)) {
    SUBSPACE_ASSIGN_OR_RETURN(dictionary, load_dictionary(store));
  }
  std::optional<std::string> content = decompress_definition_frame(frame, dictionary);
  if (!content) return make_malformed_error();
  return *std::move(content);
}

StatusOr<std::string> DefinitionDecompressor::extract_frame(const KeyValueReader& store,
                                                            std::string_view record) {
  SUBSPACE_ASSIGN_OR_RETURN(const ByteReader reader, open_record(record, "definition"));
  const std::string_view frame = reader.get_remainder();
  if (needs_dictionary(frame)) {
    SUBSPACE_ASSIGN_OR_RETURN(const std::string content, decompress_definition(store, record));
    return compress_definition_frame(content);
  }
  // The store and the object store's blocks have checksums, so this checks only the structure.
  if (ZSTD_findFrameCompressedSize(frame.data(), frame.size()) != frame.size())
    return make_malformed_error();
  return std::string(frame);
}

StatusOr<const ZSTD_DDict*> DefinitionDecompressor::load_dictionary(const KeyValueReader& store) {
  const std::scoped_lock lock(mutex_);
  if (!dictionary_) {
    SUBSPACE_ASSIGN_OR_RETURN(const std::string bytes, read_dictionary(store, shard_));
    if (!bytes.empty())
      dictionary_.reset(ZSTD_createDDict(bytes.data(), bytes.size()), ZSTD_freeDDict);
  }
  return dictionary_.get();
}

Status DefinitionDecompressor::make_malformed_error() const {
  return absl::DataLossError(fmt::format("a definition of shard {} is malformed", shard_));
}

}  // namespace subspace
