#include "bench/sampler.h"

#include "common/hash_map.h"

namespace subspace::bench {
namespace {

constexpr size_t kReplicaCount = 3;

}  // namespace

Status Sampler::sample_peer_traffic(Sample& sample) {
  if (cluster_ == nullptr) return absl::OkStatus();
  const ManagedCluster::Footprint footprint = cluster_->get_footprint();
  std::vector<uint16_t> ports = footprint.peer_ports;
  std::ranges::copy(footprint.inter_machine_ports, std::back_inserter(ports));
  SUBSPACE_RETURN_IF_ERROR(peer_monitor_.sample_traffic(ports).status());
  sample.peer_traffic = peer_monitor_.get_traffic(footprint.peer_ports);
  sample.inter_machine_traffic = peer_monitor_.get_traffic(footprint.inter_machine_ports);
  return absl::OkStatus();
}

Sample Sampler::take_sample() {
  std::vector<MonitoredProcess> workers;
  for (const pid_t pid : workers_.get_pids())
    workers.push_back({.pid = pid, .node = static_cast<uint32_t>(workers.size() + 1)});
  Sample sample{.time = std::chrono::steady_clock::now(),
                .bots = bot_monitor_.sample_usage(workers),
                .steal_time_s = read_steal_time_s()};
  for (WorkerProgress& progress : shared_.get_progress()) {
    sample.online_count += progress.online_count;
    sample.started_count += progress.started_count;
    for (const Counter counter : list_enumerators<Counter>())
      sample.counts[counter] += progress.counts[counter];
    for (const Wait wait : list_enumerators<Wait>()) {
      sample.wait_counts[wait] += progress.wait_counts[wait];
      sample.late_counts[wait] += progress.late_counts[wait];
    }
    sample.max_bot_lag = std::max(sample.max_bot_lag, progress.max_lag.exchange({}));
  }
  if (cluster_ == nullptr) {
    sample.server = server_monitor_.sample_usage(external_nodes_);
  } else {
    const ManagedCluster::Footprint footprint = cluster_->get_footprint();
    const auto& directories = footprint.data_directories;
    sample.server = server_monitor_.sample_usage(footprint.processes);
    for (const auto& directory : directories) {
      sample.disk_bytes_per_replica +=
          measure_disk_bytes(directory) / std::min(kReplicaCount, directories.size());
    }
  }
  HashSet<int64_t> subspaces;
  for (const int64_t subspace : shared_.get_subspaces()) subspaces.insert(subspace);
  sample.subspace_count = subspaces.size() - subspaces.count(0);
  return sample;
}

std::string format_progress(const Sample& previous, const Sample& current) {
  const double elapsed_s = (current.time - previous.time) / kSecond;
  const auto get_rate = [&](Counter counter) {
    return static_cast<double>(current.counts[counter] - previous.counts[counter]) / elapsed_s;
  };
  std::string line = fmt::format(
      "{} players, {} subspaces, {:.0f} updates/s, {:.0f} deliveries/s, bots {:.2f} cores (busiest "
      "{:.2f})",
      current.online_count, current.subspace_count, get_rate(Counter::kUpdates),
      get_rate(Counter::kDeliveries), (current.bots.cpu_s - previous.bots.cpu_s) / elapsed_s,
      find_busiest_process_cores(previous.bots, current.bots, elapsed_s));
  if (current.server.cpu_s == 0) return line;
  return line + fmt::format(", server {:.2f} cores, {} MiB",
                            (current.server.cpu_s - previous.server.cpu_s) / elapsed_s,
                            current.server.memory_bytes >> 20);
}

std::string format_late_waits(const Sample& previous, const Sample& current) {
  std::string line;
  for (const Wait wait : list_enumerators<Wait>()) {
    const uint64_t count = current.wait_counts[wait] - previous.wait_counts[wait];
    const uint64_t late_count = current.late_counts[wait] - previous.late_counts[wait];
    if (kP99LimitsMs[wait] == 0 || late_count * 100 <= count) continue;
    line += fmt::format("{:.1f}% of {}, ", 100.0 * double(late_count) / double(count),
                        kWaitNames[wait]);
  }
  if (line.empty()) return line;
  return fmt::format("late: {}bots lagged up to {} ms", line, current.max_bot_lag / 1ms);
}

}  // namespace subspace::bench
