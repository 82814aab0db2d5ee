#include "model/definition_frame.h"

#include <zstd.h>

#include "common/check.h"
#include "model/protocol.h"
#include "model/zstd_contexts.h"

namespace subspace {

std::string compress_definition_frame(std::string_view content) {
  constexpr int kCompressionLevel = 1;
  std::string frame(ZSTD_compressBound(content.size()), '\0');
  const size_t size = ZSTD_compressCCtx(get_compression_context(), frame.data(), frame.size(),
                                        content.data(), content.size(), kCompressionLevel);
  SUBSPACE_CHECK(ZSTD_isError(size) == 0);
  return frame.substr(0, size);
}

std::optional<std::string> decompress_definition_frame(std::string_view frame,
                                                       const ZSTD_DDict_s* dictionary) {
  // The values for an unknown size and for an error exceed the limit too.
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > kMaxServerFrameBytes) return std::nullopt;
  std::string content(size, '\0');
  if (ZSTD_decompress_usingDDict(get_decompression_context(), content.data(), content.size(),
                                 frame.data(), frame.size(), dictionary) != size) {
    return std::nullopt;
  }
  return content;
}

}  // namespace subspace
