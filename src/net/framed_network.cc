#include "net/framed_network.h"

#include <sys/epoll.h>
#include <sys/resource.h>

#include "common/hash_map.h"
#include "common/log.h"
#include "common/task_scope.h"

namespace subspace {
namespace {

constexpr int kAcceptBatchSize = 32;
// Further connections wait in the kernel's backlog.
constexpr size_t kMaxPendingHandshakes = 8192;
constexpr Duration kAcceptRetryDelay = 50ms;
// For the store's 2,048 files, the log, outgoing connections and the HTTP API.
constexpr rlim_t kReservedDescriptorCount = 2304;

// The kernel assigns the lowest free descriptor, so refusing the highest ones keeps them free.
rlim_t get_first_reserved_descriptor() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur - std::min(kReservedDescriptorCount, limit.rlim_cur / 2);
}

class TcpListener final : public Listener, private DescriptorHandler {
 public:
  TcpListener(std::shared_ptr<TransportContext> context, FrameCodecFactory make_codec,
              UniqueDescriptor socket, const std::string& host, Network::AcceptHandler on_accept)
      : context_(std::move(context)),
        make_codec_(std::move(make_codec)),
        socket_(std::move(socket)),
        address_(format_address({host, get_local_port(socket_.get())})),
        on_accept_(std::move(on_accept)),
        retry_timer_(context_->loop, [this] { watch_socket(EPOLLIN); }),
        scope_(context_->loop) {
    watch_socket(EPOLLIN);
  }

  ~TcpListener() override { watch_socket(0); }

  std::string get_address() const override { return address_; }

 private:
  void watch_socket(uint32_t events) {
    context_->loop.watch_descriptor(socket_.get(), events, *this);
  }

  // Accepts share a queue with handshake steps, so they never outpace them.
  void on_ready(uint32_t /*events*/) override {
    watch_socket(0);
    context_->loop.post_low_priority(scope_.guard([this] { accept_batch(); }));
  }

  void accept_batch() {
    const rlim_t first_reserved_descriptor = get_first_reserved_descriptor();
    for (int count = 0; count < kAcceptBatchSize; ++count) {
      if (pending_.size() >= kMaxPendingHandshakes) return retry_timer_.start(kAcceptRetryDelay);
      const int socket = accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
      if (socket >= 0) {
        UniqueDescriptor accepted(socket);
        if (static_cast<rlim_t>(socket) >= first_reserved_descriptor)
          return pause_accepting(make_socket_error("accept", EMFILE));
        start_handshake(std::move(accepted));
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
      log_warning("listener {}: {}", address_, std::string(reason.message()));
    }
    retry_timer_.start(kAcceptRetryDelay);
  }

  void start_handshake(UniqueDescriptor socket) {
    const uint64_t id = ++last_id_;
    auto& connection = pending_[id] = std::make_unique<FramedConnection>(context_, make_codec_);
    connection->start_as_server(std::move(socket),
                                [this, id](const Status& status) { finish_handshake(id, status); });
  }

  void finish_handshake(uint64_t id, const Status& status) {
    std::unique_ptr<Connection> connection = std::move(pending_.at(id));
    pending_.erase(id);
    if (status.ok()) return on_accept_(std::move(connection));
    log_debug("listener {}: handshake failed: {}", address_, std::string(status.message()));
  }

  const std::shared_ptr<TransportContext> context_;
  const FrameCodecFactory make_codec_;
  const UniqueDescriptor socket_;
  const std::string address_;
  Network::AcceptHandler on_accept_;
  HashMap<uint64_t, std::unique_ptr<FramedConnection>> pending_;
  uint64_t last_id_ = 0;
  bool has_logged_failure_ = false;
  Timer retry_timer_;
  TaskScope scope_;
};

}  // namespace

FramedNetwork::FramedNetwork(EpollLoop& loop, TcpOptions options, FrameCodecFactory make_codec)
    : context_(new TransportContext{.loop = loop, .options = std::move(options)}),
      make_codec_(std::move(make_codec)) {}

StatusOr<std::unique_ptr<Listener>> FramedNetwork::listen(std::string_view address,
                                                          AcceptHandler on_accept) {
  if (const auto& tls = context_->options.tls; tls != nullptr && !tls->has_identity()) {
    return absl::InvalidArgumentError(
        fmt::format("the TLS listener on {} needs a certificate and a private key", address));
  }
  SUBSPACE_ASSIGN_OR_RETURN(const Address local, parse_address(address));
  SUBSPACE_ASSIGN_OR_RETURN(UniqueDescriptor socket, open_listening_socket(local));
  return std::make_unique<TcpListener>(context_, make_codec_, std::move(socket), local.host,
                                       std::move(on_accept));
}

std::unique_ptr<Connection> FramedNetwork::connect(std::string_view address) {
  return open_connection(parse_address(address));
}

std::unique_ptr<FramedConnection> FramedNetwork::open_connection(const StatusOr<Address>& address) {
  auto connection = std::make_unique<FramedConnection>(context_, make_codec_);
  connection->start_as_client(address);
  return connection;
}

}  // namespace subspace
