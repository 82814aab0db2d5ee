#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include <zstd.h>

#include "common/bytes.h"

// A block is its original size and its length-prefixed part of one zstd frame. The frame spans the
// stream, so a version that several clients receive is stored once.

namespace subspace::checker {

class BlockCompressor {
 public:
  BlockCompressor();

  void append_block(std::string& output, std::string_view entries);

 private:
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context_{ZSTD_createCCtx(), ZSTD_freeCCtx};
  std::string buffer_;
};

class BlockDecompressor {
 public:
  // The result is valid until the next call. It is empty if the block is malformed.
  std::optional<std::string_view> read_block(ByteReader& input);

 private:
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_{ZSTD_createDCtx(), ZSTD_freeDCtx};
  std::string buffer_;
};

}  // namespace subspace::checker
