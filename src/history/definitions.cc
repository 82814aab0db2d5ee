#include "history/definitions.h"

#include <zstd.h>

#include "history/keys.h"
#include "history/record_format.h"

namespace subspace {
namespace {

// Definitions are a large share of permanent data and arrive at only about 1 MB/s.
constexpr int kCompressionLevel = 6;
// Bounds the allocation that a corrupt size can cause.
constexpr size_t kMaxContentBytes = size_t{1} << 28;

std::string make_definition_key(ShardId shard, std::string_view hash) {
  return make_shard_prefix(shard).append(hash);
}

}  // namespace

uint64_t get_hash_prefix(std::string_view hash) {
  return ByteReader(hash).read_big_endian<uint64_t>();
}

Status write_definitions(ArchiveContext& context, const DefinitionMap& definitions) {
  if (definitions.empty()) return absl::OkStatus();
  // Initializing a compressor takes as long as compressing a typical definition.
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> compressor(ZSTD_createCCtx(),
                                                                        ZSTD_freeCCtx);
  SUBSPACE_CHECK(compressor != nullptr);
  std::string frame;
  for (const auto& [hash, content] : definitions) {
    frame.resize(std::max(frame.size(), ZSTD_compressBound(content->size())));
    const size_t size = ZSTD_compressCCtx(compressor.get(), frame.data(), frame.size(),
                                          content->data(), content->size(), kCompressionLevel);
    if (ZSTD_isError(size) != 0) {
      return absl::InternalError(fmt::format("cannot compress a definition of {} bytes: {}",
                                             content->size(), ZSTD_getErrorName(size)));
    }
    context.batch.put(Table::kDefinitions, make_definition_key(context.shard, hash),
                      begin_record().append(frame, 0, size));
  }
  return absl::OkStatus();
}

Status erase_definitions(ArchiveContext& context, uint64_t hash_prefix) {
  std::string prefix = make_shard_prefix(context.shard);
  append_big_endian(prefix, hash_prefix);
  const std::unique_ptr<Cursor> cursor = context.store.create_cursor(Table::kDefinitions);
  for (cursor->seek_at_or_after(prefix); is_at_prefix(*cursor, prefix); cursor->move_next()) {
    context.erase_record(Table::kDefinitions, cursor->get_key(), cursor->get_value().size());
  }
  return cursor->get_status();
}

StatusOr<std::string> read_stored_definition(const KeyValueReader& store, ShardId shard,
                                             VesselId vessel, std::string_view hash) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto record,
                            store.get(Table::kDefinitions, make_definition_key(shard, hash)));
  if (!record) {
    return absl::NotFoundError(
        fmt::format("vessel {} has no retained definition with the requested hash", vessel));
  }
  SUBSPACE_ASSIGN_OR_RETURN(const ByteReader reader, open_record(*record, "definition"));
  const std::string_view frame = reader.get_remainder();
  const size_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > kMaxContentBytes) return make_malformed_error("definition", vessel);
  std::string content(size, '\0');
  if (ZSTD_decompress(content.data(), size, frame.data(), frame.size()) != size) {
    return make_malformed_error("definition", vessel);
  }
  return content;
}

}  // namespace subspace
