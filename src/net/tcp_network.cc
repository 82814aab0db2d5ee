#include "net/tcp_network.h"

#include "net/framed_network.h"

namespace subspace {

std::unique_ptr<Network> make_tcp_network(EpollLoop& loop, const TcpOptions& options) {
  return std::make_unique<FramedNetwork>(loop, options, make_length_prefix_codec);
}

}  // namespace subspace
