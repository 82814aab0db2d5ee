#pragma once

#include "server/node_config.h"

namespace subspace {

// Many hosts map their own name to a loopback address, which no other machine reaches. Each
// listener with such a name gets the address 0.0.0.0 instead. Blocks.
void replace_loopback_names(NodeConfig& config);

}  // namespace subspace
