#include "history/keyframe_chunks.h"

#include "history/chunk.h"
#include "history/record_format.h"

namespace subspace {
namespace {

constexpr size_t kSmallChunkBytes = 1024;
constexpr size_t kLargeChunkBytes = 8192;

using Versions = std::span<const Version* const>;

StatusOr<std::string> read_chunk(const ArchiveContext& context, VesselId vessel,
                                 VersionPosition position) {
  const std::string key = make_chunk_key(context.shard, vessel, position);
  SUBSPACE_ASSIGN_OR_RETURN(auto chunk, context.store.get(Table::kKeyframes, key));
  if (!chunk) return make_malformed_error("keyframe chunk", vessel);
  return std::move(*chunk);
}

struct FilledChunk {
  VersionPosition position;
  std::string bytes;
  bool is_full;
};

// Moves versions from the front of `versions` to the stored chunk at `position`, or to a new one.
StatusOr<FilledChunk> fill_chunk(const ArchiveContext& context, VesselId vessel,
                                 std::optional<VersionPosition> position, size_t target_bytes,
                                 Versions& versions) {
  ChunkEncoder encoder(context.system);
  if (position) {
    SUBSPACE_ASSIGN_OR_RETURN(const std::string chunk, read_chunk(context, vessel, *position));
    SUBSPACE_RETURN_IF_ERROR(encoder.resume_chunk(chunk, vessel));
  } else {
    position = {versions.front()->stamp, versions.front()->sequence};
  }
  for (; !versions.empty() && !encoder.is_full(target_bytes); versions = versions.subspan(1)) {
    encoder.append(*versions.front());
  }
  return FilledChunk{*position, encoder.finish(), encoder.is_full(target_bytes)};
}

void write_chunk(ArchiveContext& context, VesselId vessel, FilledChunk chunk) {
  context.batch.put(Table::kKeyframes, make_chunk_key(context.shard, vessel, chunk.position),
                    std::move(chunk.bytes));
}

Status append_to_large_chunks(ArchiveContext& context, VesselId vessel, Versions keyframes,
                              OpenKeyframeChunks& chunks) {
  std::vector<VersionPtr> stored;
  if (const auto small = std::exchange(chunks.small, std::nullopt)) {
    SUBSPACE_ASSIGN_OR_RETURN(const std::string chunk, read_chunk(context, vessel, *small));
    SUBSPACE_ASSIGN_OR_RETURN(stored, decode_chunk(chunk, vessel));
    // Otherwise the next large chunk overwrites it.
    if (chunks.large) {
      context.batch.erase(Table::kKeyframes, make_chunk_key(context.shard, vessel, *small));
    }
  }
  std::vector<const Version*> versions;
  versions.reserve(stored.size() + keyframes.size());
  for (const VersionPtr& version : stored) versions.push_back(version.get());
  versions.insert(versions.end(), keyframes.begin(), keyframes.end());

  for (Versions remaining = versions; !remaining.empty();) {
    SUBSPACE_ASSIGN_OR_RETURN(
        FilledChunk chunk, fill_chunk(context, vessel, chunks.large, kLargeChunkBytes, remaining));
    chunks.large = chunk.position;
    if (chunk.is_full || keyframes.back()->is_removal()) chunks.large.reset();
    write_chunk(context, vessel, std::move(chunk));
  }
  return absl::OkStatus();
}

}  // namespace

Status append_keyframes(ArchiveContext& context, VesselId vessel, Versions keyframes,
                        OpenKeyframeChunks& chunks) {
  if (keyframes.empty()) return absl::OkStatus();
  context.counters.keyframe_count += keyframes.size();
  if (!keyframes.back()->is_removal()) {
    Versions remaining = keyframes;
    SUBSPACE_ASSIGN_OR_RETURN(
        FilledChunk chunk, fill_chunk(context, vessel, chunks.small, kSmallChunkBytes, remaining));
    if (!chunk.is_full) {
      chunks.small = chunk.position;
      write_chunk(context, vessel, std::move(chunk));
      return absl::OkStatus();
    }
  }
  return append_to_large_chunks(context, vessel, keyframes, chunks);
}

}  // namespace subspace
