#include "net/framed_network.h"

#include <sys/epoll.h>
#include <sys/resource.h>

#include "common/hash_map.h"
#include "common/log.h"
#include "common/task_scope.h"
#include "net/proxy_header_reader.h"

namespace subspace {
namespace {

constexpr int kAcceptBatchSize = 32;
// Further connections wait in the kernel's backlog.
constexpr size_t kMaxPendingHandshakes = 8192;
constexpr Duration kAcceptRetryDelay = 50ms;
constexpr Duration kRefusalLogInterval = 10s;
// For the store's 2,048 files, the log, outgoing connections and the HTTP API.
constexpr rlim_t kReservedDescriptorCount = 2304;

// The kernel assigns the lowest free descriptor, so refusing the highest ones keeps them free.
rlim_t get_first_reserved_descriptor() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur - std::min(kReservedDescriptorCount, limit.rlim_cur / 2);
}

struct ListeningSocket {
  UniqueDescriptor descriptor;
  std::string address;
  Network::AcceptHandler on_accept;
};

// One loop's use of a listening socket. The least busy loops accept the most connections.
class Acceptor final : private DescriptorHandler {
 public:
  Acceptor(std::shared_ptr<TransportContext> context, FrameCodecFactory make_codec,
           ListeningSocket& socket)
      : context_(std::move(context)),
        make_codec_(std::move(make_codec)),
        socket_(socket),
        retry_timer_(context_->loop, [this] { watch_socket(EPOLLIN); }),
        scope_(context_->loop) {
    watch_socket(EPOLLIN);
  }

  ~Acceptor() override { watch_socket(0); }

 private:
  void watch_socket(uint32_t events) {
    context_->loop.watch_descriptor(socket_.descriptor.get(), events, *this);
  }

  // Accepts share a queue with handshake steps, so they never outpace them.
  void on_ready(uint32_t /*events*/) override {
    watch_socket(0);
    context_->loop.post_low_priority(scope_.guard([this] { accept_batch(); }));
  }

  void accept_batch() {
    const rlim_t first_reserved_descriptor = get_first_reserved_descriptor();
    for (int count = 0; count < kAcceptBatchSize; ++count) {
      if (pending_.size() + header_readers_.size() >= kMaxPendingHandshakes)
        return retry_timer_.start(kAcceptRetryDelay);
      SocketAddress peer;
      const int socket = accept4(socket_.descriptor.get(), peer.get_pointer(), &peer.size,
                                 SOCK_NONBLOCK | SOCK_CLOEXEC);
      if (socket >= 0) {
        UniqueDescriptor accepted(socket);
        if (static_cast<rlim_t>(socket) >= first_reserved_descriptor)
          return pause_accepting(make_socket_error("accept", EMFILE));
        identify_client(std::move(accepted), IpAddress::from_socket_address(peer));
      } else if (errno == EAGAIN) {
        has_logged_failure_ = false;
        break;
      } else if (errno != ECONNABORTED) {
        return pause_accepting(make_socket_error("accept", errno));
      }
    }
    watch_socket(EPOLLIN);
  }

  // Without descriptors the socket stays readable, so watching it would spin.
  void pause_accepting(const Status& reason) {
    if (!std::exchange(has_logged_failure_, true)) {
      log_warning("listener {}: {}", socket_.address, std::string(reason.message()));
    }
    retry_timer_.start(kAcceptRetryDelay);
  }

  void identify_client(UniqueDescriptor socket, const IpAddress& peer) {
    const TcpOptions& options = context_->options;
    if (options.address_policy == nullptr) return start_handshake(std::move(socket), nullptr);
    if (!options.address_policy->is_proxy(peer)) return admit_client(std::move(socket), peer);
    const uint64_t id = ++last_id_;
    auto on_done = [this, id, peer](UniqueDescriptor stream, const StatusOr<ProxyHeader>& header) {
      header_readers_.erase(id);
      if (header.ok())
        return admit_client(std::move(stream), header->client_address.value_or(peer));
      // A health check may close its connection without a header.
      if (!absl::IsUnavailable(header.status())) log_refusal(peer, header.status());
    };
    header_readers_[id] = std::make_unique<ProxyHeaderReader>(
        context_->loop, std::move(socket), options.handshake_timeout, std::move(on_done));
  }

