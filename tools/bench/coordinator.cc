#include "bench/coordinator.h"

#include <sys/utsname.h>
#include <unistd.h>

#include <fstream>
#include <future>
#include <thread>

#include <absl/cleanup/cleanup.h>

#include "bench/cpu_layout.h"
#include "bench/fault_injector.h"
#include "bench/outage_cohorts.h"
#include "bench/part_group.h"
#include "bench/plan_loader.h"
#include "bench/plan_summary.h"
#include "bench/population.h"
#include "bench/recording.h"
#include "bench/report.h"
#include "bench/run_directories.h"
#include "bench/sampler.h"
#include "bench/worker.h"
#include "config/text_file.h"
#include "net/thread_scheduling.h"

namespace subspace::bench {
namespace {

namespace fs = std::filesystem;

constexpr size_t kServerCpusPerImporter = 2;
constexpr size_t kMaxImporterCount = 8;
// The ramp fails if, at the rate of the last kRampStallTimeout, it needs over this many such
// periods.
constexpr uint64_t kMaxRemainingRampPeriods = 5;
constexpr Duration kRampStallTimeout = 60s;
// Lets every part learn the start time before it passes.
constexpr Duration kPartStartDelay = 2s;
// The recorders' clocks are taken to drift apart by at most 50 ppm, and the login ramp and the
// read-back to take at most this long.
constexpr int kMaxClockDriftDivisor = 20'000;
constexpr Duration kMaxUnmeasuredTime = 5min;
constexpr Duration kProgressInterval = 5s;
constexpr uint32_t kPeerTrafficIntervalS = 10;
constexpr Duration kThreadPollInterval = 47ms;

MonotonicTime get_time() { return std::chrono::steady_clock::now(); }

std::vector<uint64_t> list_touring_players(const Plan& plan) {
  std::vector<uint64_t> player_ids;
  for (const BotPlan& bot : plan.bots) {
    if (plan.scenario.cohorts[bot.cohort_index].tour.write_count == 0) continue;
    player_ids.push_back(plan.get_player_id(bot.index).value);
  }
  return player_ids;
}

std::string describe_cpus(const std::vector<int>& cpus) {
  return cpus.empty() ? "" : fmt::format(" on {} CPUs", cpus.size());
}

StatusOr<std::vector<MonitoredProcess>> list_external_nodes(const RunOptions& options) {
  std::vector<MonitoredProcess> nodes;
  for (const bool is_gateway_only : {false, true}) {
    for (const pid_t pid : is_gateway_only ? options.gateway_node_pids : options.data_node_pids) {
      if (!read_cpu_time_s(pid))
        return absl::InvalidArgumentError(fmt::format("no node's process has the id {}", pid));
      nodes.push_back({pid, static_cast<uint32_t>(nodes.size() + 1), is_gateway_only});
    }
  }
  return nodes;
}

class Coordinator {
 public:
  Coordinator(const RunOptions& options, Plan& plan, const std::atomic<bool>& is_interrupted)
      : options_(options),
        plan_(plan),
        is_interrupted_(is_interrupted),
        shared_(plan.scenario, plan.bots.size(), options.worker_count.value_or(1)),
        record_{options.record_directory, plan.part} {}

