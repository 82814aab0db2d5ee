#include "host_network.h"

#include <vector>

#include <fmt/core.h>

#include "common/bytes.h"

namespace subspace {

class HostNetwork::HostConnection final : public Connection {
 public:
  HostConnection(HostNetwork& network, uint32_t id) : network_(network), id_(id) {}
  ~HostConnection() override {
    network_.connections_.erase(id_);
    network_.add_command(id_).set_close(true);
  }

  void set_handler(ConnectionHandler& new_handler, size_t new_max_frame_bytes) override {
    handler = &new_handler;
    max_frame_bytes = new_max_frame_bytes;
  }
  void send(std::string_view frame) override {
    if (!is_open) return queued_frames.push_back(std::string(frame));
    std::string& bytes = *network_.add_command(id_).mutable_write();
    if (!network_.has_delimited_frames_)
      append_big_endian(bytes, static_cast<uint32_t>(frame.size()));
    bytes.append(frame);
  }
  size_t get_queued_bytes() const override { return 0; }
  uint64_t get_received_bytes() const override { return received_bytes; }
  void set_reading_paused(bool) override {}

  ConnectionHandler* handler = nullptr;
  size_t max_frame_bytes = 0;
  bool is_open = false;
  uint64_t received_bytes = 0;
  std::vector<std::string> queued_frames;
  std::string partial_frame;

 private:
  HostNetwork& network_;
  const uint32_t id_;
};

std::unique_ptr<Connection> HostNetwork::connect(std::string_view address) {
  auto connection = std::make_unique<HostConnection>(*this, ++connection_count_);
  connections_[connection_count_] = connection.get();
  add_command(connection_count_).set_open_url(make_url(address));
  return connection;
}

void HostNetwork::report_open(uint32_t connection_id) {
  HostConnection* connection = find_connection(connection_id);
  if (connection == nullptr) return;
  connection->is_open = true;
  // The handshake has received bytes, so the node is not silent.
  ++connection->received_bytes;
  for (const std::string& frame : std::exchange(connection->queued_frames, {})) {
    connection->send(frame);
  }
  connection->handler->on_established();
}

void HostNetwork::report_progress(uint32_t connection_id) {
  if (HostConnection* connection = find_connection(connection_id)) ++connection->received_bytes;
}

void HostNetwork::report_close(uint32_t connection_id, std::string_view reason) {
  if (HostConnection* connection = find_connection(connection_id)) {
    connection->handler->on_close(absl::UnavailableError(reason));
  }
}

void HostNetwork::receive_bytes(uint32_t connection_id, std::string_view bytes) {
  HostConnection* connection = find_connection(connection_id);
  if (connection == nullptr) return;
  connection->received_bytes += bytes.size();
  if (has_delimited_frames_) return connection->handler->on_frame(bytes);

  // As a local, the buffer outlives a frame that ends the connection.
  std::string buffer = std::move(connection->partial_frame.append(bytes));
  std::string_view input = buffer;
  while (input.size() >= sizeof(uint32_t)) {
    const size_t size = ByteReader(input).read_big_endian<uint32_t>();
    if (size > connection->max_frame_bytes) {
      return report_close(connection_id, fmt::format("frame size {} exceeds max_frame_bytes {}",
                                                     size, connection->max_frame_bytes));
    }
    if (input.size() < sizeof(uint32_t) + size) break;
    connection->handler->on_frame(input.substr(sizeof(uint32_t), size));
    if (find_connection(connection_id) == nullptr) return;
    input.remove_prefix(sizeof(uint32_t) + size);
  }
  connection->partial_frame = std::move(buffer.erase(0, buffer.size() - input.size()));
}

HostNetwork::HostConnection* HostNetwork::find_connection(uint32_t connection_id) const {
  const auto entry = connections_.find(connection_id);
  return entry == connections_.end() ? nullptr : entry->second;
}

core::Command& HostNetwork::add_command(uint32_t connection_id) {
  core::Command& command = *output_.add_commands();
  command.set_connection_id(connection_id);
  return command;
}

}  // namespace subspace
