#pragma once

#include <string_view>
#include <vector>

#include "model/vessel_update.h"

namespace subspace {

// Decodes a v1::ClientFrame that holds nothing but up to `max_update_count` updates, as nearly all
// frames do, without creating messages. The payloads refer to `frame`. Returns false for any other
// frame, valid or not, which is then left to parse_client_frame().
[[nodiscard]] bool parse_update_frame(std::string_view frame, size_t max_update_count,
                                      std::vector<UpdateRequest>& updates);

}  // namespace subspace
