#include "server/node_process.h"

#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <csignal>

#include <absl/cleanup/cleanup.h>

#include "admin/admin_routes.h"
#include "net/datagram_network.h"
#include "net/descriptor_limit.h"
#include "net/epoll_loop.h"
#include "net/thread_pool.h"
#include "net/thread_scheduling.h"
#include "net/websocket/websocket_network.h"
#include "node/loop_layout.h"
#include "object_store/s3_client.h"
#include "server/allocator.h"
#include "server/credentials.h"
#include "server/data_directory.h"
#include "server/exit_timer.h"
#include "server/host_metrics.h"
#include "server/key_set_fetcher.h"
#include "server/listen_addresses.h"
#include "server/load_monitor.h"
#include "server/loop_threads.h"
#include "storage/posix_file_system.h"

namespace subspace {
namespace {

// For the store's files, peer links and HTTP connections.
constexpr size_t kReservedDescriptors = 3584;
// Some libraries abort if they get no descriptor while the process starts.
constexpr size_t kMinDescriptorLimit = 64;
// Together with one purge interval, these stay below the day in which redacted text must be gone.
constexpr Duration kDamagedFileRetention = 12h;
constexpr Duration kDamagedFileCheckInterval = 1min;
// A thread preempts those of the later lines. A relay shares the CPUs of the gateway loops.
constexpr Duration kLogTimeSlice = 100us;
constexpr Duration kRelayTimeSlice = 200us;
constexpr Duration kLoopTimeSlice = 400us;
constexpr Duration kBackgroundTimeSlice = 500us;
constexpr Duration kStartupCheckInterval = 250ms;
// Indexes are still being built for a few seconds after a node has become ready.
constexpr int kReadyChecksAfterStartup = 20;
// In a running cluster, a node finds a leader by this check, and gets few players at first.
constexpr int kChecksUntilAttached = 4;
constexpr uint64_t kMaxStartupPlayerCount = 100;

int choose_loop_cpu(const NodeConfig& config, std::span<const int> cpus, size_t loop_index = 0) {
  return cpus[(config.loop_cpu_index + loop_index) % cpus.size()];
}

// A node with loop_cpu_index shares its CPUs with others. It still gets one scene loop, because
// landings would otherwise delay its commits.
LoopLayout get_loop_layout(const NodeConfig& config, size_t cpu_count) {
  LoopLayout layout = choose_loop_layout(apply_cpu_quota(cpu_count), config.is_gateway_only);
  if (config.loop_cpu_index >= 0) layout = {std::min<size_t>(layout.scene_loop_count, 1), 0};
  if (config.scene_loop_count >= 0 && !config.is_gateway_only)
    layout.scene_loop_count = config.scene_loop_count;
  if (config.gateway_loop_count >= 0) layout.gateway_loop_count = config.gateway_loop_count;
  return layout;
}

// Returns the CPUs that the process may use.
StatusOr<std::vector<int>> configure_process(const NodeConfig& config) {
  set_log_level(config.log_level);
  std::signal(SIGPIPE, SIG_IGN);
  ::umask(S_IRWXG | S_IRWXO);

  if (const uint64_t limit = raise_descriptor_limit(); limit < kMinDescriptorLimit) {
    return absl::FailedPreconditionError(fmt::format(
        "the descriptor limit {} is below the minimum of {}; client.max_connections {} needs {}",
        limit, kMinDescriptorLimit, config.node.gateway.max_connections,
        config.node.gateway.max_connections + kReservedDescriptors));
  }

  set_thread_time_slice(kBackgroundTimeSlice);
  if (!config.cpus.empty()) SUBSPACE_RETURN_IF_ERROR(set_thread_affinity(config.cpus));
  std::vector<int> cpus = get_thread_affinity();
  const LoopLayout layout = get_loop_layout(config, cpus.size());
  // Until the node has started, all its threads share the loop's CPU. Loading replicas would
  // otherwise take half of the CPU of some other node's loop.
  if (config.loop_cpu_index >= 0 && layout == LoopLayout()) {
    SUBSPACE_RETURN_IF_ERROR(set_thread_affinity(std::array{choose_loop_cpu(config, cpus)}));
  }
  return cpus;
}

void check_descriptor_limit(const NodeConfig& config, const LoopLayout& layout) {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  const size_t gateway_loop_count = std::max<size_t>(layout.gateway_loop_count, 1);
  if (limit.rlim_cur <
      config.node.gateway.max_connections * gateway_loop_count + kReservedDescriptors) {
    log_warning(
        "the descriptor limit {} is too low for client.max_connections {} on each of {} loops",
        limit.rlim_cur, config.node.gateway.max_connections, gateway_loop_count);
  }
}

class NodeProcess final : private DescriptorHandler {
 public:
  NodeProcess(NodeConfigSource source, NodeConfig config, std::vector<int> cpus)
      : source_(std::move(source)), config_(std::move(config)), cpus_(std::move(cpus)) {
    config_.node.mesh.boot_id = loop_.generate_random() | 1;
    loop_.handle_signal(SIGHUP, [this] { reload_config().IgnoreError(); });
    loop_.handle_signal(SIGINT, [this] { start_shutdown(); });
    loop_.handle_signal(SIGTERM, [this] { start_shutdown(); });
  }