  StatusOr<Report> run_scenario() {
    SUBSPACE_ASSIGN_OR_RETURN(const auto external_nodes, list_external_nodes(options_));
    SUBSPACE_ASSIGN_OR_RETURN(const ClusterAccess access, open_cluster());
    result_.is_cluster_managed = cluster_ != nullptr;
    result_.has_server_usage = cluster_ || !external_nodes.empty();
    result_.worker_count = shared_.get_worker_count();
    result_.player_count = plan_.count_local_bots();
    parts_ =
        std::make_unique<PartGroup>(access, options_.part, plan_.first_player_id, is_interrupted_);
    SUBSPACE_RETURN_IF_ERROR(parts_->join_run(plan_));
    SUBSPACE_RETURN_IF_ERROR(synchronize_clocks("import-clock"));
    end_stage("start");
    lend_bot_cpus(true);
    SUBSPACE_ASSIGN_OR_RETURN(const ImportedIds ids, populate_cluster(access));
    end_stage("import");
    lend_bot_cpus(false);
    SUBSPACE_RETURN_IF_ERROR(synchronize_clocks("run-clock"));
    const WorkerInput input{plan_,   ids,     access,
                            shared_, record_, options_.bots_per_udp_socket.value()};
    sampler_.emplace(cluster_.get(), external_nodes, workers_, shared_);
    fmt::print("Starting {} bots in {} workers{}, {} per UDP socket\n", result_.player_count,
               shared_.get_worker_count(), describe_cpus(options_.bot_cpus),
               input.bots_per_udp_socket);
    SUBSPACE_RETURN_IF_ERROR(workers_.start_workers(shared_.get_worker_count(), options_.bot_cpus,
                                                    std::bind_front(run_worker, input)));
    // A sample walks all sockets of the machine, which must not take the CPU of a node's loop.
    const std::vector<int> own_cpus = get_thread_affinity();
    if (!options_.bot_cpus.empty())
      SUBSPACE_RETURN_IF_ERROR(set_thread_affinity(options_.bot_cpus));
    SUBSPACE_RETURN_IF_ERROR(wait_for_ramp());
    end_stage("ramp");
    SUBSPACE_RETURN_IF_ERROR(measure_scenario(ids));
    end_stage("drain");
    SUBSPACE_RETURN_IF_ERROR(set_thread_affinity(own_cpus));
    if (options_.part) SUBSPACE_RETURN_IF_ERROR(summarize_part(external_nodes));
    SUBSPACE_RETURN_IF_ERROR(record_.directory.empty() ? skip_check() : check_run(access));
    return make_report(plan_.scenario, plan_.seed, shared_, result_);
  }

 private:
  Status synchronize_clocks(std::string_view stage) {
    SUBSPACE_ASSIGN_OR_RETURN(clock_, parts_->synchronize_clocks(stage));
    record_.clock = clock_;
    if (options_.part) {
      record_.clock.uncertainty +=
          (plan_.scenario.duration_s * 1s + kMaxUnmeasuredTime) / kMaxClockDriftDivisor;
    }
    return absl::OkStatus();
  }

  Status summarize_part(const std::vector<MonitoredProcess>& nodes) {
    SUBSPACE_ASSIGN_OR_RETURN(const Duration drift, parts_->measure_drift());
    utsname system{};
    ::uname(&system);
    PartSummary& part = result_.parts.emplace_back(PartSummary{
        .number = plan_.part.number,
        .part_count = plan_.part.count,
        .host = system.nodename,
        .player_count = result_.player_count,
        .start_time_ns =
            (shared_.get_control().start_time.load() + clock_.offset).time_since_epoch() / 1ns,
        .clock_uncertainty_ms = 1e3 * (clock_.uncertainty / kSecond),
        .clock_drift_ms = 1e3 * (drift / kSecond)});
    std::ranges::transform(nodes, std::back_inserter(part.nodes), &MonitoredProcess::node);
    return absl::OkStatus();
  }

  // The parts that record wait for all others to reach both stages.
  Status skip_check() const {
    SUBSPACE_RETURN_IF_ERROR(parts_->announce_stage("stopped"));
    return parts_->announce_stage("read");
  }

  Status check_run(ClusterAccess access) {
    if (!options_.read_back_addresses.empty()) access.addresses = options_.read_back_addresses;
    const fs::path directory = record_.directory;
    SUBSPACE_RETURN_IF_ERROR(parts_->wait_for_all("stopped"));
    fmt::print("Reading everything back\n");
    lend_bot_cpus(true);
    SUBSPACE_RETURN_IF_ERROR(
        run_interruptibly(std::bind_front(read_back_universe, record_, access, [parts = *parts_] {
          return parts.wait_for_all("read");
        })));
    cluster_.reset();
    end_stage("read_back");
    result_.is_sample_check = plan_.part.count > 1;
    const checker::CheckOptions check_options{
        .is_record_complete = options_.addresses.empty() && !options_.is_aged,
        .has_unrecorded_players = result_.is_sample_check,
        .scanned_player_ids = list_touring_players(plan_)};
    fmt::print("Checking the record, {} MiB\n", measure_disk_bytes(directory) >> 20);
    SUBSPACE_ASSIGN_OR_RETURN(
        result_.check, run_interruptibly(std::bind_front(
                           check_recording, std::vector{directory.string()}, check_options)));
    end_stage("check");
    fmt::print("Checked it in {:.1f} s\n", result_.stage_durations_s.back().second);
    return absl::OkStatus();
  }

