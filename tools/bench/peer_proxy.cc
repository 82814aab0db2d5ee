#include "bench/peer_proxy.h"

#include <sys/epoll.h>

#include <future>

#include "bench/delay_queue.h"
#include "net/socket.h"
#include "net/thread_scheduling.h"

namespace subspace::bench {
namespace {

// Like the largest default TCP window, it bounds the bytes in flight.
constexpr size_t kMaxDelayedBytes = size_t{6} << 20;

}  // namespace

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
        : relay(owner),
          node(node_id),
          socket(std::move(descriptor)),
          delayed(owner.proxy_.loop_, [this] { relay.transfer_bytes(*this); }) {}
    void on_ready(uint32_t) override { relay.transfer_bytes(*this); }

    Relay& relay;
    NodeId node;
    UniqueDescriptor socket;
    // What is sent to this socket passes through both. `output` is at most one read's worth.
    DelayQueue delayed;
    std::string output;
    bool has_input_ended = false;
  };

  Endpoint& get_opposite(const Endpoint& endpoint) {
    return &endpoint == &dialer_ ? target_ : dialer_;
  }

  bool may_read(const Endpoint& source) {
    const Endpoint& destination = get_opposite(source);
    return !source.has_input_ended && destination.output.empty() &&
           destination.delayed.get_byte_count() < kMaxDelayedBytes &&
           !proxy_.blocked_directions_.contains({source.node, destination.node});
  }

  // An end of input closes the relay once the bytes before it have been delivered.
  bool has_ended(const Endpoint& source) {
    const Endpoint& destination = get_opposite(source);
    return source.has_input_ended && destination.delayed.is_empty() && destination.output.empty();
  }

  void transfer_bytes(Endpoint& endpoint) {
    if (flush_output(endpoint) && forward_input(endpoint) && !has_ended(dialer_) &&
        !has_ended(target_)) {
      return update_watches();
    }
    proxy_.relays_.erase(this);
  }

  // Both return false once a send has failed.
  bool forward_input(Endpoint& source) {
    if (!may_read(source)) return true;
    std::array<char, 256 << 10> buffer;
    const ssize_t size = ::recv(source.socket.get(), buffer.data(), buffer.size(), 0);
    if (size <= 0) {
      source.has_input_ended = size == 0 || errno != EAGAIN;
      return true;
    }
    Endpoint& destination = get_opposite(source);
    const std::string_view bytes(buffer.data(), size);
    const Duration delay =
        proxy_.conditions_[{source.node, destination.node}].draw_delay(size, proxy_.random_);
    if (delay == 0s && destination.delayed.is_empty()) {
      destination.output = bytes;
    } else {
      destination.delayed.push(bytes, delay);
    }
    return flush_output(destination);
  }

  static bool flush_output(Endpoint& endpoint) {
    std::string& output = endpoint.output;
    if (output.empty()) output = endpoint.delayed.pop_due().value_or("");
    if (output.empty()) return true;
    const ssize_t size = ::send(endpoint.socket.get(), output.data(), output.size(), MSG_NOSIGNAL);
    if (size < 0) return errno == EAGAIN;
    output.erase(0, size);
    return !output.empty() || flush_output(endpoint);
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

PeerProxy::PeerProxy(std::vector<int> cpus)
    : thread_([this, cpus = std::move(cpus)] {
        if (!cpus.empty()) set_thread_affinity(cpus).IgnoreError();
        loop_.run();
      }) {}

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
  run_on_loop([&] {
    blocked_directions_ = std::move(directions);
    for (const auto& [key, relay] : relays_) relay->update_watches();
  });
}

void PeerProxy::set_conditions(std::map<Direction, LinkConditions> conditions) {
  run_on_loop([&] { conditions_ = std::move(conditions); });
}

void PeerProxy::run_on_loop(const std::function<void()>& function) {
  std::packaged_task<void()> task(function);
  const std::future<void> completion = task.get_future();
  loop_.submit(std::move(task));
  completion.wait();
}

}  // namespace subspace::bench
