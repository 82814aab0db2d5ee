#pragma once

#include <optional>
#include <string>
#include <string_view>

struct ZSTD_DDict_s;

// Definitions travel as zstd frames that state their size and need no dictionary. Both functions
// are thread-safe.

namespace subspace {

// Favours speed, because a reader waits.
std::string compress_definition_frame(std::string_view content);

// Empty if `frame` is malformed, or states a size that no definition can have. Only stored frames
// may need a `dictionary`.
std::optional<std::string> decompress_definition_frame(std::string_view frame,
                                                       const ZSTD_DDict_s* dictionary = nullptr);

}  // namespace subspace