  void admit_client(UniqueDescriptor socket, const IpAddress& client) {
    auto lease = context_->options.address_policy->admit_connection(client);
    if (!lease.ok()) return log_refusal(client, lease.status());
    start_handshake(std::move(socket), *std::move(lease));
  }

  void log_refusal(const IpAddress& address, const Status& reason) {
    const MonotonicTime now = context_->loop.get_time();
    if (now < next_refusal_log_time_) return;
    next_refusal_log_time_ = now + kRefusalLogInterval;
    log_warning("listener {}: refused a connection from {}: {}", socket_.address,
                address.format_text(), std::string(reason.message()));
  }

  void start_handshake(UniqueDescriptor socket, ClientAddressPolicy::Lease client_address) {
    const uint64_t id = ++last_id_;
    auto& connection = pending_[id] = std::make_unique<FramedConnection>(context_, make_codec_);
    connection->set_client_address(std::move(client_address));
    connection->start_as_server(std::move(socket),
                                [this, id](const Status& status) { finish_handshake(id, status); });
  }

  void finish_handshake(uint64_t id, const Status& status) {
    std::unique_ptr<Connection> connection = std::move(pending_.at(id));
    pending_.erase(id);
    if (status.ok()) return socket_.on_accept(std::move(connection));
    log_debug("listener {}: handshake with {} failed: {}", socket_.address,
              connection->get_client_address(), std::string(status.message()));
  }

  const std::shared_ptr<TransportContext> context_;
  const FrameCodecFactory make_codec_;
  ListeningSocket& socket_;
  HashMap<uint64_t, std::unique_ptr<FramedConnection>> pending_;
  HashMap<uint64_t, std::unique_ptr<ProxyHeaderReader>> header_readers_;
  uint64_t last_id_ = 0;
  MonotonicTime next_refusal_log_time_;
  bool has_logged_failure_ = false;
  Timer retry_timer_;
  TaskScope scope_;
};

struct TcpListener final : Listener {
  std::string get_address() const override { return socket.address; }

  ListeningSocket socket;
  std::deque<Acceptor> acceptors;
};

}  // namespace

FramedNetwork::FramedNetwork(const NetworkLoops& loops, const TcpOptions& options,
                             FrameCodecFactory make_codec)
    : make_codec_(std::move(make_codec)) {
  for (EpollLoop* loop : loops)
    contexts_->push_back({*loop, options, *contexts_, /*loop_index=*/contexts_->size()});
}

StatusOr<std::unique_ptr<Listener>> FramedNetwork::listen(std::string_view address,
                                                          AcceptHandler on_accept) {
  if (const auto& tls = contexts_->front().options.tls; tls != nullptr && !tls->has_identity()) {
    return absl::InvalidArgumentError(
        fmt::format("the TLS listener on {} needs a certificate and a private key", address));
  }
  SUBSPACE_ASSIGN_OR_RETURN(const Address local, parse_address(address));
  SUBSPACE_ASSIGN_OR_RETURN(UniqueDescriptor socket, open_listening_socket(local));
  auto listener = std::make_unique<TcpListener>();
  std::string bound_address = format_address({local.host, get_local_port(socket.get())});
  listener->socket = {std::move(socket), std::move(bound_address), std::move(on_accept)};
  for (size_t index = 0; index < contexts_->size(); ++index)
    listener->acceptors.emplace_back(get_context(index), make_codec_, listener->socket);
  return listener;
}

std::unique_ptr<Connection> FramedNetwork::connect(std::string_view address) {
  return open_connection(parse_address(address));
}

std::unique_ptr<FramedConnection> FramedNetwork::open_connection(const StatusOr<Address>& address) {
  auto connection = std::make_unique<FramedConnection>(get_context(0), make_codec_);
  connection->start_as_client(address);
  return connection;
}

}  // namespace subspace
