#pragma once

#include <filesystem>

#include "bench/plan.h"

namespace subspace::bench {

// Creates a stopped local cluster of three nodes in `directory`, which must not exist. Its cluster
// time is just after `age`, and its history has what the plan's VirtualBots wrote until then. They
// have removed all their vessels, so the live state is that of a new cluster. Blocks.
Status create_aged_cluster(const Plan& plan, Milliseconds age,
                           const std::filesystem::path& directory);

}  // namespace subspace::bench
