#pragma once

#include <memory>

#include "net/tcp_network.h"

namespace subspace {

// Like make_tcp_network(), but TLS connections also use UDP where it gets through: see
// DatagramConnection. A listener binds the same port for both. It also serves the clients of
// make_tcp_network(), and without TLS or `offers_datagrams` it keeps every client on TCP.
std::unique_ptr<Network> make_datagram_network(const NetworkLoops& loops, const TcpOptions& options,
                                               bool offers_datagrams = true);

}  // namespace subspace
