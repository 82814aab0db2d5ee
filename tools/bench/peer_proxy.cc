#include "bench/peer_proxy.h"

#include <sys/epoll.h>

#include <future>

#include "net/socket.h"

namespace subspace::bench {

// One proxied connection.
class PeerProxy::Relay {
 public:
  Relay(PeerProxy& proxy, Direction direction, UniqueDescriptor dialer, UniqueDescriptor target)
      : proxy_(proxy),
        dialer_(*this, direction.first, std::move(dialer)),
        target_(*this, direction.second, std::move(target)) {
    update_watches();
  }
  ~Relay() {
    for (Endpoint* endpoint : {&dialer_, &target_}) {
      proxy_.loop_.watch_descriptor(endpoint->socket.get(), 0, *endpoint);
    }
  }

  void update_watches() {
    for (Endpoint* endpoint : {&dialer_, &target_}) {
      uint32_t events = 0;
      if (may_read(*endpoint)) events |= EPOLLIN;
      if (!endpoint->output.empty()) events |= EPOLLOUT;
      proxy_.loop_.watch_descriptor(endpoint->socket.get(), events, *endpoint);
    }
  }

 private:
  struct Endpoint final : DescriptorHandler {
    Endpoint(Relay& owner, NodeId node_id, UniqueDescriptor descriptor)
        : relay(owner), node(node_id), socket(std::move(descriptor)) {}
    void on_ready(uint32_t) override { relay.transfer_bytes(*this); }

    Relay& relay;
    NodeId node;
    UniqueDescriptor socket;
    // At most one read's worth.
    std::string output;
  };

  Endpoint& get_opposite(const Endpoint& endpoint) {
    return &endpoint == &dialer_ ? target_ : dialer_;
  }

  bool may_read(const Endpoint& source) {
    const Endpoint& destination = get_opposite(source);
    return destination.output.empty() &&
           !proxy_.blocked_directions_.contains({source.node, destination.node});
  }

  void transfer_bytes(Endpoint& endpoint) {
    if (flush_output(endpoint) && forward_input(endpoint)) return update_watches();
    proxy_.relays_.erase(this);
  }

  // Both return false once the connection has ended.
  bool forward_input(const Endpoint& source) {
    if (!may_read(source)) return true;
    std::array<char, 256 << 10> buffer;
    const ssize_t size = ::recv(source.socket.get(), buffer.data(), buffer.size(), 0);
    if (size <= 0) return size < 0 && errno == EAGAIN;
    get_opposite(source).output.assign(buffer.data(), size);
    return flush_output(get_opposite(source));
  }

  static bool flush_output(Endpoint& endpoint) {
    std::string& output = endpoint.output;
    if (output.empty()) return true;
    const ssize_t size = ::send(endpoint.socket.get(), output.data(), output.size(), MSG_NOSIGNAL);
    if (size < 0) return errno == EAGAIN;
    output.erase(0, size);
    return true;
  }

  PeerProxy& proxy_;
  Endpoint dialer_;
  Endpoint target_;
};

class PeerProxy::Route final : public DescriptorHandler {
 public:
  Route(PeerProxy& proxy, Direction direction, UniqueDescriptor listener,
        const SocketAddress& target)
      : proxy_(proxy), direction_(direction), listener_(std::move(listener)), target_(target) {
    proxy_.loop_.watch_descriptor(listener_.get(), EPOLLIN, *this);
  }
  ~Route() override { proxy_.loop_.watch_descriptor(listener_.get(), 0, *this); }

  void on_ready(uint32_t) override {
    UniqueDescriptor dialer(
        ::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!dialer.is_open()) return;
    StatusOr<UniqueDescriptor> target = start_connect(target_, {});
    if (!target.ok()) return;
    auto relay = std::make_unique<Relay>(proxy_, direction_, std::move(dialer), *std::move(target));
    Relay* key = relay.get();
    proxy_.relays_.emplace(key, std::move(relay));
  }

 private:
  PeerProxy& proxy_;
  Direction direction_;
  UniqueDescriptor listener_;
  SocketAddress target_;
};

PeerProxy::PeerProxy() : thread_([this] { loop_.run(); }) {}

PeerProxy::~PeerProxy() {
  loop_.submit([this] { loop_.stop(); });
  thread_.join();
}

StatusOr<std::string> PeerProxy::add_route(Direction direction, const std::string& target_address) {
  SUBSPACE_ASSIGN_OR_RETURN(const Address target, parse_address(target_address));
  SUBSPACE_ASSIGN_OR_RETURN(const std::vector<SocketAddress> resolved, resolve_address(target));
  Address address{.host = "127.0.0.1"};
  SUBSPACE_ASSIGN_OR_RETURN(UniqueDescriptor listener, open_listening_socket(address));
  address.port = get_local_port(listener.get());
  loop_.submit([=, this, listener = std::move(listener)]() mutable {
    routes_.push_back(
        std::make_unique<Route>(*this, direction, std::move(listener), resolved.front()));
  });
  return format_address(address);
}

void PeerProxy::set_blocked_directions(std::set<Direction> directions) {
  std::packaged_task<void()> task([&] {
    blocked_directions_ = std::move(directions);
    for (const auto& [key, relay] : relays_) relay->update_watches();
  });
  const std::future<void> completion = task.get_future();
  loop_.submit(std::move(task));
  completion.wait();
}

}  // namespace subspace::bench
