#pragma once

#include <string_view>

namespace subspace {

// Consecutive parts of an encoded v1::VesselAttributes, each of which is such a message itself. A
// trade changes only the cargo, and parsing the ports of a busy station would cost much more.
struct AttributeParts {
  std::string_view prefix;
  std::string_view cargo;
  std::string_view suffix;
};

// The fields of `attributes` must be in the order of their numbers, as Attributes encodes them.
AttributeParts split_at_cargo(std::string_view attributes);

}  // namespace subspace
