#include "checker/block_codec.h"

#include "common/check.h"

namespace subspace::checker {
namespace {

// Far above the entry of the largest frame.
constexpr size_t kMaxBlockSize = size_t{256} << 20;

}  // namespace

BlockCompressor::BlockCompressor() {
  // A negative level does not entropy-code literals, which are mostly hashes.
  ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_compressionLevel, -3);
  // The window spans about a second of 5,000 players, so it holds the ids of moving vessels.
  ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_windowLog, 21);
  ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_hashLog, 16);
}

void BlockCompressor::append_block(std::string& output, std::string_view entries) {
  buffer_.resize(ZSTD_compressBound(entries.size()));
  ZSTD_inBuffer source{entries.data(), entries.size(), 0};
  ZSTD_outBuffer target{buffer_.data(), buffer_.size(), 0};
  const size_t result = ZSTD_compressStream2(context_.get(), &target, &source, ZSTD_e_flush);
  SUBSPACE_CHECK(result == 0);
  append_varint(output, entries.size());
  append_length_prefixed(output, {buffer_.data(), target.pos});
}

std::optional<std::string_view> BlockDecompressor::read_block(ByteReader& input) {
  const uint64_t size = input.read_varint();
  const std::string_view bytes = input.read_length_prefixed();
  if (input.has_failed() || size > kMaxBlockSize) return std::nullopt;
  buffer_.resize(size);
  ZSTD_inBuffer source{bytes.data(), bytes.size(), 0};
  ZSTD_outBuffer target{buffer_.data(), buffer_.size(), 0};
  const size_t result = ZSTD_decompressStream(context_.get(), &target, &source);
  if (ZSTD_isError(result) != 0 || source.pos != source.size || target.pos != size) {
    return std::nullopt;
  }
  return buffer_;
}

}  // namespace subspace::checker
