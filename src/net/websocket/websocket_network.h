#pragma once

#include <memory>

#include "net/tcp_network.h"

namespace subspace {

// A WebSocket server on any request path: each binary message is one frame. connect() fails with
// kUnimplemented. Lifetimes are those of make_tcp_network(). The library is subspace_websocket.
std::unique_ptr<Network> make_websocket_network(const NetworkLoops& loops,
                                                const TcpOptions& options = {});

}  // namespace subspace
