#pragma once

#include <functional>
#include <string>

#include "common/status.h"

namespace subspace {

// Passes each line that is not blank to `handle_line`. It must be a JSON object with distinct keys
// and no numbers other than integers. Errors start with "<file>:<line>: ".
Status read_json_lines(const std::string& file,
                       const std::function<Status(const std::string&)>& handle_line);

}  // namespace subspace
