#pragma once

#include <string>

namespace subspace {

// Such as "0.4.0".
std::string get_release_version();

}  // namespace subspace
