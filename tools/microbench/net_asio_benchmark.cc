// The alternative to EpollLoop, on the traffic of net_benchmark.cc. See
// journal/decisions/event-loop.md.

#include <array>
#include <deque>

#include <benchmark/benchmark.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "common/check.h"

namespace subspace {
namespace {

namespace asio = boost::asio;
using Socket = asio::ip::tcp::socket;

constexpr size_t kConnectionCount = 400;
constexpr size_t kEncodedFrameBytes = 204;

// Without a buffer per connection, reading needs async_wait(); async_read_some() is the usual way.
struct Receiver {
  void start_read(Socket& socket) {
    auto on_read = [this, &socket](boost::system::error_code error, size_t size) {
      SUBSPACE_CHECK(!error && size == kEncodedFrameBytes);
      --pending_frame_count;
      start_read(socket);
    };
    if (!uses_async_wait) return socket.async_read_some(asio::buffer(buffer), on_read);
    socket.async_wait(Socket::wait_read, [this, &socket, on_read](boost::system::error_code error) {
      on_read(error, socket.read_some(asio::buffer(buffer)));
    });
  }

  bool uses_async_wait = false;
  size_t pending_frame_count = 0;
  std::array<char, 4096> buffer{};
};

void deliver_frame_with_asio(benchmark::State& state) {
  asio::io_context context(BOOST_ASIO_CONCURRENCY_HINT_UNSAFE);
  asio::ip::tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  Receiver receiver{.uses_async_wait = state.range(0) != 0};
  std::deque<Socket> clients;
  std::deque<Socket> servers;
  for (size_t index = 0; index < kConnectionCount; ++index) {
    clients.emplace_back(context).connect(acceptor.local_endpoint());
    servers.emplace_back(acceptor.accept()).set_option(asio::ip::tcp::no_delay(true));
    receiver.start_read(clients.back());
  }
  const std::array<char, kEncodedFrameBytes> frame{};
  while (state.KeepRunningBatch(kConnectionCount)) {
    receiver.pending_frame_count = kConnectionCount;
    for (Socket& server : servers) server.send(asio::buffer(frame));
    while (receiver.pending_frame_count > 0) context.run_one();
  }
}
BENCHMARK(deliver_frame_with_asio)->ArgName("async_wait")->Arg(0)->Arg(1)->Iterations(40'000);

}  // namespace
}  // namespace subspace
