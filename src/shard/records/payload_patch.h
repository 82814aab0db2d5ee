#pragma once

#include <cstdint>
#include <string>
#include <string_view>

// A payload patch replaces some blocks of a payload of the same size; see docs/shard-records.md.

namespace subspace {

// One bit for each of a payload's up to 64 blocks, lowest first.
using BlockMask = uint64_t;

// The payloads have the same size.
BlockMask find_changed_blocks(std::string_view base, std::string_view payload);

// Replaces the contents of `patch`.
void encode_payload_patch(std::string_view payload, BlockMask blocks, std::string& patch);

// Returns false if `patch` is malformed, or the result is not the payload that was encoded.
[[nodiscard]] bool apply_payload_patch(std::string_view base, std::string_view patch,
                                       std::string& payload);

}  // namespace subspace
