#pragma once

#include <string_view>

#include "storage/key_value_store.h"

namespace subspace {

inline bool is_at_prefix(const Cursor& cursor, std::string_view prefix) {
  return cursor.is_valid() && cursor.get_key().starts_with(prefix);
}

}  // namespace subspace
