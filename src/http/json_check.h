#pragma once

#include <string_view>

#include "common/status.h"

namespace subspace {

// Requires one object in standard JSON, with distinct keys, integers as the only numbers of all
// but floating-point fields, and bounded counts of objects and array elements. Protobuf's parser
// alone would keep the last of two equal keys, and round an id that is written as 1.2e18.
Status check_json_object(std::string_view text);

}  // namespace subspace
