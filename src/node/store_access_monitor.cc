#include "node/store_access_monitor.h"

#include <algorithm>
#include <functional>

#include "common/log.h"

namespace subspace {
namespace {

constexpr Duration kMaxProbeInterval = 5s;
// With fewer, a store that fails some requests of every node would move leaderships.
constexpr int kProbeCountBeforeLoss = 12;
constexpr int kProbeCountBeforeRecovery = 4;

}  // namespace

StoreAccessMonitor::StoreAccessMonitor(EventLoop& loop, ClusterBucket& bucket, PeerRouter& router,
                                       NodeId local_node, Duration upload_interval)
    : bucket_(bucket),
      router_(router),
      local_node_(local_node),
      probe_name_(fmt::format("probes/{}", local_node)),
      probe_interval_(std::min(upload_interval, kMaxProbeInterval)),
      timer_(loop, [this] { start_probe_if_needed(); }),
      scope_(loop) {
  if (!bucket.is_configured()) return;
  router.announce_store_access(StoreAccess::kWorking);
  timer_.start(probe_interval_);
}

void StoreAccessMonitor::start_probe_if_needed() {
  if (bucket_.get_counters().failure_count != probed_failure_count_ ||
      router_.has_lost_store_access(local_node_) ||
      router_.count_nodes(StoreAccess::kFailing) > 0) {
    return put_probe_object();
  }
  timer_.start(probe_interval_);
}

void StoreAccessMonitor::put_probe_object() {
  bucket_.put_verified_object(
      probe_name_, std::make_shared<const std::string>("probe\n"),
      scope_.guard(std::bind_front(&StoreAccessMonitor::find_probe_object, this)));
}

void StoreAccessMonitor::find_probe_object(const Status& put_status) {
  if (!put_status.ok()) return finish_probe(put_status);
  bucket_.find_object(
      probe_name_, scope_.guard(std::bind_front(&StoreAccessMonitor::delete_probe_object, this)));
}

void StoreAccessMonitor::delete_probe_object(const Status& find_status) {
  if (!find_status.ok()) return finish_probe(find_status);
  bucket_.delete_object(probe_name_,
                        scope_.guard(std::bind_front(&StoreAccessMonitor::finish_probe, this)));
}

void StoreAccessMonitor::finish_probe(const Status& status) {
  probed_failure_count_ = bucket_.get_counters().failure_count;
  timer_.start(probe_interval_);
  if (router_.has_lost_store_access(local_node_)) {
    transition_probe_count_ = status.ok() ? transition_probe_count_ + 1 : 0;
    if (transition_probe_count_ < kProbeCountBeforeRecovery) return;
    log_info("object store: node {} has access again", local_node_);
  }
  router_.announce_store_access(status.ok() ? StoreAccess::kWorking : StoreAccess::kFailing);
  const bool is_local_failure = !status.ok() && router_.count_nodes(StoreAccess::kWorking) >
                                                    router_.count_nodes(StoreAccess::kFailing) +
                                                        router_.count_nodes(StoreAccess::kLost);
  transition_probe_count_ = is_local_failure ? transition_probe_count_ + 1 : 0;
  if (transition_probe_count_ < kProbeCountBeforeLoss) return;
  transition_probe_count_ = 0;
  log_warning(
      "object store: node {} transfers its leaderships, because {} probes have failed while most "
      "data nodes had access: {}",
      local_node_, kProbeCountBeforeLoss, std::string(status.message()));
  router_.announce_store_access(StoreAccess::kLost);
}

}  // namespace subspace
