#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "common/status.h"

namespace subspace::bench {

// IPv4 packets, with their headers. Those that only acknowledge count too.
struct Traffic {
  Traffic operator+(const Traffic& other) const {
    return {bytes + other.bytes, packet_count + other.packet_count};
  }

  uint64_t bytes = 0;
  uint64_t packet_count = 0;
};

// Zero if `descriptor` is not an open TCP socket.
Traffic read_received_tcp_traffic(int descriptor);

// Sums both directions of the TCP connections that some listeners of this machine have accepted.
class ListenerMonitor {
 public:
  // Includes the connections that have ended, as of their last sample.
  StatusOr<Traffic> sample_traffic(const std::vector<uint16_t>& listener_ports);
  // The part of the last sample that these listeners have accepted.
  Traffic get_traffic(const std::vector<uint16_t>& listener_ports) const;

 private:
  struct Socket {
    uint16_t listener_port = 0;
    Traffic traffic;
  };

  Status read_sockets(const std::vector<uint16_t>& listener_ports);

  std::map<uint64_t, Socket> sockets_by_cookie_;
};

}  // namespace subspace::bench
