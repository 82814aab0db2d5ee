#include "bench/bot_network.h"

#include "bench/socket_traffic.h"
#include "net/address.h"
#include "net/datagram_connection.h"
#include "net/framed_connection.h"

namespace subspace::bench {
namespace {

constexpr uint64_t kUdpAndIpHeaderBytes = 28;

Traffic read_received_traffic(const Connection& connection) {
  if (const auto* stream = dynamic_cast<const FramedConnection*>(&connection)) {
    return read_received_tcp_traffic(stream->get_descriptor());
  }
  const auto& datagrams = dynamic_cast<const DatagramConnection&>(connection);
  const uint64_t count = datagrams.get_received_datagram_count();
  return read_received_traffic(datagrams.get_stream()) +
         Traffic{datagrams.get_received_datagram_bytes() + count * kUdpAndIpHeaderBytes, count};
}

}  // namespace

class BotNetwork::MeteredConnection final : public Connection {
 public:
  MeteredConnection(std::unique_ptr<Connection> connection, BotNetwork& network,
                    std::string_view address)
      : transport_(*connection), connection_(std::move(connection)), network_(network) {
    if (network_.impairment_.is_active()) {
      connection_ = impair_connection(std::move(connection_), network_.impairment_,
                                      parse_address(address).value_or(Address()).port);
    }
    network_.connections_.insert(this);
  }
  ~MeteredConnection() override {
    sample_traffic();
    network_.connections_.erase(this);
  }

  void sample_traffic() {
    const Traffic total = read_received_traffic(transport_);
    // The counters of a closed socket are gone.
    if (total.packet_count <= sampled_.packet_count || total.bytes <= sampled_.bytes) return;
    network_.meter_.add_count(Counter::kReceivedPackets,
                              total.packet_count - sampled_.packet_count);
    network_.meter_.add_count(Counter::kReceivedIpBytes, total.bytes - sampled_.bytes);
    sampled_ = total;
  }

  void set_handler(ConnectionHandler& handler, size_t max_frame_bytes) override {
    connection_->set_handler(handler, max_frame_bytes);
  }
  void send(std::string_view frame) override { connection_->send(frame); }
  size_t get_queued_bytes() const override { return connection_->get_queued_bytes(); }
  uint64_t get_received_bytes() const override { return connection_->get_received_bytes(); }
  bool is_connecting() const override { return connection_->is_connecting(); }
  void set_reading_paused(bool is_paused) override { connection_->set_reading_paused(is_paused); }

 private:
  const Connection& transport_;
  std::unique_ptr<Connection> connection_;
  BotNetwork& network_;
  Traffic sampled_;
};

void BotNetwork::sample_traffic() {
  for (MeteredConnection* connection : connections_) connection->sample_traffic();
}

void BotNetwork::stall_connections() {
  for (MeteredConnection* connection : connections_) connection->set_reading_paused(true);
}

std::unique_ptr<Connection> BotNetwork::connect(std::string_view address) {
  return std::make_unique<MeteredConnection>(network_.connect(address), *this, address);
}

}  // namespace subspace::bench
