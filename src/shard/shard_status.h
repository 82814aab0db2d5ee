#pragma once

#include "shard/shard.h"

namespace subspace {

// The status of one shard. It scans all accounts.
v1::UniverseStatus describe_shard(const Shard& shard);

}  // namespace subspace
