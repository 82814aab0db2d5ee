// The sender's CPU time for one 300-byte frame to one of many cold loopback connections, by
// transport, without encryption. Another thread polls the receiving sockets, so no send wakes one.

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <random>
#include <thread>

#include <benchmark/benchmark.h>
#include <enet/enet.h>
#include <liburing.h>

#include "common/check.h"
#include "net/socket.h"

namespace subspace {
namespace {

constexpr size_t kClientCount = 3744;
constexpr size_t kBatchSize = 16;
std::array<char, 300> frame{};

// A node's other work evicts the sockets from its caches between two frames to one client.
void evict_caches(benchmark::State& state) {
  static std::vector<char> memory(size_t{96} << 20);
  state.PauseTiming();
  for (size_t index = 0; index < memory.size(); index += 64) ++memory[index];
  state.ResumeTiming();
}

void run_batches(benchmark::State& state, auto send_batch) {
  while (state.KeepRunningBatch(kClientCount)) {
    for (size_t first = 0; first < kClientCount; first += kBatchSize) send_batch(first);
    evict_caches(state);
  }
}

SocketAddress get_address(uint16_t port) { return resolve_address({"127.0.0.1", port})->front(); }

struct Client {
  UniqueDescriptor socket;
  UniqueDescriptor server_socket;
  SocketAddress address;
};

class Clients {
 public:
  explicit Clients(int socket_type) : clients_(kClientCount) {
    const UniqueDescriptor listener = open_listening_socket({"127.0.0.1", 0}).value();
    for (Client& client : clients_) {
      if (socket_type == SOCK_STREAM) {
        client.socket = start_connect(get_address(get_local_port(listener.get())), "").value();
        client.server_socket = UniqueDescriptor(accept(listener.get(), nullptr, nullptr));
      } else {
        client.socket = UniqueDescriptor(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0));
        SUBSPACE_CHECK(
            bind(client.socket.get(), get_address(0).get_pointer(), sizeof(sockaddr_in)) == 0);
        client.address = get_address(get_local_port(client.socket.get()));
      }
      epoll_event event{.events = EPOLLIN, .data = {.fd = client.socket.get()}};
      epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, client.socket.get(), &event);
    }
    std::ranges::shuffle(clients_, std::mt19937(1));
    receiver_ = std::jthread([this](const std::stop_token& token) {
      std::array<epoll_event, 512> events;
      std::array<char, 4096> buffer;
      while (!token.stop_requested()) {
        const int count = epoll_wait(epoll_.get(), events.data(), events.size(), 0);
        for (int index = 0; index < count; ++index) {
          recv(events[index].data.fd, buffer.data(), buffer.size(), 0);
        }
        std::this_thread::sleep_for(std::chrono::microseconds(250));
      }
    });
  }

  Client& operator[](size_t index) { return clients_[index]; }

 private:
  UniqueDescriptor epoll_{epoll_create1(0)};
  std::vector<Client> clients_;
  std::jthread receiver_;
};

void send_tcp(benchmark::State& state) {
  Clients clients(SOCK_STREAM);
  for (size_t index = 0; index < kClientCount && state.range(0) != 0; ++index) {
    setsockopt(clients[index].server_socket.get(), IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
  }
  run_batches(state, [&](size_t first) {
    for (size_t index = first; index < first + kBatchSize; ++index) {
      SUBSPACE_CHECK(send(clients[index].server_socket.get(), frame.data(), frame.size(), 0) > 0);
    }
  });
}
BENCHMARK(send_tcp)->ArgName("reno")->Arg(0)->Arg(1)->Iterations(40 * kClientCount);

void send_tcp_through_io_uring(benchmark::State& state) {
  Clients clients(SOCK_STREAM);
  io_uring ring;
  SUBSPACE_CHECK(io_uring_queue_init(kBatchSize, &ring, IORING_SETUP_SINGLE_ISSUER) == 0);
  std::vector<int> sockets;
  for (size_t index = 0; index < kClientCount; ++index)
    sockets.push_back(clients[index].server_socket.get());
  SUBSPACE_CHECK(io_uring_register_files(&ring, sockets.data(), sockets.size()) == 0);
  run_batches(state, [&](size_t first) {
    for (size_t index = first; index < first + kBatchSize; ++index) {
      io_uring_sqe* entry = io_uring_get_sqe(&ring);
      io_uring_prep_send(entry, static_cast<int>(index), frame.data(), frame.size(), 0);
      entry->flags |= IOSQE_FIXED_FILE;
    }
    SUBSPACE_CHECK(io_uring_submit_and_wait(&ring, kBatchSize) == kBatchSize);
    io_uring_cq_advance(&ring, kBatchSize);
  });
  io_uring_queue_exit(&ring);
}
BENCHMARK(send_tcp_through_io_uring)->Iterations(40 * kClientCount);

// A lower bound: nothing is acknowledged or resent.
void send_bare_datagrams(benchmark::State& state) {
  Clients clients(SOCK_DGRAM);
  const UniqueDescriptor server(socket(AF_INET, SOCK_DGRAM, 0));
  iovec content{frame.data(), frame.size()};
  run_batches(state, [&](size_t index) {
    std::array<mmsghdr, kBatchSize> messages{};
    for (mmsghdr& message : messages) {
      message.msg_hdr = {&clients[index++].address.storage, sizeof(sockaddr_in), &content, 1};
    }
    SUBSPACE_CHECK(sendmmsg(server.get(), messages.data(), kBatchSize, 0) == kBatchSize);
  });
}
BENCHMARK(send_bare_datagrams)->Iterations(40 * kClientCount);

// Each call of enet_host_service() visits every peer, so it is called once per 128 frames, which
// is every 5 ms at a node's full load.
void send_through_enet(benchmark::State& state) {
  using HostPointer = std::unique_ptr<ENetHost, decltype(&enet_host_destroy)>;
  const ENetAddress address{htonl(INADDR_LOOPBACK), 0};
  const HostPointer server(enet_host_create(&address, kClientCount, 1, 0, 0), enet_host_destroy);
  enet_socket_set_option(server->socket, ENET_SOCKOPT_RCVBUF, 16 << 20);
  const auto service_host = [](const HostPointer& host) {
    for (ENetEvent event; enet_host_service(host.get(), &event, 0) > 0;)
      enet_packet_destroy(event.packet);
  };
  std::vector<HostPointer> clients;
  while (clients.size() < kClientCount) {
    clients.emplace_back(enet_host_create(nullptr, 1, 1, 0, 0), enet_host_destroy);
    enet_host_connect(clients.back().get(), &server->address, 1, 0);
    while (server->connectedPeers < clients.size()) {
      service_host(clients.back());
      service_host(server);
    }
    enet_peer_ping_interval(&server->peers[clients.size() - 1], 600'000);
  }
  const std::jthread receiver([&](const std::stop_token& token) {
    while (!token.stop_requested()) std::ranges::for_each(clients, service_host);
  });
  const uint32_t flags = state.range(0) != 0 ? ENET_PACKET_FLAG_RELIABLE : 0;
  run_batches(state, [&](size_t first) {
    for (size_t index = first; index < first + kBatchSize; ++index) {
      SUBSPACE_CHECK(enet_peer_send(&server->peers[index], 0,
                                    enet_packet_create(frame.data(), frame.size(), flags)) == 0);
    }
    if (first % 128 == 0) service_host(server);
  });
}
BENCHMARK(send_through_enet)->ArgName("reliable")->Arg(0)->Arg(1)->Iterations(40 * kClientCount);

}  // namespace
}  // namespace subspace
