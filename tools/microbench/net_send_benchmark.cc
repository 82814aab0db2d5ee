// The sender's CPU time for one 300-byte frame to one of many cold loopback connections, by
// transport. All but ENet encrypt with AES-128-GCM. Another thread polls the receiving sockets, so
// no send wakes one.

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <functional>
#include <numeric>
#include <random>
#include <thread>

#include <benchmark/benchmark.h>
#include <enet/enet.h>
#include <liburing.h>

#include "common/check.h"
#include "net/socket.h"
#include "net/tls_record_cipher.h"
#include "quic_endpoint.h"

namespace subspace {
namespace {

constexpr size_t kClientCount = 3744;
constexpr size_t kBatchSize = 16;
constexpr size_t kRoundCount = 64;
constexpr uint16_t kAes128GcmSuite = 0x1301;
std::array<char, 300> frame{};
std::array<std::string, kBatchSize> records;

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
  iovec seal_frame(std::string& record) {
    record.clear();
    cipher->seal_record({TlsContentType::kApplicationData, {frame.data(), frame.size()}}, record);
    return {record.data(), record.size()};
  }

  std::optional<TlsRecordCipher> cipher;
  UniqueDescriptor socket;
  UniqueDescriptor server_socket;
  SocketAddress address;
};

class Clients {
 public:
  // Called on the receiving thread, which must not touch the sender's `Client`.
  using PacketHandler = std::function<void(int socket, const QuicPacket&)>;

  explicit Clients(int socket_type, const PacketHandler& handle_packet = {})
      : clients_(kClientCount) {
    const UniqueDescriptor listener = open_listening_socket({"127.0.0.1", 0}).value();
    std::vector<std::reference_wrapper<Client>> creation_order(clients_.begin(), clients_.end());
    std::ranges::shuffle(creation_order, std::mt19937(1));
    for (Client& client : creation_order) {
      std::array<uint8_t, 32> secret;
      gnutls_rnd(GNUTLS_RND_KEY, secret.data(), secret.size());
      client.cipher.emplace(kAes128GcmSuite, secret, workspace_);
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
    receiver_ = std::jthread([this, handle_packet](const std::stop_token& token) {
      std::array<epoll_event, 512> events;
      QuicPacket packet;
      while (!token.stop_requested()) {
        const int count = epoll_wait(epoll_.get(), events.data(), events.size(), 0);
        for (int index = 0; index < count; ++index) {
          packet.size = recv(events[index].data.fd, packet.bytes.data(), packet.bytes.size(), 0);
          if (handle_packet) handle_packet(events[index].data.fd, packet);
        }
        std::this_thread::sleep_for(std::chrono::microseconds(250));
      }
    });
  }

  Client& operator[](size_t index) { return clients_[index]; }

 private:
  UniqueDescriptor epoll_{epoll_create1(0)};
  TlsWorkspace workspace_;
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
      const iovec record = clients[index].seal_frame(records[0]);
      SUBSPACE_CHECK(send(clients[index].server_socket.get(), record.iov_base, record.iov_len, 0) >
                     0);
    }
  });
}
BENCHMARK(send_tcp)->ArgName("reno")->Arg(0)->Arg(1)->Iterations(kRoundCount* kClientCount);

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
      const iovec record = clients[index].seal_frame(records[index - first]);
      io_uring_prep_send(entry, static_cast<int>(index), record.iov_base, record.iov_len, 0);
      entry->flags |= IOSQE_FIXED_FILE;
    }
    SUBSPACE_CHECK(io_uring_submit_and_wait(&ring, kBatchSize) == kBatchSize);
    io_uring_cq_advance(&ring, kBatchSize);
  });
  io_uring_queue_exit(&ring);
}
BENCHMARK(send_tcp_through_io_uring)->Iterations(kRoundCount* kClientCount);

// `make_datagram` takes the index within the batch.
void send_datagram_batch(int socket, Clients& clients, size_t first, auto make_datagram) {
  std::array<iovec, kBatchSize> contents;
  std::array<mmsghdr, kBatchSize> messages{};
  for (size_t index = 0; index < kBatchSize; ++index) {
    contents[index] = make_datagram(index);
    messages[index].msg_hdr = {&clients[first + index].address.storage, sizeof(sockaddr_in),
                               &contents[index], 1};
  }
  SUBSPACE_CHECK(sendmmsg(socket, messages.data(), kBatchSize, 0) == kBatchSize);
}

// A lower bound: nothing is acknowledged or resent.
void send_bare_datagrams(benchmark::State& state) {
  Clients clients(SOCK_DGRAM);
  const UniqueDescriptor server(socket(AF_INET, SOCK_DGRAM, 0));
  run_batches(state, [&](size_t first) {
    send_datagram_batch(server.get(), clients, first, [&](size_t index) {
      return clients[first + index].seal_frame(records[index]);
    });
  });
}
BENCHMARK(send_bare_datagrams)->Iterations(kRoundCount* kClientCount);

