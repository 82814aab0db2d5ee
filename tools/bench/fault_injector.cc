#include "bench/fault_injector.h"

#include <fcntl.h>
#include <unistd.h>

#include "bench/partition.h"
#include "bench/resource_monitor.h"
#include "config/text_file.h"
#include "net/address.h"
#include "net/thread_scheduling.h"

namespace subspace::bench {
namespace {

constexpr uint64_t kFaultStream = uint64_t{5} << 32;
constexpr Range kFlapIntervalS{0.2, 1.2};

// The kernel drops only clean pages, so each file is synced first.
Status drop_page_cache(const std::filesystem::path& directory) {
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    const int descriptor = ::open(entry.path().c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) return make_file_error("open", entry.path(), errno);
    const int error = ::fdatasync(descriptor) == 0
                          ? ::posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED)
                          : errno;
    ::close(descriptor);
    if (error != 0) return make_file_error("drop the cached pages of", entry.path(), error);
  }
  return absl::OkStatus();
}

Status to_status(const std::error_code& error, std::string_view operation,
                 const std::filesystem::path& path) {
  return error ? make_file_error(operation, path, error.value()) : absl::OkStatus();
}

}  // namespace

FaultInjector::FaultInjector(const Plan& plan, VesselId hot_station, ManagedCluster& cluster,
                             const SharedState& shared)
    : hot_station_(hot_station),
      cluster_(cluster),
      nodes_(cluster.get_nodes()),
      control_(shared.get_control()),
      node_links_(shared.get_node_links()),
      random_(plan.seed, kFaultStream) {
  for (const Fault& fault : plan.scenario.faults) {
    schedule_.emplace(control_.start_time.load() + fault.at_s * 1s,
                      [this, &fault] { return start_fault(fault); });
  }
  thread_ = std::jthread(std::bind_front(&FaultInjector::run_schedule, this));
}

StatusOr<std::vector<InjectedFault>> FaultInjector::finish_schedule() {
  thread_ = {};
  SUBSPACE_RETURN_IF_ERROR(status_);
  return injected_faults_;
}

void FaultInjector::run_schedule(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any interruptible_sleep;
  while (!schedule_.empty() && status_.ok()) {
    const auto step = schedule_.extract(schedule_.begin());
    interruptible_sleep.wait_until(lock, stop_token, step.key(), [] { return false; });
    is_finishing_ = stop_token.stop_requested();
    // A restart would otherwise hide a crash.
    status_ = cluster_.check_processes();
    if (status_.ok()) status_ = step.mapped()();
    cluster_.refresh_footprint();
  }
  if (!status_.ok())
    fmt::print("The fault schedule has stopped: {}\n", std::string(status_.message()));
}

Status FaultInjector::start_fault(const Fault& fault) {
  if (is_finishing_) return absl::OkStatus();
  NodeId target;
  if (fault.kind != FaultKind::kRestartAll && fault.kind != FaultKind::kAddMachine) {
    SUBSPACE_ASSIGN_OR_RETURN(target, select_target(fault));
  }
  const MonotonicTime now = std::chrono::steady_clock::now();
  injected_faults_.push_back({target, (now - control_.start_time.load()) / kSecond});
  fmt::print("Injecting {}{}\n", describe_fault(fault),
             target == NodeId() ? "" : fmt::format(" on node {}", target));
  control_.start_fault(fault, now);
  return apply_fault(fault, target);
}

StatusOr<NodeId> FaultInjector::select_target(const Fault& fault) {
  const std::vector<NodeId> running = cluster_.list_running_nodes();
  if (running.empty() ||
      (fault.node != 0 && std::ranges::count(running, NodeId(fault.node)) == 0)) {
    return absl::FailedPreconditionError(
        fmt::format("the target of the fault with at_s {} is not running", fault.at_s));
  }
  if (fault.node != 0) return NodeId(fault.node);
  if (fault.target == FaultTarget::kStationLeader || fault.kind == FaultKind::kLoseQuorum) {
    SUBSPACE_ASSIGN_OR_RETURN(const auto replicas, cluster_.list_replicas(hot_station_));
    return replicas.front();
  }
  if (fault.target == FaultTarget::kNewest) return running.back();
  if (fault.target == FaultTarget::kRandom) return running[random_.draw_index(running.size())];
  return std::ranges::max(running, {},
                          [this](NodeId node) { return read_cpu_time_s(nodes_.get_pid(node)); });
}

