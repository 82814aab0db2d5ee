#pragma once

#include <array>

#include <boost/container/small_vector.hpp>

#include "bench/impaired_connection.h"
#include "bench/meter.h"
#include "net/network.h"

namespace subspace::bench {

// One bot's outgoing connections. It counts their IP packets, and can make them stop reading, like
// those of a hung game client. It must outlive them.
class BotNetwork final : public Network {
 public:
  BotNetwork(Network& network, Meter& meter, Impairment& impairment)
      : network_(network), meter_(meter), impairment_(impairment) {}

  // Adds what has arrived since the last call to the meter. So does the end of a connection.
  void sample_traffic();
  // The connections that exist now never read again.
  void stall_connections();
  // Hints that the newest connection is about to be used. The first waits for no load.
  void prefetch_connection() const;
  void prefetch_send_state() const;

  StatusOr<std::unique_ptr<Listener>> listen(std::string_view address,
                                             AcceptHandler on_accept) override {
    return network_.listen(address, std::move(on_accept));
  }
  std::unique_ptr<Connection> connect(std::string_view address) override;

 private:
  class MeteredConnection;

  Network& network_;
  Meter& meter_;
  Impairment& impairment_;
  // The newest is last.
  boost::container::small_vector<MeteredConnection*, 2> connections_;
  // The newest connection's layers and its handler. They may have been destroyed.
  std::array<const void*, 4> layer_addresses_{};
};

}  // namespace subspace::bench