using QuicEndpoints = std::vector<std::optional<QuicEndpoint>>;

bool transfer_control_packets(QuicEndpoint& source, QuicEndpoint& destination) {
  size_t packet_count = 0;
  for (QuicPacket packet; source.write_control_packet(packet); ++packet_count) {
    destination.read_packet(packet, QuicEndpoint::get_time());
  }
  return packet_count > 0;
}

size_t read_acknowledgements(int socket, QuicEndpoints& senders) {
  static std::array<QuicPacket, 256> packets;
  std::array<iovec, packets.size()> contents;
  std::array<mmsghdr, packets.size()> messages;
  for (size_t index = 0; index < packets.size(); ++index) {
    contents[index] = {packets[index].bytes.data(), packets[index].bytes.size()};
    messages[index].msg_hdr = {nullptr, 0, &contents[index], 1};
  }
  const int count =
      std::max(0, recvmmsg(socket, messages.data(), messages.size(), MSG_DONTWAIT, nullptr));
  const ngtcp2_tstamp time = QuicEndpoint::get_time();
  for (int index = 0; index < count; ++index) {
    packets[index].size = messages[index].msg_len;
    senders.at(packets[index].get_client_index())->read_packet(packets[index], time);
  }
  return count;
}

// ngtcp2's own timer delays an acknowledgement by at most an eighth of the round trip, so a client
// that follows it acknowledges every frame. A longer interval needs a client that ignores it.
void send_through_quic(benchmark::State& state) {
  const bool is_reliable = state.range(0) != 0;
  const size_t frames_per_acknowledgement = state.range(1);
  const UniqueDescriptor server(socket(AF_INET, SOCK_DGRAM, 0));
  const int buffer_bytes = 16 << 20;
  setsockopt(server.get(), SOL_SOCKET, SO_RCVBUF, &buffer_bytes, sizeof(buffer_bytes));
  SUBSPACE_CHECK(bind(server.get(), get_address(0).get_pointer(), sizeof(sockaddr_in)) == 0);
  const SocketAddress address = get_address(get_local_port(server.get()));

  QuicEndpoints senders(kClientCount);
  QuicEndpoints receivers(kClientCount);
  size_t acknowledgement_count = 0;
  {
    Clients clients(SOCK_DGRAM, [&](int socket, const QuicPacket& packet) {
      const size_t index = packet.get_client_index();
      QuicEndpoint& receiver = *receivers.at(index);
      receiver.read_packet(packet, QuicEndpoint::get_time());
      if ((index + receiver.get_received_frame_count()) % frames_per_acknowledgement != 0) return;
      if (QuicPacket reply; receiver.write_control_packet(reply)) {
        sendto(socket, reply.bytes.data(), reply.size, 0, address.get_pointer(), address.size);
      }
    });
    std::vector<size_t> creation_order(kClientCount);
    std::iota(creation_order.begin(), creation_order.end(), 0);
    std::ranges::shuffle(creation_order, std::mt19937(2));
    for (const size_t index : creation_order) {
      QuicPacket packet;
      QuicEndpoint& receiver =
          receivers[index].emplace(index, clients[index].address, address, nullptr);
      SUBSPACE_CHECK(receiver.write_control_packet(packet));
      QuicEndpoint& sender =
          senders[index].emplace(index, address, clients[index].address, &packet);
      while (transfer_control_packets(sender, receiver)) transfer_control_packets(receiver, sender);
      sender.open_stream();
    }
    std::array<QuicPacket, kBatchSize> packets;
    run_batches(state, [&](size_t first) {
      const ngtcp2_tstamp time = QuicEndpoint::get_time();
      send_datagram_batch(server.get(), clients, first, [&](size_t index) {
        senders[first + index]->write_frame(frame, is_reliable, time, packets[index]);
        return iovec{packets[index].bytes.data(), packets[index].size};
      });
      if (first % 128 == 0) acknowledgement_count += read_acknowledgements(server.get(), senders);
    });
  }
  size_t received_count = 0;
  for (const auto& receiver : receivers) received_count += receiver->get_received_frame_count();
  state.counters["received"] = {static_cast<double>(received_count),
                                benchmark::Counter::kAvgIterations};
  state.counters["acks"] = {static_cast<double>(acknowledgement_count),
                            benchmark::Counter::kAvgIterations};
}
BENCHMARK(send_through_quic)
    ->ArgNames({"reliable", "ack_interval"})
    ->ArgsProduct({{0, 1}, {1, 4, 16}})
    ->Iterations(kRoundCount* kClientCount);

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
BENCHMARK(send_through_enet)
    ->ArgName("reliable")
    ->Arg(0)
    ->Arg(1)
    ->Iterations(kRoundCount* kClientCount);

}  // namespace
}  // namespace subspace
