#pragma once

#include "history/archive_context.h"

namespace subspace {

// Repairs what a program of shard format 2 has moved to the object store. That program could miss a
// redaction, so every chat segment is purged once. It also moved the burns of hosts, which a Detach
// reads, so the replica requests copies of their blocks.
//
// Each checkpoint calls this before it changes the catalog, and scans one slice. Blocks.
Status continue_tiering_migration(ArchiveContext& context);

}  // namespace subspace
