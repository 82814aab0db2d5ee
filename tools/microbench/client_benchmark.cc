#include <malloc.h>

#include <deque>

#include <benchmark/benchmark.h>

#include "client/client.h"
#include "net/epoll_loop.h"

namespace subspace {
namespace {

// Discards what is sent, so that only the SDK's own cost remains.
struct NullNetwork final : Network {
  struct NullConnection final : Connection {
    explicit NullConnection(NullNetwork& owner) : network(owner) {}
    void set_handler(ConnectionHandler& handler, size_t) override {
      network.handlers.push_back(&handler);
    }
    void send(std::string_view) override {}
    size_t get_queued_bytes() const override { return 0; }
    void set_reading_paused(bool) override {}

    NullNetwork& network;
  };

  StatusOr<std::unique_ptr<Listener>> listen(std::string_view, AcceptHandler) override {
    return absl::UnimplementedError("NullNetwork does not listen");
  }
  std::unique_ptr<Connection> connect(std::string_view) override {
    return std::make_unique<NullConnection>(*this);
  }
  void deliver_to_all(const v1::ServerFrame& frame) const {
    const std::string bytes = frame.SerializeAsString();
    for (ConnectionHandler* handler : handlers) handler->on_frame(bytes);
  }

  std::vector<ConnectionHandler*> handlers;
};

// Each client sends one update and receives its acknowledgement.
void measure_update_round_trip(benchmark::State& state) {
  const int64_t client_count = state.range(0);
  EpollLoop loop;
  NullNetwork network;
  const size_t initial_bytes = mallinfo2().uordblks;
  std::deque<Client> clients;
  for (int64_t index = 0; index < client_count; ++index) {
    clients.emplace_back(loop, network,
                         ClientOptions{.addresses = {"node:1"}, .token = std::string(200, 't')});
  }
  loop.run_once(0ms);
  auto welcome = parse_message<v1::ServerFrame>("welcome { protocol_version: 1 settings {} }");
  for (int port = 1; port <= 16; ++port) {
    welcome.add_addresses(fmt::format("node:{}", port));
  }
  network.deliver_to_all(welcome);
  loop.run_once(0ms);
  state.counters["bytes_per_client"] =
      static_cast<double>(mallinfo2().uordblks - initial_bytes) / static_cast<double>(client_count);

  v1::Request request;
  v1::VesselState& vessel_state = *request.mutable_update()->mutable_state();
  vessel_state = make_vessel_state(kEarth, {{7e6, 1e5, 1e5}, {10, 7546, 10}});
  vessel_state.mutable_payload()->resize(128);
  auto acknowledgement = parse_message<v1::ServerFrame>("replies { write { sequence: 2 } }");
  int64_t reply_count = 0;
  for ([[maybe_unused]] const auto iteration : state) {
    for (Client& client : clients) {
      client.send_in_place(request, [&reply_count](const v1::Reply&) { ++reply_count; });
    }
    loop.run_once(0ms);
    acknowledgement.mutable_replies(0)->set_request_id(request.request_id());
    network.deliver_to_all(acknowledgement);
  }
  state.SetItemsProcessed(reply_count);
}

BENCHMARK(measure_update_round_trip)->Arg(1000)->Arg(15'000)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace subspace
