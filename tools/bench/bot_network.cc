#include "bench/bot_network.h"

#include "bench/socket_traffic.h"
#include "common/prefetch.h"
#include "net/address.h"
#include "net/datagram_connection.h"
#include "net/framed_connection.h"

namespace subspace::bench {
namespace {

constexpr uint64_t kUdpAndIpHeaderBytes = 28;
constexpr size_t kPrefetchedHandlerBytes = 256;
constexpr size_t kPrefetchedStreamBytes = 48;
constexpr size_t kPrefetchedDatagramBytes = 160;

const FramedConnection& get_stream(const Connection& connection) {
  const auto* datagrams = dynamic_cast<const DatagramConnection*>(&connection);
  return dynamic_cast<const FramedConnection&>(datagrams != nullptr ? datagrams->get_stream()
                                                                    : connection);
}

}  // namespace

class BotNetwork::MeteredConnection final : public Connection {
 public:
  MeteredConnection(std::unique_ptr<Connection> connection, BotNetwork& network,
                    std::string_view address)
      : stream_(get_stream(*connection)),
        datagrams_(dynamic_cast<const DatagramConnection*>(connection.get())),
        connection_(std::move(connection)),
        network_(network) {
    if (network_.impairment_.is_active()) {
      connection_ = impair_connection(std::move(connection_), network_.impairment_,
                                      parse_address(address).value_or(Address()).port);
    }
    network_.connections_.push_back(this);
  }
  ~MeteredConnection() override {
    sample_stream_traffic();
    sample_traffic();
    network_.connections_.erase(std::ranges::find(network_.connections_, this));
  }

  // Segments that only acknowledge are counted with the stream's next bytes, or at its end.
  void sample_traffic() {
    const uint64_t stream_bytes = stream_.get_received_bytes();
    if (std::exchange(sampled_stream_bytes_, stream_bytes) != stream_bytes) sample_stream_traffic();
    if (datagrams_ == nullptr) return;
    const uint64_t count = datagrams_->get_received_datagram_count();
    add_traffic({datagrams_->get_received_datagram_bytes() + count * kUdpAndIpHeaderBytes, count},
                datagram_traffic_);
  }

  void set_handler(ConnectionHandler& handler, size_t max_frame_bytes) override {
    network_.layer_addresses_ = {this, &handler, &stream_, datagrams_};
    connection_->set_handler(handler, max_frame_bytes);
  }
  void send(std::string_view frame) override { connection_->send(frame); }
  void prefetch_send_state(int level) const override { connection_->prefetch_send_state(level); }
  size_t get_queued_bytes() const override { return connection_->get_queued_bytes(); }
  uint64_t get_received_bytes() const override { return connection_->get_received_bytes(); }
  bool is_connecting() const override { return connection_->is_connecting(); }
  void set_reading_paused(bool is_paused) override { connection_->set_reading_paused(is_paused); }

 private:
  void sample_stream_traffic() {
    add_traffic(read_received_tcp_traffic(stream_.get_descriptor()), stream_traffic_);
  }

  void add_traffic(const Traffic& total, Traffic& sampled) {
    // The counters of a closed socket are gone.
    if (total.packet_count <= sampled.packet_count || total.bytes <= sampled.bytes) return;
    network_.meter_.add_count(Counter::kReceivedPackets, total.packet_count - sampled.packet_count);
    network_.meter_.add_count(Counter::kReceivedIpBytes, total.bytes - sampled.bytes);
    sampled = total;
  }

  const FramedConnection& stream_;
  // Null if the bot uses only TCP.
  const DatagramConnection* const datagrams_;
  std::unique_ptr<Connection> connection_;
  BotNetwork& network_;
  uint64_t sampled_stream_bytes_ = 0;
  Traffic stream_traffic_;
  Traffic datagram_traffic_;
};

void BotNetwork::sample_traffic() {
  for (MeteredConnection* connection : connections_) connection->sample_traffic();
}

void BotNetwork::stall_connections() {
  for (MeteredConnection* connection : connections_) connection->set_reading_paused(true);
}

void BotNetwork::prefetch_connection() const {
  const auto [connection, handler, stream, datagrams] = layer_addresses_;
  prefetch_bytes(connection, sizeof(MeteredConnection));
  prefetch_bytes(handler, kPrefetchedHandlerBytes);
  prefetch_bytes(stream, kPrefetchedStreamBytes);
  prefetch_bytes(datagrams, kPrefetchedDatagramBytes);
}

void BotNetwork::prefetch_send_state() const {
  if (connections_.empty()) return;
  for (const int level : {0, 1}) connections_.back()->prefetch_send_state(level);
}

std::unique_ptr<Connection> BotNetwork::connect(std::string_view address) {
  return std::make_unique<MeteredConnection>(network_.connect(address), *this, address);
}

}  // namespace subspace::bench
