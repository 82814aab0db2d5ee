#include "history/cold/cold_run.h"

#include <algorithm>

#include "common/path_counter.h"
#include "history/records/record_format.h"

namespace subspace {
namespace {

// A stub has its reference in `partner` and `partner_sequence`.
const auto kStubWriteKind = static_cast<v1::WriteKind>(-1);

// The other fields repeat `predecessor`, which costs a chunk the fewest bits.
VersionPtr make_stub(const Version& predecessor, const ColdRun& run) {
  auto stub = std::make_shared<Version>(predecessor);
  stub->sequence = run.first.sequence;
  stub->stamp = run.first.stamp;
  stub->write_kind = kStubWriteKind;
  stub->partner = VesselId(run.block.segment_id);
  stub->partner_sequence = run.block.block_index;
  return stub;
}

}  // namespace

bool is_burn_keyframe(const Version& version, const FormerVisitors& former_visitors) {
  return !version.is_event() && version.motion.thrust_um_s2 != std::array<int32_t, 3>{} &&
         !has_docked_visitor(version, former_visitors);
}

bool is_superseded_under_thrust(const Motion& motion, UniverseTime successor_stamp) {
  return successor_stamp <= motion.epoch + kThrustDuration;
}

std::optional<BlockReference> find_stub_reference(const Version& version) {
  if (version.write_kind != kStubWriteKind) return std::nullopt;
  return BlockReference{version.partner.value, version.partner_sequence};
}

std::string encode_cold_runs(VesselId vessel, std::span<const ColdRun> runs) {
  std::string manifest;
  append_big_endian(manifest, vessel.value);
  VersionPosition previous;
  for (const ColdRun& run : runs) {
    append_position(manifest, run.first, std::exchange(previous, run.first));
    append_varint(manifest, run.end_sequence - run.first.sequence);
  }
  return manifest;
}

StatusOr<std::map<VesselId, std::vector<ColdRun>>> decode_cold_runs(const TieringChanges& changes) {
  std::map<VesselId, std::vector<ColdRun>> runs;
  const auto decode_manifest = [&](BlockReference block, std::string_view manifest) {
    ByteReader reader(manifest);
    const VesselId vessel(reader.read_big_endian<uint64_t>());
    for (VersionPosition first; !reader.is_empty();) {
      first = read_position(reader, first);
      runs[vessel].push_back({first, first.sequence + reader.read_varint(), block});
    }
    return reader.has_failed() ? make_malformed_error("block manifest", vessel) : Status();
  };
  SUBSPACE_RETURN_IF_ERROR(changes.visit_new_blocks(ColdKind::kKeyframes, decode_manifest));
  return runs;
}

void replace_cold_runs(std::vector<VersionPtr>& keyframes, std::span<const ColdRun> runs) {
  const auto find_keyframe = [&](uint64_t sequence) {
    const auto found = std::ranges::lower_bound(keyframes, sequence, {}, &Version::sequence);
    return found != keyframes.end() && (*found)->sequence == sequence ? found : keyframes.end();
  };
  for (const ColdRun& run : runs) {
    const auto first = find_keyframe(run.first.sequence);
    const auto end = find_keyframe(run.end_sequence);
    if (first == keyframes.end() || end == keyframes.end()) continue;
    SUBSPACE_COUNT_PATH("burn_moved_to_object_store");
    *first = make_stub(first == keyframes.begin() ? **first : **std::prev(first), run);
    keyframes.erase(first + 1, end);
  }
}

}  // namespace subspace