  // After an interrupt `function` keeps running on its thread, so it must own all that it uses.
  template <typename Function>
  std::invoke_result_t<Function> run_interruptibly(Function function) {
    std::packaged_task<std::invoke_result_t<Function>()> task(std::move(function));
    auto result = task.get_future();
    std::jthread thread(std::move(task));
    while (result.wait_for(100ms) != std::future_status::ready) {
      if (!is_interrupted_) continue;
      thread.detach();
      return absl::CancelledError("interrupted");
    }
    return result.get();
  }

  StatusOr<ClusterAccess> open_cluster() {
    if (!options_.addresses.empty()) return ClusterAccess::read_from_options(options_);
    fmt::print("Starting {} nodes{} in {}\n", plan_.scenario.node_count,
               describe_cpus(options_.server_cpus), options_.data_directory);
    SUBSPACE_ASSIGN_OR_RETURN(
        cluster_, ManagedCluster::start_cluster(plan_.scenario, options_, options_.data_directory));
    const AdminClient admin = cluster_->get_nodes().get_directory().make_admin_client(NodeId(1));
    fmt::print("Dashboard: {}/#token={}\n", admin.url, admin.token);
    ClusterAccess access = cluster_->get_access();
    access.verifies_loopback = options_.verifies_tls;
    return access;
  }

  // The import and the read-back are not measured, so background threads may use the bots' CPUs
  // then.
  void lend_bot_cpus(bool is_lent) {
    if (cluster_) cluster_->lend_cpus(options_.bot_cpus, is_lent);
  }

  // Reports the time since the previous stage ended.
  void end_stage(std::string name) {
    const MonotonicTime now = get_time();
    result_.stage_durations_s.emplace_back(std::move(name),
                                           (now - std::exchange(stage_start_time_, now)) / kSecond);
  }

  StatusOr<ImportedIds> populate_cluster(const ClusterAccess& access) {
    const MonotonicTime start_time = get_time();
    const size_t part_count =
        plan_.part.is_observer()
            ? 0
            : std::clamp<size_t>(plan_.server_cpu_count / plan_.part.count / kServerCpusPerImporter,
                                 2, kMaxImporterCount);
    const auto create_part = [&](size_t index, BlockingClient& client) {
      return create_accounts(plan_, {index, part_count}, client);
    };
    SUBSPACE_RETURN_IF_ERROR(run_operators(access, "accounts", part_count, create_part));
    SUBSPACE_RETURN_IF_ERROR(parts_->wait_for_all("accounts"));
    const VesselImport vessel_import(plan_);
    const auto import_part = [&](size_t index, BlockingClient& client) {
      return vessel_import.import_part({index, part_count}, client);
    };
    SUBSPACE_RETURN_IF_ERROR(run_operators(access, "population", part_count, import_part));
    ImportedIds ids = vessel_import.get_ids();
    SUBSPACE_RETURN_IF_ERROR(parts_->share_stations(plan_, ids.stations));
    if (plan_.scenario.has_fault(FaultKind::kLoseQuorum)) {
      SUBSPACE_ASSIGN_OR_RETURN(const auto is_stopped,
                                cluster_->make_cell_filter(ids.stations.back()));
      move_bots_to_outage_cohorts(ids, is_stopped, plan_);
    }
    result_.vessel_count = ids.total_count;
    result_.population_s = (get_time() - start_time) / kSecond;
    fmt::print("Created the accounts and {} vessels in {:.1f} s\n", result_.vessel_count,
               result_.population_s);
    return ids;
  }

