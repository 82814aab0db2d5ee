#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "net/network.h"
#include "support/event_group.h"
#include "support/scheduler.h"
#include "support/simulated_event_loop.h"

namespace subspace {

class SimulatedDatagramSocket;
class SimulatedSocket;

struct FabricOptions {
  DurationRange latency{50us, 250us};  // one way
  // How long a stalled stream takes to notice that its path works again.
  DurationRange retransmission_delay{1ms, 200ms};
  Duration connect_timeout = 10s;
  // How long a destroyed connection keeps trying to send what was queued.
  Duration linger_timeout = 5s;
  // Connection::get_queued_bytes() counts the undelivered bytes beyond this.
  size_t send_buffer_bytes = size_t{64} << 10;
  size_t receive_window_bytes = size_t{64} << 10;
};

// Applies to the frames that a host sends or receives. TCP neither loses nor duplicates; those two
// imitate a client that drops or repeats messages.
struct FrameFaults {
  double loss_probability = 0;
  double duplication_probability = 0;
  DurationRange extra_latency{0ns, 0ns};
  // If nonzero, frames are lost and duplicated only on connections to this port.
  uint16_t port = 0;
};

struct TrafficCounts {
  uint64_t frame_count = 0;       // passed to send()
  uint64_t byte_count = 0;        // in those frames
  uint64_t connection_count = 0;  // established, attributed to the host that connected
};

// The network state of one machine, which outlives its processes.
struct SimulatedHost {
  bool can_reach(const SimulatedHost& destination) const;

  std::string name;
  size_t index = 0;
  SimulatedEventLoop* loop = nullptr;
  std::vector<SimulatedEventLoop*> client_loops;  // of the running process, if any
  bool is_powered = true;
  uint64_t power_loss_count = 0;
  bool is_isolated = false;
  std::vector<bool> blocked_destinations;  // by host index
  FrameFaults frame_faults;
  TrafficCounts traffic;
  std::map<uint16_t, std::weak_ptr<Network::AcceptHandler>> listeners;          // by port
  std::map<uint64_t, std::shared_ptr<SimulatedSocket>> open_sockets;            // in creation order
  std::map<uint16_t, std::weak_ptr<SimulatedDatagramSocket>> datagram_sockets;  // by port
};

// The network between all simulated machines, and its faults. Hosts are identified by name, and a
// method that takes one requires that it exists.
class NetworkFabric {
 public:
  NetworkFabric(Scheduler& scheduler, const FabricOptions& options)
      : scheduler_(scheduler), options_(options), events_(scheduler) {}

  // A partition stalls streams without telling either end. Partitions accumulate until heal().
  void partition(const std::vector<std::string>& side, const std::vector<std::string>& other_side);
  // Established streams keep flowing in the other direction; a handshake needs both.
  void partition_one_way(const std::vector<std::string>& sources,
                         const std::vector<std::string>& destinations);
  void isolate_host(std::string_view host_name);
  // Ends all partitions. Each stalled connection is reset with `reset_probability`, or resumes.
  void heal(double reset_probability = 0);

  // Both ends of each connection of the host get on_close().
  void reset_connections(std::string_view host_name);
  // Each connection of the host stays open but never delivers again, as after a NAT timeout.
  void make_connections_half_open(std::string_view host_name);
  void set_frame_faults(std::string_view host_name, const FrameFaults& faults);
  // For the datagrams of all hosts and ports.
  void set_datagram_faults(const FrameFaults& faults) { datagram_faults_ = faults; }

  // Each connection to `name` goes to a random one of `host_names`, even if that one is down.
  void set_dns_records(const std::string& name, std::vector<std::string> host_names) {
    dns_records_[name] = std::move(host_names);
  }

  TrafficCounts get_traffic() const;
  TrafficCounts get_traffic(std::string_view host_name) { return get_host(host_name).traffic; }
  size_t get_open_connection_count(std::string_view host_name) {
    return get_host(host_name).open_sockets.size();
  }

 private:
  friend class SimulatedDatagramSocket;
  friend class SimulatedNetwork;
  friend class SimulatedSocket;

  SimulatedHost& find_or_add_host(std::string_view name);
  SimulatedHost* find_host(std::string_view name);
  SimulatedHost& get_host(std::string_view name);
  SimulatedHost* resolve_name(std::string_view name);
  void block_paths(const std::vector<std::string>& sources,
                   const std::vector<std::string>& destinations);
  void retry_stalled_sockets(double reset_probability);

  Scheduler& scheduler_;
  FabricOptions options_;
  std::map<std::string, SimulatedHost, std::less<>> hosts_;
  std::vector<SimulatedHost*> hosts_by_index_;
  FrameFaults datagram_faults_;
  std::map<std::string, std::vector<std::string>, std::less<>> dns_records_;
  std::vector<std::shared_ptr<SimulatedSocket>> stalled_sockets_;
  uint64_t last_socket_id_ = 0;
  EventGroup events_;
};

}  // namespace subspace
