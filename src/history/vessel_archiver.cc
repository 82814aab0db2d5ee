#include "history/vessel_archiver.h"

#include "history/chunk.h"
#include "history/memberships.h"

#include "history/record_format.h"

namespace subspace {
namespace {

struct EncodedChunk {
  VersionPosition first;
  std::string bytes;
};

// Removes the versions that it encodes from the front of `versions`.
EncodedChunk encode_next_chunk(const SolarSystem& system,
                               std::span<const Version* const>& versions) {
  const VersionPosition first{versions.front()->stamp, versions.front()->sequence};
  ChunkEncoder encoder(system);
  for (; !versions.empty() && !encoder.is_full(); versions = versions.subspan(1)) {
    encoder.append(*versions.front());
  }
  return {first, encoder.finish()};
}

}  // namespace

Status VesselArchiver::read_record() {
  SUBSPACE_ASSIGN_OR_RETURN(auto record,
                            read_vessel_record(context_.store, context_.shard, vessel_));
  if (record) record_ = std::move(*record);
  if (record_.is_removed()) return absl::OkStatus();
  SUBSPACE_ASSIGN_OR_RETURN(Head head, unpack_head(record_.packed_head, vessel_));
  head_ = std::move(head.version);
  return absl::OkStatus();
}

Status VesselArchiver::erase_superseded() {
  record_.is_in_cleanup_queue = false;
  const std::string prefix = make_vessel_key(context_.shard, vessel_);
  const std::unique_ptr<Cursor> cursor = context_.store.create_cursor(Table::kKeyframes);
  cursor->seek_at_or_after(prefix);
  while (is_at_prefix(*cursor, prefix)) {
    const std::string key(cursor->get_key());
    const std::string chunk(cursor->get_value());
    cursor->move_next();
    SUBSPACE_RETURN_IF_ERROR(cursor->get_status());
    const bool is_last = !is_at_prefix(*cursor, prefix);
    // append_keyframes() would extend a chunk as it is in the store, and undo the cleanup.
    record_.open_chunks.large.reset();
    if (is_last) record_.open_chunks.small.reset();
    const UniverseTime end = is_last ? get_head_stamp() : parse_chunk_key(cursor->get_key()).stamp;
    if (end >= context_.cleanup_floor) return trim_chunk(key, chunk, end);
    context_.erase_record(Table::kKeyframes, key, chunk.size());
    if (!is_last && !context_.has_cleanup_budget()) {
      queue_cleanup(end);
      return absl::OkStatus();
    }
  }
  // No keyframe is left to substitute for the head, so the head must become one.
  record_.keyframes.last_keyframe.reset();
  record_.detail_chunks.clear();
  return cursor->get_status();
}

// `end` is the stamp of the retained version that follows the chunk. The chunk keeps its key.
Status VesselArchiver::trim_chunk(const std::string& key, const std::string& chunk,
                                  UniverseTime end) {
  ChunkEncoder encoder(context_.system);
  size_t kept_count = 0;
  UniverseTime next_cleanup_time = end;
  SUBSPACE_RETURN_IF_ERROR(
      visit_chunk(chunk, vessel_, context_.cleanup_floor - 1ms, [&](const VersionPtr& version) {
        encoder.append(*version);
        if (++kept_count == 2) next_cleanup_time = version->stamp;
        return true;
      }));
  std::string trimmed_chunk = encoder.finish();
  context_.erased_bytes += chunk.size() - std::min(chunk.size(), trimmed_chunk.size());
  context_.batch.put(Table::kKeyframes, key, std::move(trimmed_chunk));
  queue_cleanup(next_cleanup_time);
  return absl::OkStatus();
}

void VesselArchiver::queue_cleanup(UniverseTime time) {
  context_.batch.put(Table::kTubes, make_cleanup_key(context_.shard, {time, vessel_}), {});
  record_.is_in_cleanup_queue = true;
}

Status VesselArchiver::append_versions(const VersionRun& run, const TubeState& tubes) {
  if (run.get_first_sequence() != (head_ ? head_->sequence : 1)) {
    return make_malformed_error("record", vessel_);
  }
  const std::span<const Version> unpacked = run.unpack_versions(context_.version_buffer);
  std::vector<const Version*> versions;
  versions.reserve(unpacked.size());
  for (const Version& version : unpacked) versions.push_back(&version);
  SUBSPACE_RETURN_IF_ERROR(update_memberships(context_, versions, /*is_new_vessel=*/!head_));
  context_.counters.version_count += versions.size() - (head_ ? 1 : 0);
  if (versions.size() > 1 && !record_.is_in_cleanup_queue) queue_cleanup(versions[1]->stamp);

  std::vector<const Version*> keyframes;
  for (size_t index = 0; index + 1 < versions.size(); ++index) {
    if (select_keyframe(context_.system, context_.options, *versions[index], *versions[index + 1],
                        record_.keyframes)) {
      keyframes.push_back(versions[index]);
    }
  }
  if (const Version* last = versions.back(); last->is_removal()) {
    keyframes.push_back(last);
    record_.packed_head.clear();
    record_.tombstone = {last->stamp, last->sequence};
    record_.keyframes = {};
  } else {
    record_.packed_head = pack_head(context_.system, {run.get_last(), tubes});
    versions.pop_back();
  }
  append_detail(versions, /*are_all_keyframes=*/keyframes.size() == versions.size());
  return append_keyframes(context_, vessel_, keyframes, record_.open_chunks);
}

void VesselArchiver::append_detail(std::span<const Version* const> versions,
                                   bool are_all_keyframes) {
  std::erase_if(record_.detail_chunks, [&](const DetailChunkEntry& entry) {
    return context_.log_time - entry.write_time >= context_.options.exact_retention;
  });
  // The listed chunks must have no gap, so only the first may be omitted.
  if (are_all_keyframes && record_.detail_chunks.empty()) return;
  while (!versions.empty()) {
    const EncodedChunk chunk = encode_next_chunk(context_.system, versions);
    std::string value;
    append_big_endian(value, static_cast<uint64_t>(context_.log_time.value));
    context_.batch.put(Table::kDetail, make_chunk_key(context_.shard, vessel_, chunk.first),
                       value + chunk.bytes);
    record_.detail_chunks.push_back({chunk.first, context_.log_time});
  }
}

bool VesselArchiver::write_record() {
  std::string key = make_vessel_key(context_.shard, vessel_);
  std::string value = encode_vessel_record(record_);
  // A removed vessel is in the cleanup queue for as long as it has a chunk.
  if (record_.is_removed() && !record_.is_in_cleanup_queue) {
    context_.erase_record(Table::kHeads, key, value.size());
    return false;
  }
  context_.batch.put(Table::kHeads, std::move(key), std::move(value));
  return true;
}

}  // namespace subspace
