#pragma once

#include <optional>
#include <span>

#include "history/archive_context.h"
#include "history/keys.h"
#include "model/version.h"

namespace subspace {

// A checkpoint adds few keyframes per vessel, and a chunk's first version is coded in full. So
// checkpoints rewrite a small chunk, which is cheap, and merge it into the large chunk before it
// when it is full.
struct OpenKeyframeChunks {
  std::optional<VersionPosition> large;
  std::optional<VersionPosition> small;
};

// `keyframes` follow the stored ones. The checkpoint must not have changed the `chunks` before.
Status append_keyframes(ArchiveContext& context, VesselId vessel,
                        std::span<const Version* const> keyframes, OpenKeyframeChunks& chunks);

}  // namespace subspace