  void watch_stdin() { loop_.watch_descriptor(STDIN_FILENO, EPOLLIN, *this); }

  Status run() {
    SUBSPACE_RETURN_IF_ERROR(start_exit_timer_on_signal());
    SUBSPACE_RETURN_IF_ERROR(credentials_.load_files(config_));
    if (config_.node.mesh.local_node == NodeId()) {
      config_.node.mesh.local_node = make_ephemeral_node_id(loop_.generate_random());
      SUBSPACE_ASSIGN_OR_RETURN(directory_lock_, prepare_ephemeral_directory(config_));
    }
    SUBSPACE_RETURN_IF_ERROR(add_damage_remedies(config_, open_node()));
    if (const auto& keys = credentials_.tokens.provider_keys)
      key_fetcher_.emplace(loop_, config_, *keys);
    SUBSPACE_RETURN_IF_ERROR(listen_for_clients());
    SUBSPACE_RETURN_IF_ERROR(start_admin_server());
    damaged_file_timer_.start_periodic(kDamagedFileCheckInterval);
    log_info("node {}: clients on {}, peers on {}, HTTP API on {}", config_.node.mesh.local_node,
             config_.client.listen_address, config_.peer.listen_address,
             config_.admin.listen_address);
    if (is_ephemeral(config_.node.mesh.local_node)) {
      log_info("joining as an ephemeral gateway, once a node of peer.seeds is in a cluster");
    } else if (node_->find_topology() == nullptr) {
      log_info("waiting for `subspace cluster init`, `subspace cluster add` or a peer");
    }
    SUBSPACE_RETURN_IF_ERROR(schedule_threads());
    loop_.run();
    if (!is_shutting_down_) start_exit_timer();
    loop_threads_.stop_threads();
    return exit_status_;
  }

 private:
  // Runs once all other threads exist, because a new thread inherits the loop's settings.
  Status schedule_threads() {
    loop_.run_in_background(
        BackgroundQueue::kLog, [] { set_thread_time_slice(kLogTimeSlice); }, nullptr);
    const bool is_pinned = config_.loop_cpu_index >= 0;
    const bool is_relay = config_.is_gateway_only && layout_.gateway_loop_count > 0;
    if (is_pinned && !is_relay)
      SUBSPACE_RETURN_IF_ERROR(loop_.pin_to_cpu(choose_loop_cpu(config_, cpus_)));
    if (is_pinned && layout_ == LoopLayout()) startup_timer_.start_periodic(kStartupCheckInterval);
    set_thread_time_slice(kLoopTimeSlice);
    // Without a stated count, the next CPU may belong to another node's loop.
    const size_t unpinned_count = config_.scene_loop_count < 0 ? layout_.scene_loop_count : 0;
    loop_threads_.start_threads([&](size_t index) {
      if (!is_pinned || index < unpinned_count) return cpus_;
      return std::vector{choose_loop_cpu(config_, cpus_, index - unpinned_count + !is_relay)};
    });
    if (is_relay) set_thread_time_slice(kRelayTimeSlice);
    log_info("{} scene loops and {} gateway loops beside the main loop", layout_.scene_loop_count,
             layout_.gateway_loop_count);
    return absl::OkStatus();
  }

  void release_threads_after_startup() {
    ++startup_check_count_;
    if (node_->check_readiness().ok()) ++ready_check_count_;
    if (ready_check_count_ < kReadyChecksAfterStartup && !is_cluster_starting()) return;
    startup_timer_.stop();
    set_affinity_of_other_threads(cpus_);
  }

  // Then no other node needs protection, and players are waiting for this one.
  bool is_cluster_starting() const {
    const GatewayServices* services = node_->find_gateway_services();
    if (services != nullptr) {
      if (node_->get_gateways().count_players() > kMaxStartupPlayerCount) return true;
      for (uint32_t index = 0; index < node_->find_topology()->settings().shard_count(); ++index) {
        if (services->shards.is_attached(ShardId(index))) return false;
      }
    }
    return startup_check_count_ >= kChecksUntilAttached;
  }