  // Runs `task` in `process_count` processes, each with a recorded operator client of its own.
  Status run_operators(const ClusterAccess& access, std::string_view record_name,
                       size_t process_count,
                       const std::function<Status(size_t, BlockingClient&)>& task) {
    const auto run_operator = [&](size_t index) -> Status {
      SUBSPACE_ASSIGN_OR_RETURN(Recording recording,
                                Recording::open(record_, fmt::format("{}{}", record_name, index)));
      SUBSPACE_ASSIGN_OR_RETURN(ClientRuntime runtime, access.make_runtime());
      SUBSPACE_ASSIGN_OR_RETURN(ClientOptions options, access.make_operator_options());
      options.observer = recording.add_observer();
      BlockingClient client(std::move(runtime), std::move(options));
      SUBSPACE_RETURN_IF_ERROR(task(index, client));
      client.get_client().close();
      return recording.flush();
    };
    Status status = workers_.start_workers(process_count, options_.bot_cpus, run_operator);
    while (status.ok() && !workers_.get_pids().empty()) {
      status = wait_until(get_time() + 20ms);
      if (cluster_) SUBSPACE_RETURN_IF_ERROR(cluster_->check_processes());
    }
    return status;
  }

  Status wait_for_ramp() {
    const uint64_t ramp_count = std::ranges::count_if(plan_.bots, [this](const BotPlan& bot) {
      return plan_.is_local_bot(bot) && !plan_.scenario.cohorts[bot.cohort_index].login_at_s;
    });
    printed_sample_ = sampler_->take_sample();
    for (Sample sample = printed_sample_, last_increase = sample;
         sample.started_count < ramp_count;) {
      const uint64_t increase = sample.started_count - last_increase.started_count;
      if (increase * kMaxRemainingRampPeriods >= ramp_count - last_increase.started_count)
        last_increase = sample;
      if (sample.time - last_increase.time >= kRampStallTimeout) {
        return absl::UnavailableError(
            fmt::format("the logins have stalled: {} of {} bots have logged in, {} of them in the "
                        "last {} s",
                        sample.started_count, ramp_count, increase, kRampStallTimeout / 1s));
      }
      SUBSPACE_ASSIGN_OR_RETURN(sample, take_sample_at(get_time() + 250ms, "login"));
      if (cluster_) SUBSPACE_RETURN_IF_ERROR(cluster_->check_processes());
    }
    return absl::OkStatus();
  }

  // All parts reach the same result, also if one of them is too late for --start-at.
  StatusOr<MonotonicTime> choose_start_time() const {
    const Duration now = get_time().time_since_epoch() + clock_.offset;
    const Duration ready_time =
        now + to_duration(plan_.scenario.warmup_s) + (options_.part ? kPartStartDelay : 0s);
    const Duration proposed_time = options_.start_unix_time_s
                                       ? now + to_duration(*options_.start_unix_time_s) -
                                             std::chrono::system_clock::now().time_since_epoch()
                                       : ready_time;
    SUBSPACE_ASSIGN_OR_RETURN(
        const auto times,
        parts_->exchange_values("start", {ready_time / 1ns, proposed_time / 1ns}));
    const auto find_latest = [&](size_t index) {
      return Duration(
          std::ranges::max(times, {}, [=](const auto& part) { return part.at(index); })[index]);
    };
    if (find_latest(0) <= find_latest(1)) return MonotonicTime(find_latest(1) - clock_.offset);
    return absl::DeadlineExceededError(
        fmt::format("the ramp and the warm-up end {:.1f} s after --start-at",
                    (find_latest(0) - find_latest(1)) / kSecond));
  }

  // Without a FaultInjector, all faults are somebody else's work.
  void start_external_faults(uint32_t second) {
    for (const Fault& fault : plan_.scenario.faults) {
      if (fault.at_s != second) continue;
      result_.faults.push_back({.started_at_s = static_cast<double>(second)});
      shared_.get_control().start_fault(fault,
                                        shared_.get_control().start_time.load() + second * 1s);
    }
  }

