#include "bench/stallable_network.h"

namespace subspace::bench {
namespace {

class RegisteredConnection final : public Connection {
 public:
  RegisteredConnection(std::unique_ptr<Connection> connection, std::set<Connection*>& registry)
      : connection_(std::move(connection)), registry_(registry) {
    registry_.insert(this);
  }
  ~RegisteredConnection() override { registry_.erase(this); }

  void set_handler(ConnectionHandler& handler, size_t max_frame_bytes) override {
    connection_->set_handler(handler, max_frame_bytes);
  }
  void send(std::string_view frame) override { connection_->send(frame); }
  size_t get_queued_bytes() const override { return connection_->get_queued_bytes(); }
  uint64_t get_received_bytes() const override { return connection_->get_received_bytes(); }
  bool is_connecting() const override { return connection_->is_connecting(); }
  void set_reading_paused(bool is_paused) override { connection_->set_reading_paused(is_paused); }

 private:
  std::unique_ptr<Connection> connection_;
  std::set<Connection*>& registry_;
};

}  // namespace

void StallableNetwork::stall_connections() {
  for (Connection* connection : connections_) connection->set_reading_paused(true);
}

std::unique_ptr<Connection> StallableNetwork::connect(std::string_view address) {
  return std::make_unique<RegisteredConnection>(network_.connect(address), connections_);
}

}  // namespace subspace::bench
