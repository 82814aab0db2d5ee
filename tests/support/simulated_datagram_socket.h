#pragma once

#include <functional>
#include <span>

#include "net/datagram.h"
#include "support/network_fabric.h"

namespace subspace {

// A UDP socket of one process. Each datagram has its own latency, so they overtake each other and
// the streams. A partition drops them, and a paused process receives them when it resumes.
class SimulatedDatagramSocket final : public DatagramSender {
 public:
  using Receiver = std::function<void(std::span<const Datagram>)>;

  static DatagramAddress make_address(const SimulatedHost& host, uint16_t port) {
    return {static_cast<uint32_t>(host.index), port};
  }

  SimulatedDatagramSocket(NetworkFabric& fabric, SimulatedHost& host, uint16_t port,
                          Receiver receiver)
      : fabric_(fabric),
        host_(host),
        loop_(host.loop),
        port_(port),
        receiver_(std::move(receiver)) {}

  void send_datagram(const Datagram& datagram) override;

 private:
  bool has_exited() const { return loop_ == nullptr || host_.loop != loop_; }
  void schedule_arrival(SimulatedHost& destination, const Datagram& datagram);

  NetworkFabric& fabric_;
  SimulatedHost& host_;
  SimulatedEventLoop* const loop_;
  const uint16_t port_;
  const Receiver receiver_;
};

}  // namespace subspace
