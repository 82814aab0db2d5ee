#pragma once

#include <string>
#include <string_view>

#include "history/bit_stream.h"

namespace subspace {

// A patch is a list of edits (copy, erase, insert) to a byte string. It takes one bit if the string
// is unchanged. Both functions return whether it has any edit.
bool write_patch(BitWriter& bits, std::string_view old_value, std::string_view new_value);

// A malformed patch sets bits.has_failed().
bool apply_patch(BitReader& bits, std::string& value);

}  // namespace subspace
