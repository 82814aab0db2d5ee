#pragma once

#include "model/definition_frame.h"
#include "subspace/v1/view.pb.h"

namespace subspace {

// Returns the content, or nothing if it is malformed.
inline std::optional<std::string> decode_definition(const v1::Definition& definition) {
  return decompress_definition_frame(definition.zstd_frame());
}

}  // namespace subspace
