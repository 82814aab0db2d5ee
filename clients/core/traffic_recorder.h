#pragma once

#include "client/client_listener.h"
#include "host_network.h"

namespace subspace {

// Turns the observer's calls into the events of an Output.
class TrafficRecorder final : public ClientObserver {
 public:
  TrafficRecorder(core::Output& output, const HostNetwork& network)
      : output_(output), network_(network) {}

  void on_connection_open(uint64_t connection_number, std::string_view address) override {
    add_traffic(connection_number, {}).set_open_url(network_.make_url(address));
  }
  void on_frame_sent(uint64_t connection_number, const v1::ClientFrame&,
                     std::string_view bytes) override {
    add_traffic(connection_number, bytes).set_is_sent(true);
  }
  void on_frame_received(uint64_t connection_number, const v1::ServerFrame& frame,
                         std::string_view bytes) override {
    *add_traffic(connection_number, bytes).mutable_received_frame() = frame;
  }
  void on_connection_close(uint64_t connection_number, const v1::Error& reason) override {
    *add_traffic(connection_number, {}).mutable_close() = reason;
  }

 private:
  core::Traffic& add_traffic(uint64_t connection_number, std::string_view data) {
    core::Traffic& traffic = *output_.add_events()->mutable_traffic();
    traffic.set_connection_id(connection_number);
    traffic.set_data(std::string(data));
    return traffic;
  }

  core::Output& output_;
  const HostNetwork& network_;
};

}  // namespace subspace
