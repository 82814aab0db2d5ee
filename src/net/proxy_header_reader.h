#pragma once

#include <string>

#include "common/timer.h"
#include "net/epoll_loop.h"
#include "net/proxy_header.h"
#include "net/unique_descriptor.h"

namespace subspace {

// Consumes the PROXY header of an accepted socket, and no byte that follows it.
class ProxyHeaderReader final : private DescriptorHandler {
 public:
  // It runs once, later, and may destroy the reader.
  using DoneHandler = Callback<void(UniqueDescriptor, const StatusOr<ProxyHeader>&)>;

  ProxyHeaderReader(EpollLoop& loop, UniqueDescriptor socket, Duration timeout,
                    DoneHandler on_done);
  ~ProxyHeaderReader() override;

 private:
  void on_ready(uint32_t events) override;
  void finish(const StatusOr<ProxyHeader>& header);

  EpollLoop& loop_;
  UniqueDescriptor socket_;
  DoneHandler on_done_;
  // An incomplete header.
  std::string consumed_;
  Timer timer_;
};

}  // namespace subspace