  Status open_node() {
    SUBSPACE_ASSIGN_OR_RETURN(files_, open_posix_file_system(config_.data_directory));
    SUBSPACE_ASSIGN_OR_RETURN(store_, open_node_store(config_, *files_));

    peer_network_ = make_tcp_network(loop_, {.tls = credentials_.peer_tls});
    NodeDependencies dependencies{loop_, *peer_network_, *files_, *store_, credentials_.tokens};
    const auto scene_loops = loop_threads_.add_loops("scene", layout_.scene_loop_count);
    const auto gateway_loops = loop_threads_.add_loops("gateway", layout_.gateway_loop_count);
    dependencies.scene_loops.assign(scene_loops.begin(), scene_loops.end());
    dependencies.gateway_loops.assign(gateway_loops.begin(), gateway_loops.end());
    if (!gateway_loops.empty()) client_loops_ = gateway_loops;
    for (size_t index = 0; index < client_loops_.size(); ++index)
      monitor_load(*client_loops_[index], index);
    for (EpollLoop* loop : scene_loops) monitor_load(*loop, std::nullopt);
    monitor_load(loop_, std::nullopt);
    if (config_.object_store) {
      dependencies.object_store = &object_store_.emplace(loop_, credentials_.object_store);
    }
    dependencies.get_pressure = [this](const EventLoop& loop) {
      return loads_.at(&loop).get_pressure();
    };
    dependencies.get_finished_job_count = [this](BackgroundQueue queue) {
      return loop_.get_finished_job_count(queue);
    };
    dependencies.generate_cpu_load = std::bind_front(&NodeProcess::generate_cpu_load, this);
    dependencies.get_real_time = [] {
      return std::chrono::floor<Milliseconds>(std::chrono::system_clock::now().time_since_epoch());
    };
    dependencies.on_fatal_error = [this](const Status& error) {
      exit_status_.Update(error);
      loop_.stop();
    };
    SUBSPACE_ASSIGN_OR_RETURN(node_, Node::open(std::move(dependencies), config_.node));
    // A member with an empty disk learns its record from a peer.
    node_->get_context().topologies.add_listener([this](const internal::Topology& topology) {
      const Status status = check_fixed_keys(config_, topology);
      if (!status.ok()) node_->get_context().on_fatal_error(status);
    });
    return absl::OkStatus();
  }

  void generate_cpu_load(Duration duration) {
    if (load_thread_count_ == 0) return;
    if (!load_threads_) load_threads_.emplace("load-test", load_thread_count_);
    for (size_t index = 0; index < load_thread_count_; ++index) {
      load_threads_->submit([cpus = cpus_, end_time = loop_.get_time() + duration] {
        // The main loop may be pinned, and its threads inherit that.
        set_thread_affinity(cpus).IgnoreError();
        spin_at_idle_priority(end_time);
      });
    }
  }

  // Does nothing if the loop has a monitor.
  void monitor_load(EventLoop& loop, std::optional<size_t> gateway_index) {
    loads_.try_emplace(&loop, loop, config_.overload_utilization, [this, &loop, gateway_index] {
      const GatewayServices* services =
          gateway_index ? node_->get_gateways().find_services(*gateway_index) : nullptr;
      return LoadTotals{loop.get_busy_time(), services != nullptr
                                                  ? services->gateway.get_statistics().update_ack
                                                  : WaitHistogram()};
    });
  }

  void check_damaged_files() {
    expire_damaged_files(*node_, config_.data_directory,
                         std::chrono::system_clock::now() - kDamagedFileRetention);
  }

  Status listen_for_clients() {
    const TcpOptions options{
        .tls = credentials_.client_tls,
        .max_receive_bytes = kLongFrameBytes,
        .address_policy = std::make_shared<ClientAddressPolicy>(config_.client_addresses)};
    SUBSPACE_RETURN_IF_ERROR(node_->listen_for_clients(
        *make_datagram_network(client_loops_, options, config_.offers_datagrams),
        config_.client.listen_address));
    if (config_.websocket_address.empty()) return absl::OkStatus();
    return node_->listen_for_clients(*make_websocket_network(client_loops_, options),
                                     config_.websocket_address);
  }

  internal::NodeRecord make_record() const {
    internal::NodeRecord record;
    record.set_id(config_.node.mesh.local_node.value);
    record.set_machine(config_.node.machine);
    record.set_peer_address(config_.peer.advertised_address);
    record.set_client_address(config_.client.advertised_address);
    record.set_admin_url(config_.node.admin_url);
    record.set_is_gateway_only(config_.is_gateway_only);
    record.set_founding_boot_id(config_.node.mesh.boot_id);
    return record;
  }

