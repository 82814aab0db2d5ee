#include "history/cold/cold_run_expander.h"

#include <algorithm>
#include <utility>

#include "history/codec/chunk.h"
#include "history/cold/cold_run.h"

namespace subspace {
namespace {

// A query that lacks a block looks this far ahead, so that one round fetches several.
constexpr size_t kMaxLookaheadStubCount = 8;

}  // namespace

bool ColdRunExpander::add_version(const VersionPtr& version) {
  if (stub_) status_ = expand_stub(std::exchange(stub_, nullptr), *version);
  if (!status_.ok() || missing_block_count_ == kMaxLookaheadStubCount) return false;
  if (!find_stub_reference(*version)) return collector_.add_version_before(version, end_sequence_);
  stub_ = version;
  return version->sequence < end_sequence_ && !collector_.is_complete();
}

Status ColdRunExpander::expand_stub(const VersionPtr& stub, const Version& successor) {
  const VersionQuery& query = collector_.get_query();
  // The run has no event, but may supersede the one before it.
  if (query.events_only && stub->stamp <= query.interval.start &&
      stub->sequence > query.after_sequence) {
    collector_.discard_versions();
  }
  if (query.events_only || can_start_at(query, {successor.stamp, successor.sequence})) return {};
  if (stub->sequence > query.after_sequence && !collector_.has_capacity_at(stub->stamp)) {
    collector_.end_range(stub->stamp);
    return absl::OkStatus();
  }
  SUBSPACE_ASSIGN_OR_RETURN(const SharedBytes block,
                            blocks_.find_block(store_, shard_, *find_stub_reference(*stub)));
  if (!block) {
    if (may_end_early_ && stub->stamp > query.interval.start) {
      collector_.end_range(stub->stamp);
    } else {
      ++missing_block_count_;
    }
    return absl::OkStatus();
  }
  if (block->empty()) {
    // The run is below the cleanup floor. The versions before it must not stand in for it.
    collector_.discard_versions();
    return absl::OkStatus();
  }
  const uint64_t run_end = std::min(successor.sequence, end_sequence_);
  const auto add_keyframe = [&](const VersionPtr& keyframe) {
    return keyframe->sequence < stub->sequence || collector_.add_version_before(keyframe, run_end);
  };
  ChunkDecoder decoder(query.vessel, query.interval.start, add_keyframe);
  SUBSPACE_RETURN_IF_ERROR(decoder.decode_segment(*block));
  return decoder.finish_chunk();
}

}  // namespace subspace
