#include "history/archive/vessel_archiver.h"

#include <algorithm>

#include "history/archive/keyframe_selection.h"
#include "history/cold/keyframe_source.h"
#include "history/records/memberships.h"
#include "history/records/record_format.h"

namespace subspace {
namespace {

constexpr size_t kDetailChunkBytes = 2048;
// A vessel that has changed is likely to change again.
constexpr Milliseconds kMinCacheDuration = 1min;

}  // namespace

Status VesselArchiver::read_record(const Version* stored_head) {
  is_new_ = false;
  // A vessel with one version has no chunk, and former visitors only if that version lists them.
  // Its record then holds nothing but the head, which append_versions() replaces.
  if (stored_head != nullptr && stored_head->sequence == 1 &&
      !stored_head->attributes->has_visitors()) {
    head_ = stored_head;
    return absl::OkStatus();
  }
  if (const std::string* cached_record = context_.cache.find_record(vessel_)) {
    SUBSPACE_ASSIGN_OR_RETURN(record_, decode_vessel_record(*cached_record, vessel_));
  } else {
    SUBSPACE_ASSIGN_OR_RETURN(record_, read_vessel_record(context_.store, context_.shard, vessel_));
  }
  if (record_.is_removed()) return absl::OkStatus();
  head_ = stored_head;
  if (head_ == nullptr) {
    SUBSPACE_ASSIGN_OR_RETURN(Head head, unpack_head(record_.packed_head, vessel_));
    decoded_head_ = std::move(head.version);
    head_ = decoded_head_.get();
  }
  return record_.open_chunk ? keyframes_.resume_chunk(*record_.open_chunk, *head_) : Status();
}

Status VesselArchiver::add_former_visitors(const FormerVisitors& visitors) {
  UniverseTime start_time = kEndOfTime;
  for (const FormerVisitor& visitor : visitors) {
    if (add_former_visitor(record_.former_visitors, visitor))
      start_time = std::min(start_time, visitor.detach_stamp);
  }
  if (start_time == kEndOfTime) return absl::OkStatus();
  return queue_stored_burns(context_, vessel_, record_, start_time);
}

Status VesselArchiver::erase_superseded() {
  record_.is_in_cleanup_queue = false;
  SUBSPACE_ASSIGN_OR_RETURN(
      const std::optional<KeyframeWriter::CleanupResult> result,
      keyframes_.erase_superseded(head_ ? head_->stamp : record_.tombstone.stamp));
  std::vector<DetailChunkEntry>& chunks = record_.detail_chunks;
  if (!result) {
    chunks.clear();
    return absl::OkStatus();
  }
  queue_cleanup(result->next_time);
  record_.last_erased_sequence = std::max(record_.last_erased_sequence, result->first_sequence - 1);
  const auto later_chunk = std::ranges::partition_point(chunks, [&](const DetailChunkEntry& chunk) {
    return chunk.first.sequence <= result->first_sequence;
  });
  if (later_chunk != chunks.begin()) chunks.erase(chunks.begin(), later_chunk - 1);
  return absl::OkStatus();
}

void VesselArchiver::queue_cleanup(UniverseTime time) {
  context_.batch.put(Table::kTubes, make_cleanup_key(context_.shard, {time, vessel_}), {});
  record_.is_in_cleanup_queue = true;
}

Status VesselArchiver::append_versions(std::span<const Version> versions, const TubeState& tubes) {
  if (versions.front().sequence != (head_ ? head_->sequence : 1)) {
    return make_malformed_error("record", vessel_);
  }
  SUBSPACE_RETURN_IF_ERROR(update_memberships(context_, versions, /*is_new_vessel=*/!head_));
  context_.counters.version_count += versions.size() - (head_ ? 1 : 0);
  if (versions.size() > 1 && !record_.is_in_cleanup_queue) queue_cleanup(versions[1].stamp);

  set_dock_stamps(record_.former_visitors, versions);
  const bool are_all_keyframes = append_keyframes(versions) + 1 == versions.size();
  if (const Version& last = versions.back(); last.is_removal()) {
    keyframes_.append_keyframe(last);
    head_ = nullptr;
    record_.packed_head.clear();
    record_.tombstone = {last.stamp, last.sequence};
  } else {
    head_ = &last;
    record_.packed_head = pack_head(context_.system, last, tubes);
    versions = versions.first(versions.size() - 1);
  }
  append_detail(versions, are_all_keyframes);
  return absl::OkStatus();
}

size_t VesselArchiver::append_keyframes(std::span<const Version> versions) {
  KeyframeState state{keyframes_.find_last_motion(), record_.was_thrusting};
  size_t keyframe_count = 0;
  for (size_t index = 0; index + 1 < versions.size(); ++index) {
    if (select_keyframe(context_.system, context_.options, versions[index], versions[index + 1],
                        state)) {
      keyframes_.append_keyframe(versions[index]);
      ++keyframe_count;
    }
  }
  record_.was_thrusting = state.was_thrusting;
  return keyframe_count;
}

void VesselArchiver::append_detail(std::span<const Version> versions, bool are_all_keyframes) {
  std::erase_if(record_.detail_chunks, [&](const DetailChunkEntry& entry) {
    return entry.write_time <= context_.detail_cutoff;
  });
  // A gap between chunks costs readers a seek, but detail that never expires must not grow.
  const bool may_omit_detail =
      record_.detail_chunks.empty() || context_.options.is_exact_for_ever();
  if (are_all_keyframes && may_omit_detail && !context_.requires_detail) return;
  while (!versions.empty()) {
    const VersionPosition first{versions.front().stamp, versions.front().sequence};
    ChunkEncoder encoder(context_.system);
    for (; !versions.empty() && !encoder.is_full(kDetailChunkBytes);
         versions = versions.subspan(1)) {
      encoder.append(versions.front());
    }
    std::string prefix;
    append_big_endian(prefix, static_cast<uint64_t>(context_.log_time.value));
    context_.batch.put(Table::kDetail, make_chunk_key(context_.shard, vessel_, first),
                       encoder.finish(std::move(prefix)));
    record_.detail_chunks.push_back({first, context_.log_time});
  }
}

void VesselArchiver::write_record() {
  if (head_) {
    record_.open_chunk = keyframes_.suspend_chunk(*head_);
  } else {
    keyframes_.finish_last_chunk();
    record_.open_chunk.reset();
  }
  const ClusterTime detail_time = record_.get_last_detail_time();
  const bool leaves_heads = record_.is_removed() && detail_time <= context_.detail_cutoff;
  if (leaves_heads) record_.detail_chunks.clear();
  std::string key = make_vessel_key(context_.shard, vessel_);
  std::string value = encode_vessel_record(record_);
  RecordCache::Entry& cache_entry = context_.cache_changes.emplace_back(vessel_);
  // A removed vessel is in the cleanup queue for as long as it has a chunk.
  if (record_.is_removed() && !record_.is_in_cleanup_queue) {
    context_.erase_record(Table::kHeads, key, value.size());
    context_.batch.erase(Table::kTubes, make_tombstone_key(context_.shard, vessel_));
    return;
  }
  if (leaves_heads) {
    context_.batch.erase(Table::kHeads, std::move(key));
    context_.batch.put(Table::kTubes, make_tombstone_key(context_.shard, vessel_),
                       std::move(value));
    return;
  }
  cache_entry.is_removed = record_.is_removed();
  cache_entry.detail_time = detail_time;
  cache_entry.min_expiry_time = context_.log_time + (head_ && !is_new_ ? kMinCacheDuration : 0ms);
  if (cache_entry.is_needed(context_.log_time, context_.detail_cutoff)) {
    cache_entry.record = std::make_shared<const std::string>(value);
  }
  context_.batch.put(Table::kHeads, std::move(key), std::move(value));
}

}  // namespace subspace
