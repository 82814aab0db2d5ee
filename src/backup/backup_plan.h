#pragma once

#include <map>
#include <string_view>

#include "common/ids.h"
#include "common/status.h"
#include "common/time.h"
#include "subspace/internal/backup.pb.h"
#include "subspace/internal/control.pb.h"

namespace subspace {

// Spreads the shards over the nodes that serve them. Every request must reach its node within
// `lead_time` of when `status` was taken.
StatusOr<std::map<NodeId, internal::StartBackup>> plan_backup(const internal::ClusterStatus& status,
                                                              Milliseconds lead_time);

// Verifies the checksum of one snapshot block, and returns whether it ends its snapshot.
StatusOr<bool> check_is_last_block(std::string_view block);

}  // namespace subspace
