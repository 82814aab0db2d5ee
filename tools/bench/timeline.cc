#include "bench/timeline.h"

#include <algorithm>
#include <array>
#include <set>

namespace subspace::bench {
namespace {

// Planned operations get no grace period, and neither does the return of a node.
uint32_t get_grace_end_s(const Fault& fault) {
  if (fault.kind == FaultKind::kAddMachine || fault.kind == FaultKind::kDrainMachine) {
    return fault.at_s;
  }
  const bool is_continuous = fault.kind == FaultKind::kRestartAll ||
                             fault.kind == FaultKind::kOldDisk ||
                             fault.shape == PartitionShape::kFlapping;
  return fault.at_s + (is_continuous ? fault.duration_s : 0) + kFaultGraceS;
}

}  // namespace

bool has_return(const Fault& fault) {
  constexpr std::array kKinds{
      FaultKind::kKill,           FaultKind::kPause,       FaultKind::kPartition,
      FaultKind::kEmptyDisk,      FaultKind::kKillMachine, FaultKind::kRestartMachine,
      FaultKind::kSlowDisk,       FaultKind::kSlowLink,    FaultKind::kCpuQuota,
      FaultKind::kSilenceMachine, FaultKind::kLoseQuorum,  FaultKind::kExternal};
  return std::ranges::count(kKinds, fault.kind) > 0;
}

std::vector<Segment> make_segments(const Scenario& scenario) {
  std::set<uint32_t> boundaries{scenario.duration_s};
  for (uint32_t time_s = 0; time_s < scenario.duration_s; time_s += kWindowS) {
    boundaries.insert(time_s);
  }
  for (const Phase& phase : scenario.phases) boundaries.insert(phase.at_s);
  for (const Fault& fault : scenario.faults) {
    boundaries.insert({fault.at_s, get_grace_end_s(fault)});
    if (has_return(fault)) boundaries.insert(fault.at_s + fault.duration_s);
  }

  std::vector<Segment> segments;
  for (auto start = boundaries.begin(); *start < scenario.duration_s; ++start) {
    const bool is_after_fault = std::ranges::any_of(scenario.faults, [&](const Fault& fault) {
      return fault.at_s <= *start && *start < get_grace_end_s(fault);
    });
    segments.push_back({*start, *std::next(start), is_after_fault});
  }
  return segments;
}

}  // namespace subspace::bench
