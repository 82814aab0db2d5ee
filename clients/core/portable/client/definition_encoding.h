#pragma once

#include <optional>
#include <string>

#include "subspace/v1/view.pb.h"

// Replaces clients/cpp/client/definition_encoding.h, because the core does not link libzstd.

namespace subspace {

inline constexpr bool kAcceptsZstdDefinitions = false;

inline std::optional<std::string> decode_definition(const v1::Definition& definition) {
  return definition.content();
}

}  // namespace subspace
