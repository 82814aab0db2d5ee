#include "net/proxy_header_reader.h"

#include <sys/epoll.h>

#include <fmt/core.h>

#include "net/socket.h"

namespace subspace {

ProxyHeaderReader::ProxyHeaderReader(EpollLoop& loop, UniqueDescriptor socket, Duration timeout,
                                     DoneHandler on_done)
    : loop_(loop),
      socket_(std::move(socket)),
      on_done_(std::move(on_done)),
      timer_(loop, [this, timeout] {
        finish(absl::DeadlineExceededError(
            fmt::format("no PROXY header within handshake_timeout {} ms", timeout / 1ms)));
      }) {
  timer_.start(timeout);
  loop_.watch_descriptor(socket_.get(), EPOLLIN, *this);
}

ProxyHeaderReader::~ProxyHeaderReader() {
  if (socket_.is_open()) loop_.watch_descriptor(socket_.get(), 0, *this);
}

void ProxyHeaderReader::on_ready(uint32_t /*events*/) {
  char buffer[kMaxProxyHeaderBytes];
  const size_t old_size = consumed_.size();
  const ssize_t size = recv(socket_.get(), buffer, sizeof(buffer) - old_size, MSG_PEEK);
  if (size == 0) return finish(absl::UnavailableError("connection closed by the peer"));
  if (size < 0 && errno == EAGAIN) return;
  if (size < 0) return finish(make_socket_error("receive", errno));

  const auto header = decode_proxy_header(consumed_.append(buffer, size));
  if (!header.ok()) return finish(header.status());
  // The bytes of an incomplete header are consumed too, or the socket would stay readable.
  const size_t byte_count = (*header ? (*header)->byte_count : consumed_.size()) - old_size;
  if (recv(socket_.get(), buffer, byte_count, 0) != static_cast<ssize_t>(byte_count))
    return finish(make_socket_error("receive", errno));
  if (*header) finish(**header);
}

void ProxyHeaderReader::finish(const StatusOr<ProxyHeader>& header) {
  timer_.stop();
  loop_.watch_descriptor(socket_.get(), 0, *this);
  std::exchange(on_done_, nullptr)(std::exchange(socket_, UniqueDescriptor()), header);
}

}  // namespace subspace
