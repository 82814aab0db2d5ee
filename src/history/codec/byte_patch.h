#pragma once

#include <string>
#include <string_view>

#include "history/codec/bit_stream.h"

namespace subspace {

// A patch is a list of edits (copy, erase, insert) to a byte string. It takes one bit if the string
// is unchanged.
void write_patch(BitWriter& bits, std::string_view old_value, std::string_view new_value);
inline void write_empty_patch(BitWriter& bits) { bits.write_bits(0, 1); }

// Returns whether the patch has any edit. A malformed patch sets bits.has_failed().
bool apply_patch(BitReader& bits, std::string& value);

}  // namespace subspace