  Status start_admin_server() {
    admin_context_.emplace(*node_, make_record());
    admin_context_->reload_config = [this] { return reload_config(); };
    admin_context_->add_host_metrics = [this](MetricSet& metrics) {
      add_host_metrics(config_, credentials_, metrics);
    };
    add_admin_routes(routes_, *admin_context_);
    const auto post_to_loop = [this](HttpRequest request, HttpResponder respond) {
      loop_.submit([this, request = std::move(request), respond]() mutable {
        routes_.handle_request(std::move(request), std::move(respond));
      });
    };
    SUBSPACE_ASSIGN_OR_RETURN(
        admin_server_,
        HttpServer::start(config_.admin.listen_address, credentials_.admin_tls, post_to_loop));
    return absl::OkStatus();
  }

  Status reload_config() {
    const StatusOr<NodeConfig> config = load_node_config(source_);
    const Status status = config.ok() ? credentials_.load_files(*config) : config.status();
    if (!status.ok()) {
      log_error("the reload changed nothing: {}", std::string(status.message()));
      return status;
    }
    node_->get_gateways().publish_tokens();
    node_->set_join_policy(config->node.join_policy);
    set_log_level(config->log_level);
    log_info("reloaded log_level, the certificates and {} token keys; other keys need a restart",
             credentials_.tokens.keys.size());
    return absl::OkStatus();
  }

  void start_shutdown() {
    if (std::exchange(is_shutting_down_, true)) return;
    start_exit_timer();
    log_info("shutting down");
    shutdown_timer_.start(kShutdownTimeout);
    node_->prepare_shutdown([this] { loop_.stop(); });
  }

  void on_ready(uint32_t /*events*/) override {
    char buffer[256];
    if (::read(STDIN_FILENO, buffer, sizeof(buffer)) <= 0) loop_.stop();
  }

  const NodeConfigSource source_;
  NodeConfig config_;
  const std::vector<int> cpus_;
  const LoopLayout layout_ = get_loop_layout(config_, cpus_.size());
  const size_t load_thread_count_ = apply_cpu_quota(cpus_.size()) / 2;
  int startup_check_count_ = 0;
  int ready_check_count_ = 0;
  bool is_shutting_down_ = false;
  Status exit_status_;
  Credentials credentials_;
  UniqueDescriptor directory_lock_;
  // The loop's destructor finishes background work, which uses these two.
  std::unique_ptr<FileSystem> files_;
  std::unique_ptr<KeyValueStore> store_;
  // The second query worker lets short reads pass a bulk read.
  EpollLoop loop_{std::max<size_t>(2, cpus_.size() / 2)};
  LoopThreads loop_threads_{loop_};
  NetworkLoops client_loops_{loop_};
  std::map<const EventLoop*, LoadMonitor> loads_;
  Timer shutdown_timer_{loop_, [this] { loop_.stop(); }};
  Timer startup_timer_{loop_, [this] { release_threads_after_startup(); }};
  Timer damaged_file_timer_{loop_, [this] { check_damaged_files(); }};
  std::optional<ThreadPool> load_threads_;
  std::unique_ptr<Network> peer_network_;
  std::optional<S3Client> object_store_;
  std::optional<KeySetFetcher> key_fetcher_;
  std::unique_ptr<Node> node_;
  std::optional<AdminContext> admin_context_;
  RouteTable routes_{credentials_.tokens};
  std::unique_ptr<HttpServer> admin_server_;
};

}  // namespace

Status run_node_process(const NodeConfigSource& source, bool exits_on_stdin_close) {
  struct stat input{};
  if (exits_on_stdin_close && (::fstat(STDIN_FILENO, &input) != 0 || !S_ISFIFO(input.st_mode))) {
    return absl::InvalidArgumentError("--exit-on-stdin-close requires a pipe as standard input");
  }
  SUBSPACE_ASSIGN_OR_RETURN(NodeConfig config, load_node_config(source));
  SUBSPACE_ASSIGN_OR_RETURN(std::vector<int> cpus, configure_process(config));
  SUBSPACE_RETURN_IF_ERROR(configure_allocator());
  start_log_writer(config.log_level, config.log_format);
  const absl::Cleanup flush_log = flush_log_writer;
  check_descriptor_limit(config, get_loop_layout(config, cpus.size()));
  replace_loopback_names(config);
  NodeProcess process(source, std::move(config), std::move(cpus));
  if (exits_on_stdin_close) process.watch_stdin();
  return process.run();
}

}  // namespace subspace