Status FaultInjector::apply_fault(const Fault& fault, NodeId target) {
  const MonotonicTime end_time = control_.fault_time.load() + fault.duration_s * 1s;
  switch (fault.kind) {
    case FaultKind::kKill:
    case FaultKind::kEmptyDisk:
      nodes_.kill_node(target);
      schedule_restart(target, end_time);
      return fault.kind == FaultKind::kEmptyDisk ? erase_disk(target) : absl::OkStatus();
    case FaultKind::kPause:
      nodes_.pause_node(target);
      schedule_.emplace(end_time, [this, target] {
        nodes_.resume_node(target);
        return absl::OkStatus();
      });
      break;
    case FaultKind::kPartition:
      start_partition(fault, target, end_time);
      break;
    case FaultKind::kOldDisk:
      return restart_with_old_disk(target, end_time);
    case FaultKind::kRestartAll:
      for (const NodeId node : cluster_.list_running_nodes()) {
        nodes_.kill_node(node);
        schedule_restart(node, end_time);
        if (fault.drops_page_cache)
          SUBSPACE_RETURN_IF_ERROR(drop_page_cache(get_data_directory(node)));
      }
      break;
    case FaultKind::kKillMachine:
    case FaultKind::kRestartMachine:
      if (fault.kind == FaultKind::kRestartMachine)
        nodes_.stop_nodes(cluster_.list_machine_nodes(target));
      for (const NodeId node : cluster_.list_machine_nodes(target)) {
        nodes_.kill_node(node);
        schedule_restart(node, end_time);
      }
      break;
    case FaultKind::kDestroyMachine:
      for (const NodeId node : cluster_.list_machine_nodes(target)) nodes_.kill_node(node);
      for (const NodeId node : cluster_.list_machine_nodes(target)) {
        SUBSPACE_RETURN_IF_ERROR(erase_disk(node));
      }
      break;
    case FaultKind::kAddMachine:
      return cluster_.add_machine();
    case FaultKind::kDrainMachine:
      schedule_.emplace(end_time, [this, target] {
        return cluster_.finish_drain(cluster_.list_machine_nodes(target));
      });
      return cluster_.start_drain(cluster_.list_machine_nodes(target));
    case FaultKind::kSlowDisk:
    case FaultKind::kSlowLink:
      schedule_.emplace(end_time,
                        [this, &fault, target] { return slow_down_machine(fault, target, false); });
      return slow_down_machine(fault, target, true);
    case FaultKind::kCpuQuota: {
      const std::vector<int>& cpus = nodes_.get_node_options(target).cpus;
      const size_t cpu_count = cpus.empty() ? get_thread_affinity().size() : cpus.size();
      enforce_cpu_quota({fault.cpu_share * static_cast<double>(cpu_count), control_.fault_time,
                         read_machine_cpu_s(target)},
                        target, end_time);
      break;
    }
    case FaultKind::kSilenceMachine:
      for (const NodeId node : cluster_.list_machine_nodes(target)) {
        nodes_.pause_node(node);
        schedule_restart(node, end_time);
      }
      break;
    case FaultKind::kLoseQuorum:
      return lose_quorum(end_time);
    case FaultKind::kExternal:
    case FaultKind::kCount:
      break;
  }
  return absl::OkStatus();
}

void FaultInjector::start_partition(const Fault& fault, NodeId target, MonotonicTime end_time) {
  const auto blocked = list_blocked_directions(fault.shape, target, nodes_.list_nodes());
  const auto schedule_state = [&](MonotonicTime time, bool is_blocked) {
    schedule_.emplace(time, [=, this] {
      cluster_.set_blocked_directions(is_blocked ? blocked : std::set<Direction>());
      return absl::OkStatus();
    });
  };
  MonotonicTime time = control_.fault_time;
  for (bool is_blocked = true; time < end_time; is_blocked = !is_blocked) {
    schedule_state(time, is_blocked);
    if (fault.shape != PartitionShape::kFlapping) break;
    time += to_duration(random_.draw_uniform(kFlapIntervalS));
  }
  schedule_state(end_time, false);
}

