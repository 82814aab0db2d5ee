#pragma once

#include "history/archive/archive_context.h"

namespace subspace {

// Repairs what a program of shard format 2 has moved to the object store. That program could miss a
// redaction, so every chat segment is purged once. It also moved the burns of hosts, which a Detach
// reads, and keyframes that describe a coast. A stub does not show the latter, so the replica
// requests every block of keyframes, and keeps those for which requires_local_copy() holds.
//
// Each checkpoint calls this before it changes the catalog, and scans one slice. Blocks.
Status continue_tiering_migration(ArchiveContext& context);

// Whether `payload`, of the requested `block`, has a host's keyframe or one that outlasts its
// thrust. `store` is a snapshot. Blocks.
StatusOr<bool> requires_local_copy(const KeyValueReader& store, ShardId shard, BlockReference block,
                                   const std::string& payload);

}  // namespace subspace
