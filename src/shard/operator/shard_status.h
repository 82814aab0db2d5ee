#pragma once

#include "shard/shard.h"

namespace subspace {

// The status of one shard. It scans all accounts.
v1::UniverseStatus describe_shard(const Shard& shard, const v1::GetUniverseStatus& request = {});

// The result of sample_accounts() as `subspaces`, and the part of the status that needs no scan.
v1::OperatorResult describe_account_sample(const Shard& shard, bool includes_inactive);

}  // namespace subspace
