#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/task_scope.h"
#include "common/timer.h"
#include "net/datagram.h"
#include "net/epoll_loop.h"

namespace subspace {

// Sends and receives datagrams in batches. While they arrive in quick succession it polls, which
// saves a wake-up for each one received and an epoll callback for each one sent. It is shared,
// because the receiver may release it.
class UdpSocket final : public DatagramSender,
                        public std::enable_shared_from_this<UdpSocket>,
                        private DescriptorHandler {
 public:
  using Receiver = std::function<void(std::span<const Datagram>)>;

  static constexpr size_t kMaxBatchSize = 64;

  // One system call carries at most `batch_size` datagrams. An incomplete batch is sent before the
  // loop waits again.
  UdpSocket(EpollLoop& loop, UniqueDescriptor socket, size_t batch_size, Receiver receiver);
  ~UdpSocket() override;

  void send_datagram(const Datagram& datagram) override;

 private:
  void on_ready(uint32_t /*events*/) override { receive_datagrams(); }
  void receive_datagrams();
  size_t receive_batch(size_t batch_size);
  void flush_output();

  EpollLoop& loop_;
  const UniqueDescriptor socket_;
  // See find_wildcard_family().
  const int wildcard_family_;
  const size_t batch_size_;
  const Receiver receiver_;
  // These point into `output_bytes_`, which never reallocates.
  std::vector<Datagram> output_;
  std::string output_bytes_;
  int remaining_empty_polls_ = 0;
  Timer poll_timer_;
  TaskScope tasks_;
};

}  // namespace subspace