  Status measure_scenario(const ImportedIds& ids) {
    SUBSPACE_ASSIGN_OR_RETURN(const MonotonicTime start_time, choose_start_time());
    shared_.get_control().start_time = start_time;
    if (options_.part) {
      const Duration unix_time =
          std::chrono::system_clock::now().time_since_epoch() + (start_time - get_time());
      fmt::print("The measurement starts at Unix time {:.3f}\n", unix_time / kSecond);
    }
    std::optional<FaultInjector> injector;
    if (cluster_)
      injector.emplace(plan_, ids.stations[plan_.get_hot_site_index()], *cluster_, shared_);
    for (uint32_t second = 0; second <= plan_.scenario.duration_s; ++second) {
      SUBSPACE_ASSIGN_OR_RETURN(
          result_.samples.emplace_back(),
          take_sample_at(start_time + second * 1s, fmt::format("{} s", second)));
      if (second > 0) {
        const std::string line =
            format_late_waits(result_.samples[second - 1], result_.samples[second]);
        if (!line.empty()) fmt::print("{:>4} s: {}\n", second, line);
      }
      if (!cluster_) start_external_faults(second);
      const bool is_bound =
          second == plan_.scenario.duration_s ||
          std::ranges::count(shared_.get_segments(), second, &Segment::start_s) > 0;
      // A link that closes counts until its last sample.
      if (is_bound || second % kPeerTrafficIntervalS == 0)
        SUBSPACE_RETURN_IF_ERROR(sampler_->sample_peer_traffic(result_.samples.back()));
      if (is_bound) continue;
      // The report reads them only at the bounds of segments, and they are most of a sample's size.
      result_.samples.back().server.threads.clear();
      result_.samples.back().bots.threads.clear();
    }
    end_stage("measurement");
    while (!workers_.get_pids().empty()) SUBSPACE_RETURN_IF_ERROR(wait_until(get_time() + 100ms));
    if (!cluster_) return absl::OkStatus();
    SUBSPACE_ASSIGN_OR_RETURN(result_.faults, injector->finish_schedule());
    SUBSPACE_RETURN_IF_ERROR(cluster_->check_processes());
    return cluster_->get_nodes().wait_until_ready();
  }

  StatusOr<Sample> take_sample_at(MonotonicTime time, std::string_view label) {
    while (get_time() + kThreadPollInterval < time) {
      std::this_thread::sleep_for(kThreadPollInterval);
      sampler_->poll_thread_states();
    }
    SUBSPACE_RETURN_IF_ERROR(wait_until(time));
    const Sample sample = sampler_->take_sample();
    if (time >= next_progress_time_) {
      fmt::print("{:>6}: {}\n", label, format_progress(printed_sample_, sample));
      printed_sample_ = sample;
      next_progress_time_ = time + kProgressInterval;
    }
    return sample;
  }

  Status wait_until(MonotonicTime time) {
    std::this_thread::sleep_until(time);
    return is_interrupted_ ? absl::CancelledError("interrupted") : workers_.reap_workers();
  }

  const RunOptions& options_;
  Plan& plan_;
  const std::atomic<bool>& is_interrupted_;
  SharedState shared_;
  RecordOptions record_;
  std::unique_ptr<ManagedCluster> cluster_;
  std::unique_ptr<PartGroup> parts_;
  PartClock clock_;
  WorkerPool workers_;
  std::optional<Sampler> sampler_;
  Sample printed_sample_;
  MonotonicTime next_progress_time_;
  MonotonicTime stage_start_time_ = get_time();
  RunResult result_;
};

}  // namespace

Status run_benchmark(RunOptions options, const std::atomic<bool>& is_interrupted) {
  SUBSPACE_ASSIGN_OR_RETURN(Plan plan, load_plan(options));
  if (options.is_dry_run) {
    fmt::print("{}", format_plan(plan));
    return absl::OkStatus();
  }
  add_outage_cohorts(plan);
  // Writeback of a recent build would delay the log syncs of nodes that are meant to run alone.
  if (!options.server_cpus.empty()) ::sync();
  SUBSPACE_RETURN_IF_ERROR(
      complete_cpu_layout(MachineLimits::read_current(), plan.count_local_bots(), options));
  // A bad path must not cost a whole run.
  if (!options.report_file.empty() && !std::ofstream(options.report_file))
    return make_file_error("write", options.report_file, errno);

  SUBSPACE_ASSIGN_OR_RETURN(const std::string temporary_directory, create_temporary_directory());
  const absl::Cleanup directory_removal = [&] {
    std::error_code ignored_error;
    fs::remove_all(temporary_directory, ignored_error);
  };
  SUBSPACE_RETURN_IF_ERROR(prepare_directories(temporary_directory, options));
  return publish_report(Coordinator(options, plan, is_interrupted).run_scenario(),
                        options.report_file);
}

}  // namespace subspace::bench
