#include "support/simulated_datagram_socket.h"

namespace subspace {

void SimulatedDatagramSocket::send_datagram(const Datagram& datagram) {
  if (has_exited()) return;
  ++host_.traffic.frame_count;
  host_.traffic.byte_count += datagram.bytes.size();
  SimulatedHost& destination = *fabric_.hosts_by_index_.at(datagram.address[0]);
  if (!host_.can_reach(destination)) return;

  Scheduler& scheduler = fabric_.scheduler_;
  if (scheduler.get_random().generate_bool(fabric_.datagram_faults_.loss_probability)) {
    return scheduler.count_fault("datagram_lost");
  }
  schedule_arrival(destination, datagram);
  if (scheduler.get_random().generate_bool(fabric_.datagram_faults_.duplication_probability)) {
    scheduler.count_fault("datagram_duplicated");
    schedule_arrival(destination, datagram);
  }
}

void SimulatedDatagramSocket::schedule_arrival(SimulatedHost& destination,
                                               const Datagram& datagram) {
  const std::weak_ptr<SimulatedDatagramSocket> socket =
      destination.datagram_sockets[datagram.address[1]];
  if (socket.expired() || destination.loop == nullptr) return;
  SeededRandom& random = fabric_.scheduler_.get_random();
  Duration latency = loop_->get_output_delay() + random.generate_duration(fabric_.options_.latency);
  latency += random.generate_duration(fabric_.datagram_faults_.extra_latency);
  destination.loop->start_timer(
      latency, [socket, source = make_address(host_, port_), bytes = std::string(datagram.bytes)] {
        const Datagram received{source, bytes};
        if (const auto open_socket = socket.lock()) open_socket->receiver_({&received, 1});
      });
}

}  // namespace subspace
