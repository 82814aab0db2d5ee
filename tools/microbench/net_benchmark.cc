#include <malloc.h>

#include <memory>
#include <string>
#include <vector>

#include <benchmark/benchmark.h>

#include "common/check.h"
#include "net/tcp_network.h"

namespace subspace {
namespace {

constexpr size_t kConnectionCount = 400;
constexpr size_t kFrameBytes = 200;

TcpOptions make_options(bool use_tls) {
  if (!use_tls) return {};
  const CertifiedKey authority = generate_certificate_authority("benchmark CA").value();
  const std::vector<std::string> hosts = {"127.0.0.1"};
  const CertifiedKey identity = issue_certificate(authority, "benchmark", hosts).value();
  return {.tls = TlsContext::create({identity, authority.certificate_pem}).value()};
}

// Both ends of loopback connections on one loop, so each figure is the sum of the two.
class Loopback final : private ConnectionHandler {
 public:
  explicit Loopback(bool use_tls) : network_(make_tcp_network(loop_, make_options(use_tls))) {
    auto on_accept = [this](std::unique_ptr<Connection> connection) {
      servers_.emplace_back(std::move(connection))->set_handler(*this, kFrameBytes);
    };
    listener_ = network_->listen("127.0.0.1:0", on_accept).value();
  }

  void add_connections(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      clients_.push_back(network_->connect(listener_->get_address()));
      clients_.back()->set_handler(*this, kFrameBytes);
    }
    while (servers_.size() < clients_.size()) loop_.run_once(1s);
  }

  void deliver_frame_to_each_client() {
    pending_frame_count_ = servers_.size();
    for (const auto& server : servers_) server->send(frame_);
    while (pending_frame_count_ > 0) loop_.run_once(1s);
  }

 private:
  void on_frame(std::string_view /*frame*/) override { --pending_frame_count_; }
  void on_close(const Status& reason) override { SUBSPACE_CHECK(reason.ok()); }

  EpollLoop loop_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<Listener> listener_;
  std::vector<std::unique_ptr<Connection>> servers_;
  std::vector<std::unique_ptr<Connection>> clients_;
  const std::string frame_ = std::string(kFrameBytes, 'x');
  size_t pending_frame_count_ = 0;
};

void deliver_frame(benchmark::State& state) {
  Loopback loopback(state.range(0) != 0);
  const size_t heap_bytes = mallinfo2().uordblks;
  loopback.add_connections(kConnectionCount);
  while (state.KeepRunningBatch(kConnectionCount)) loopback.deliver_frame_to_each_client();
  state.counters["idle_bytes_per_end"] =
      static_cast<double>(mallinfo2().uordblks - heap_bytes) / (2 * kConnectionCount);
}
BENCHMARK(deliver_frame)->ArgName("tls")->Arg(0)->Arg(1)->Iterations(40'000);

void establish_connection(benchmark::State& state) {
  Loopback loopback(state.range(0) != 0);
  while (state.KeepRunningBatch(kConnectionCount)) loopback.add_connections(kConnectionCount);
}
BENCHMARK(establish_connection)->ArgName("tls")->Arg(0)->Arg(1)->Iterations(kConnectionCount);

void restart_timer(benchmark::State& state) {
  EpollLoop loop;
  std::vector<TimerId> timers(state.range(0));
  for (TimerId& timer : timers) timer = loop.start_timer(1s, [] {});
  for (auto _ : state) {
    TimerId& timer = timers[loop.generate_random() % timers.size()];
    loop.cancel_timer(timer);
    timer = loop.start_timer(Duration(loop.generate_random() % 50'000'000), [] {});
  }
}
BENCHMARK(restart_timer)->Arg(60'000);

}  // namespace
}  // namespace subspace
