#pragma once

#include <atomic>
#include <optional>

#include "bench/cluster_access.h"
#include "bench/plan.h"

namespace subspace::bench {

// The bounds on the value that turns a local time into the time of a remote clock.
class OffsetBounds {
 public:
  // The remote clock showed `remote_time`, rounded down, at some local time in [start, end].
  void add_reading(MonotonicTime start, MonotonicTime end, Milliseconds remote_time);
  // Requires a reading. Bounds that contradict each other count as uncertainty too.
  PartClock get_estimate() const;

 private:
  Duration min_offset_ = Duration::min();
  Duration max_offset_ = Duration::max();
};

// The parts of one run. They communicate only through chat channels of the cluster under test,
// whose names contain the run's first player id. A run that is not partitioned sends nothing.
class PartGroup {
 public:
  using Values = std::vector<int64_t>;

  PartGroup(ClusterAccess access, std::optional<RunPart> part, uint64_t run_id,
            const std::atomic<bool>& is_interrupted)
      : access_(std::move(access)), part_(part), run_id_(run_id), is_interrupted_(is_interrupted) {}

  // Publishes `values`, and waits for those of all parts. The result is by part number minus 1.
  StatusOr<std::vector<Values>> exchange_values(std::string_view stage, const Values& values) const;
  Status wait_for_all(std::string_view stage) const { return exchange_values(stage, {}).status(); }
  // This part's half of wait_for_all(), without the wait.
  Status announce_stage(std::string_view stage) const;

  // Waits for all parts, and fails unless they run the same plan.
  Status join_run(const Plan& plan) const;
  // Fills in the stations that other parts have imported.
  Status share_stations(const Plan& plan, std::vector<VesselId>& stations) const;
  // Cluster time may stand still, so all parts must call it at about the same time.
  StatusOr<PartClock> synchronize_clocks(std::string_view stage);
  // How far cluster time has moved against the local clock since then. The differences between
  // the parts' results are the drifts of their clocks.
  StatusOr<Duration> measure_drift() const;

 private:
  StatusOr<PartClock> measure_cluster_clock() const;

  ClusterAccess access_;
  std::optional<RunPart> part_;
  uint64_t run_id_;
  const std::atomic<bool>& is_interrupted_;
  Duration cluster_offset_{};
};

}  // namespace subspace::bench
