#include "node/disk_watchdog.h"

#include "common/log.h"

namespace subspace {
namespace {

constexpr Duration kProbeInterval = 1s;

}  // namespace

DiskWatchdog::DiskWatchdog(NodeContext& node)
    : node_(node), timer_(node.loop, [this] { check_queues(); }) {
  timer_.start_periodic(kProbeInterval);
}

// Each check that finds progress adds an empty job, so only a queue whose job hangs finishes none.
// Syncs and CPU time within a job count as finished jobs too.
void DiskWatchdog::check_queues() {
  Status suspension;
  for (WatchedQueue& watched : queues_) {
    const uint64_t job_count = node_.get_finished_job_count(watched.queue);
    if (std::exchange(watched.finished_job_count, job_count) != job_count)
      watched.stall_duration = 0s;
    if (watched.stall_duration == 0s) node_.loop.run_in_background(watched.queue, [] {}, [] {});
    if (watched.stall_duration >= watched.timeout) {
      suspension.Update(absl::UnavailableError(
          fmt::format("node {} has closed its peer links, because a {} has taken over {} s",
                      node_.id, watched.operation, watched.timeout / 1s)));
    }
    if (watched.stall_duration == watched.timeout)
      log_error("{}", std::string(suspension.message()));
    watched.stall_duration += kProbeInterval;
  }
  node_.lifecycle.on_disk_stall_changed(suspension);
}

}  // namespace subspace
