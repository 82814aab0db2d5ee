#pragma once

#include <cstdint>
#include <string>

#include "common/status.h"

namespace subspace {

// Reads a universe time or a duration such as "300d" or "1h30m" as milliseconds. `name` is the
// argument that an error names.
StatusOr<int64_t> parse_time(const std::string& name, const std::string& text);

// The inverse of parse_time(), with a sign if negative.
std::string format_time(int64_t milliseconds);

// Milliseconds since 1970 in RFC 3339, or "-" for zero.
std::string format_real_time(int64_t real_time_ms);

}  // namespace subspace
