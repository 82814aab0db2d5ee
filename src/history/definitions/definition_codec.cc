#include "history/definitions/definition_codec.h"

#include <zstd.h>

#include "common/check.h"
#include "history/records/keys.h"
#include "history/records/record_format.h"

namespace subspace {
namespace {

// Definitions are a large share of permanent data and arrive at only about 1 MB/s.
constexpr int kCompressionLevel = 6;
// Bounds the allocation that a corrupt size can cause.
constexpr size_t kMaxContentBytes = size_t{1} << 28;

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
  const bool needs_dictionary = ZSTD_getDictID_fromFrame(frame.data(), frame.size()) != 0;
  if (needs_dictionary && !dictionary_) {
    SUBSPACE_ASSIGN_OR_RETURN(const std::string bytes, read_dictionary(store, shard_));
    if (!bytes.empty())
      dictionary_.reset(ZSTD_createDDict(bytes.data(), bytes.size()), ZSTD_freeDDict);
  }
  thread_local const std::shared_ptr<ZSTD_DCtx> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  const size_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size <= kMaxContentBytes) {
    std::string content(size, '\0');
    if (ZSTD_decompress_usingDDict(context.get(), content.data(), size, frame.data(), frame.size(),
                                   needs_dictionary ? dictionary_.get() : nullptr) == size) {
      return content;
    }
  }
  return absl::DataLossError(fmt::format("a definition of shard {} is malformed", shard_));
}

}  // namespace subspace
