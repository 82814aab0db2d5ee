#pragma once

#include <memory>

#include "net/frame_codec.h"
#include "net/framed_connection.h"

namespace subspace {

// The Network over TCP sockets, for any FrameCodec.
class FramedNetwork : public Network {
 public:
  FramedNetwork(const NetworkLoops& loops, const TcpOptions& options, FrameCodecFactory make_codec);

  // Blocks while it resolves a host name, so it belongs in startup.
  StatusOr<std::unique_ptr<Listener>> listen(std::string_view address,
                                             AcceptHandler on_accept) override;
  std::unique_ptr<Connection> connect(std::string_view address) override;

 protected:
  std::unique_ptr<FramedConnection> open_connection(const StatusOr<Address>& address);

 private:
  std::shared_ptr<TransportContext> get_context(size_t loop_index) const {
    return {contexts_, &contexts_->at(loop_index)};
  }

  const std::shared_ptr<std::deque<TransportContext>> contexts_ =
      std::make_shared<std::deque<TransportContext>>();
  const FrameCodecFactory make_codec_;
};

}  // namespace subspace
