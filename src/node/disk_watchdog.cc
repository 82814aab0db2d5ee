#include "node/disk_watchdog.h"

#include "common/log.h"

namespace subspace {
namespace {

constexpr Duration kProbeInterval = 1s;
constexpr Duration kHungDiskTimeout = 5s;

}  // namespace

DiskWatchdog::DiskWatchdog(NodeContext& node)
    : node_(node), timer_(node.loop, [this] { check_probe(); }), scope_(node.loop) {
  timer_.start_periodic(kProbeInterval);
}

// The probe is an empty job behind the writes of the log, the topology and the incarnations.
void DiskWatchdog::check_probe() {
  const Duration probe_age = probe_tick_count_++ * kProbeInterval;
  if (probe_age == kHungDiskTimeout) {
    const Status reason = absl::UnavailableError(
        fmt::format("node {} has closed its peer links, because a disk write has taken over {} s",
                    node_.id, kHungDiskTimeout / 1s));
    log_error("{}", std::string(reason.message()));
    node_.mesh.set_suspension(reason);
  }
  if (probe_age > 0s) return;
  const auto on_done = [this] {
    probe_tick_count_ = 0;
    node_.mesh.set_suspension(absl::OkStatus());
  };
  node_.loop.run_in_background(BackgroundQueue::kLog, [] {}, scope_.guard(on_done));
}

}  // namespace subspace
