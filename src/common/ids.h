#pragma once

#include <cstdint>

#include "common/strong_type.h"

namespace subspace {

// Zero means "none" for players, vessels, groups and nodes.
using PlayerId = StrongType<struct PlayerIdTag, uint64_t>;
using VesselId = StrongType<struct VesselIdTag, uint64_t>;
using GroupId = StrongType<struct GroupIdTag, uint64_t>;
using NodeId = StrongType<struct NodeIdTag, uint32_t>;

using BodyId = StrongType<struct BodyIdTag, uint32_t>;
using ShardId = StrongType<struct ShardIdTag, uint16_t>;
using Term = StrongType<struct TermTag, uint64_t>;
using LogIndex = StrongType<struct LogIndexTag, uint64_t>;

// Universe time minus cluster time, in milliseconds. A subspace is nothing but this number.
using SubspaceId = StrongType<struct SubspaceIdTag, int64_t>;

}  // namespace subspace
