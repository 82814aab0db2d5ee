#pragma once

#include <optional>
#include <string>

#include <zstd.h>

#include "model/protocol.h"
#include "subspace/v1/view.pb.h"

// Replaces clients/cpp/client/definition_encoding.h, which keeps a context for each thread.

namespace subspace {

inline std::optional<std::string> decode_definition(const v1::Definition& definition) {
  const std::string& frame = definition.zstd_frame();
  // The values for an unknown size and for an error exceed the limit too.
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > kMaxServerFrameBytes) return std::nullopt;
  std::string content(size, '\0');
  if (ZSTD_decompress(content.data(), size, frame.data(), frame.size()) != size)
    return std::nullopt;
  return content;
}

}  // namespace subspace