Status FaultInjector::slow_down_machine(const Fault& fault, NodeId target, bool is_slow) {
  for (const NodeId node : cluster_.list_machine_nodes(target)) {
    if (fault.kind == FaultKind::kSlowDisk) {
      SUBSPACE_RETURN_IF_ERROR(
          cluster_.add_disk_delay(node, (is_slow ? 1 : -1) * fault.conditions.delay_ms));
      continue;
    }
    const LinkConditions conditions = is_slow ? fault.conditions : LinkConditions();
    cluster_.set_link_conditions(node, conditions);
    SUBSPACE_ASSIGN_OR_RETURN(
        const Address address,
        parse_address(nodes_.get_directory().get_node(node).client_address()));
    NodeLink& link = node_links_[node.value - 1];
    link.client_port = address.port;
    link.delay_ms = conditions.delay_ms;
    link.loss_percent = conditions.loss_percent;
  }
  return absl::OkStatus();
}

void FaultInjector::enforce_cpu_quota(CpuQuota quota, NodeId target, MonotonicTime end_time) {
  const MonotonicTime now = std::chrono::steady_clock::now();
  const bool has_ended = now >= end_time || is_finishing_;
  const bool is_throttled = !has_ended && quota.is_throttled(now, read_machine_cpu_s(target));
  for (const NodeId node : cluster_.list_machine_nodes(target)) {
    // SIGCONT would wake every thread of a running node.
    if (is_throttled == !nodes_.is_running(node)) continue;
    is_throttled ? nodes_.pause_node(node) : nodes_.resume_node(node);
  }
  if (has_ended) return;
  schedule_.emplace(now + CpuQuota::kPollInterval, [=, this] {
    enforce_cpu_quota(quota, target, end_time);
    return absl::OkStatus();
  });
}

double FaultInjector::read_machine_cpu_s(NodeId target) const {
  double total_s = 0;
  for (const NodeId node : cluster_.list_machine_nodes(target))
    total_s += read_cpu_time_s(nodes_.get_pid(node)).value_or(0);
  return total_s;
}

Status FaultInjector::lose_quorum(MonotonicTime end_time) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto replicas, cluster_.list_replicas(hot_station_));
  for (const NodeId node : std::span(replicas).first((replicas.size() + 1) / 2)) {
    nodes_.kill_node(node);
    schedule_restart(node, end_time);
  }
  return absl::OkStatus();
}

// The node is killed twice: now, to copy its disk, and at `end_time`, to put the copy back.
Status FaultInjector::restart_with_old_disk(NodeId node, MonotonicTime end_time) {
  const std::filesystem::path directory = get_data_directory(node);
  const std::filesystem::path old_directory = directory.string() + ".old";
  nodes_.kill_node(node);
  std::error_code copy_error;
  std::filesystem::copy(directory, old_directory, std::filesystem::copy_options::recursive,
                        copy_error);
  SUBSPACE_RETURN_IF_ERROR(to_status(copy_error, "copy", directory));
  schedule_.emplace(end_time, [=, this] {
    nodes_.kill_node(node);
    SUBSPACE_RETURN_IF_ERROR(erase_disk(node));
    std::error_code rename_error;
    std::filesystem::rename(old_directory, directory, rename_error);
    SUBSPACE_RETURN_IF_ERROR(to_status(rename_error, "rename", old_directory));
    return nodes_.restart_node(node);
  });
  return nodes_.restart_node(node);
}

Status FaultInjector::erase_disk(NodeId node) {
  std::error_code error;
  std::filesystem::remove_all(get_data_directory(node), error);
  return to_status(error, "remove", get_data_directory(node));
}

void FaultInjector::schedule_restart(NodeId node, MonotonicTime time) {
  schedule_.emplace(time, [this, node] { return nodes_.restart_node(node); });
}

std::filesystem::path FaultInjector::get_data_directory(NodeId node) const {
  return nodes_.get_directory().get_node(node).data_directory();
}

}  // namespace subspace::bench
