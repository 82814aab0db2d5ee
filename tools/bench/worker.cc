#include "bench/worker.h"

#include <pthread.h>

#include <deque>
#include <thread>

#include "bench/bot.h"
#include "bench/recording.h"
#include "bench/worker_assignment.h"
#include "net/datagram_network.h"

namespace subspace::bench {
namespace {

constexpr uint64_t kFirstLinkStream = uint64_t{9} << 32;
constexpr Duration kStartPollInterval = 10ms;
// Waking a worker for each frame would cost both it and the sending node more than the frame
// itself. The waits that the bots measure include this delay.
constexpr Duration kMinIterationInterval = 500us;
// About a millisecond of a crowd's frames. They arrive in bursts, which would otherwise delay the
// scheduled sends and the shared UDP sockets of all the worker's other bots.
constexpr int kMaxEventsPerIteration = 32;
// A longer backlog is handled at once, so that it shows in the lag of the scheduled sends.
constexpr Duration kMaxSlicedBacklog = 50ms;
constexpr Duration kViewSampleInterval = 1s;
constexpr Duration kDrainTimeout = 10s;

// One pair of addresses has only about 28,000 ports, so each worker uses its own source address.
std::string select_source_host(const ClusterAccess& access, size_t worker_index) {
  return access.has_only_loopback_bots()
             ? fmt::format("127.1.{}.{}", worker_index / 250, worker_index % 250 + 1)
             : "";
}

class Worker {
 public:
  Worker(const WorkerInput& input, size_t index)
      : input_(input),
        index_(index),
        decoding_(/*computes_digests=*/!input.record.directory.empty()),
        environment_{loop_,
                     input.plan,
                     input.ids,
                     input.access,
                     input.shared,
                     decoding_,
                     ZipfDistribution(input.plan.get_hot_site_index(),
                                      input.plan.scenario.universe.station_zipf_exponent)} {
    environment_.clock_offset = input.record.clock.offset;
    for (size_t cohort_index = 0; cohort_index < input.plan.scenario.cohorts.size();
         ++cohort_index) {
      meters_.emplace_back(input.shared, index, cohort_index,
                           input.plan.scenario.cohorts[cohort_index].is_measured);
      environment_.impairments.push_back(
          {loop_, input.plan.scenario.cohorts[cohort_index].link, input.shared.get_node_links(),
           Random(input.plan.seed + cohort_index, kFirstLinkStream + index)});
    }
  }

  Status run_bots() {
    SUBSPACE_ASSIGN_OR_RETURN(recording_,
                              Recording::open(input_.record, fmt::format("worker{}", index_)));
    SUBSPACE_RETURN_IF_ERROR(create_bots());
    pthread_setname_np(pthread_self(), "bots");
    const RunControl& control = input_.shared.get_control();
    while (control.start_time.load() == kNever) run_until(loop_.get_time() + kStartPollInterval);

    const MonotonicTime start_time = control.start_time;
    for (Bot& bot : bots_) bot.schedule_scenario(start_time);
    run_until(start_time);
    const std::vector<Segment>& segments = input_.shared.get_segments();
    for (size_t segment_index = 0; segment_index < segments.size(); ++segment_index) {
      for (Meter& meter : meters_) meter.select_segment(segment_index);
      run_until(start_time + segments[segment_index].end_s * 1s);
    }
    stop_bots();
    return recording_.flush();
  }

 private:
  Status create_bots() {
    SUBSPACE_ASSIGN_OR_RETURN(auto tls, input_.access.make_bot_tls_context());
    const TcpOptions options{.tls = std::move(tls),
                             .source_host = select_source_host(input_.access, index_),
                             .connections_per_udp_socket = input_.bots_per_udp_socket};
    datagram_network_ = make_datagram_network(loop_, options);
    tcp_network_ = make_tcp_network(loop_, options);
    for (const BotPlan* bot :
         list_worker_bots(input_.plan, index_, input_.shared.get_worker_count())) {
      bots_.emplace_back(environment_, *bot, meters_[bot->cohort_index],
                         bot->uses_datagrams ? *datagram_network_ : *tcp_network_,
                         recording_.add_observer(&decoding_.digests));
    }
    const MonotonicTime ramp_start_time = loop_.get_time();
    for (Bot& bot : bots_) bot.schedule_ramp_login(ramp_start_time);
    return absl::OkStatus();
  }

  // Samples bots one at a time, evenly spread, so that sampling delays no bot.
  void run_until(MonotonicTime deadline) {
    for (MonotonicTime now = loop_.get_time(); now < deadline; now = loop_.get_time()) {
      for (; next_sample_time_ <= now && !environment_.is_stopping;
           next_sample_time_ += kViewSampleInterval / std::ssize(bots_)) {
        bots_[(sample_count_ + 2) % bots_.size()].prefetch_samples(0);
        bots_[(sample_count_ + 1) % bots_.size()].prefetch_samples(1);
        bots_[sample_count_++ % bots_.size()].take_samples(now);
      }
      for (Meter& meter : meters_) meter.set_time(now);
      const bool is_sliced = now < backlog_start_time_ + kMaxSlicedBacklog;
      if (loop_.run_once(0s, is_sliced ? kMaxEventsPerIteration : INT_MAX)) continue;
      std::this_thread::sleep_until(now + kMinIterationInterval);
      backlog_start_time_ = loop_.get_time();
    }
  }

  void stop_bots() {
    environment_.is_stopping = true;
    const MonotonicTime end_time = loop_.get_time();
    const auto is_waiting = [end_time](const Bot& bot) { return bot.is_waiting(end_time); };
    do {
      // The first wait also lets the last writes of other workers reach these bots.
      run_until(loop_.get_time() + 500ms);
    } while (loop_.get_time() < end_time + kDrainTimeout && std::ranges::any_of(bots_, is_waiting));
    for (Bot& bot : bots_) bot.finish_run(end_time);
  }

  const WorkerInput& input_;
  size_t index_;
  DecodingWorkspace decoding_;
  EpollLoop loop_;
  std::unique_ptr<Network> datagram_network_;
  std::unique_ptr<Network> tcp_network_;
  Recording recording_;
  BotEnvironment environment_;
  std::vector<Meter> meters_;
  std::deque<Bot> bots_;
  MonotonicTime next_sample_time_ = loop_.get_time();
  MonotonicTime backlog_start_time_;
  size_t sample_count_ = 0;
};

}  // namespace

Status run_worker(const WorkerInput& input, size_t worker_index) {
  return Worker(input, worker_index).run_bots();
}

}  // namespace subspace::bench
