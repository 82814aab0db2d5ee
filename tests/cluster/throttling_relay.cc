#include "throttling_relay.h"

#include <poll.h>

#include <array>

#include <fmt/core.h>

#include "common/check.h"

namespace subspace {
namespace {

// Returns the number of bytes copied, or zero once either socket has closed.
size_t copy_bytes(int source, int destination, std::string& buffer) {
  const ssize_t size = ::recv(source, buffer.data(), buffer.size(), 0);
  return size > 0 && ::send(destination, buffer.data(), size, MSG_NOSIGNAL) == size ? size : 0;
}

}  // namespace

ThrottlingRelay::ThrottlingRelay(const std::string& server_address, const RelayOptions& options)
    : options_(options) {
  socklen_t size = sizeof(address_);
  SUBSPACE_CHECK(::bind(listener_.get(), reinterpret_cast<sockaddr*>(&address_), size) == 0);
  SUBSPACE_CHECK(::listen(listener_.get(), 1) == 0);
  ::getsockname(listener_.get(), reinterpret_cast<sockaddr*>(&address_), &size);
  sockaddr_in target = address_;
  target.sin_port = htons(std::stoi(server_address.substr(server_address.rfind(':') + 1)));
  SUBSPACE_CHECK(::connect(server_.get(), reinterpret_cast<sockaddr*>(&target), size) == 0);
  thread_ = std::jthread([this] { relay_bytes(); });
}

ThrottlingRelay::~ThrottlingRelay() {
  ::shutdown(listener_.get(), SHUT_RDWR);
  ::shutdown(server_.get(), SHUT_RDWR);
}

std::string ThrottlingRelay::get_address() const {
  return fmt::format("127.0.0.1:{}", ntohs(address_.sin_port));
}

void ThrottlingRelay::relay_bytes() const {
  const UniqueDescriptor client(::accept(listener_.get(), nullptr, nullptr));
  std::array<pollfd, 2> sockets = {{{client.get(), POLLIN}, {server_.get(), POLLIN}}};
  std::string buffer(options_.chunk_bytes, '\0');
  size_t uploaded_bytes = 0;
  while (::poll(sockets.data(), sockets.size(), -1) > 0) {
    if (sockets[0].revents != 0) {
      const size_t size = copy_bytes(client.get(), server_.get(), buffer);
      if (size == 0) return;
      uploaded_bytes += size;
      if (uploaded_bytes >= options_.max_upload_bytes) sockets[0].fd = -1;
    }
    if (sockets[1].revents != 0 && copy_bytes(server_.get(), client.get(), buffer) == 0) return;
    std::this_thread::sleep_for(options_.chunk_interval);
  }
}

}  // namespace subspace
