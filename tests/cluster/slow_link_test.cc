#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <fstream>
#include <thread>

#include "net/unique_descriptor.h"
#include "process_fixture.h"

namespace subspace {
namespace {

// Relays one loopback connection, at no more than 100 KB/s toward the server.
class ThrottlingRelay {
 public:
  explicit ThrottlingRelay(const std::string& server_address) {
    socklen_t size = sizeof(address_);
    SUBSPACE_CHECK(::bind(listener_.get(), reinterpret_cast<sockaddr*>(&address_), size) == 0);
    SUBSPACE_CHECK(::listen(listener_.get(), 1) == 0);
    ::getsockname(listener_.get(), reinterpret_cast<sockaddr*>(&address_), &size);
    sockaddr_in target = address_;
    target.sin_port = htons(std::stoi(server_address.substr(server_address.rfind(':') + 1)));
    SUBSPACE_CHECK(::connect(server_.get(), reinterpret_cast<sockaddr*>(&target), size) == 0);
    thread_ = std::jthread([this] { relay_bytes(); });
  }

  ~ThrottlingRelay() {
    ::shutdown(listener_.get(), SHUT_RDWR);
    ::shutdown(server_.get(), SHUT_RDWR);
  }

  std::string get_address() const { return fmt::format("127.0.0.1:{}", ntohs(address_.sin_port)); }

 private:
  static bool copy_bytes(int source, int destination) {
    std::array<char, 1000> buffer;
    const ssize_t size = ::recv(source, buffer.data(), buffer.size(), 0);
    return size > 0 && ::send(destination, buffer.data(), size, MSG_NOSIGNAL) == size;
  }

  void relay_bytes() const {
    const UniqueDescriptor client(::accept(listener_.get(), nullptr, nullptr));
    std::array<pollfd, 2> sockets = {{{client.get(), POLLIN}, {server_.get(), POLLIN}}};
    while (::poll(sockets.data(), sockets.size(), -1) > 0) {
      if (sockets[0].revents != 0 && !copy_bytes(client.get(), server_.get())) return;
      if (sockets[1].revents != 0 && !copy_bytes(server_.get(), client.get())) return;
      std::this_thread::sleep_for(10ms);
    }
  }

  sockaddr_in address_{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  UniqueDescriptor listener_{::socket(AF_INET, SOCK_STREAM, 0)};
  UniqueDescriptor server_{::socket(AF_INET, SOCK_STREAM, 0)};
  std::jthread thread_;
};

int64_t read_resident_mib(pid_t process) {
  int64_t total_pages = 0;
  int64_t resident_pages = 0;
  std::ifstream(fmt::format("/proc/{}/statm", process)) >> total_pages >> resident_pages;
  EXPECT_GT(resident_pages, 0);
  return resident_pages * ::getpagesize() >> 20;
}

using SlowLinkTest = ProcessClusterTest;

TEST_F(SlowLinkTest, UploadMayTakeLongerThanTheLoginTimeout) {
  ClientOptions options = make_client_options({PlayerId(1)});
  const ThrottlingRelay relay(options.addresses.front());
  options.addresses = {relay.get_address()};
  options.follows_redirects = false;
  options.uses_advertised_addresses = false;
  // Long enough for a login on a busy machine, and still shorter than the server's idle interval.
  options.silence_timeout = 1500ms;
  options.request_timeout = 40s;
  v1::NewVessel vessel = make_landed_vessel();
  vessel.set_definition(std::string(800'000, 'x'));
  EXPECT_GRANTED(create_client(options).launch(vessel));
}

TEST_F(SlowLinkTest, UnreadRepliesTakeBoundedMemory) {
  v1::NewVessel vessel = make_landed_vessel();
  vessel.set_definition(std::string(4 << 20, 'x'));
  const v1::Request request =
      format_message("request_id: 1 get_definition <vessel_id: {}>", import_vessels({vessel})[0]);
  const auto client = connect_raw_player(1);
  EXPECT_GRANTED(client->call(request));
  const pid_t gateway = cluster_->get_pid(NodeId(1));
  const int64_t initial_mib = read_resident_mib(gateway);

  client->get_connection().set_reading_paused(true);
  client->send_requests(std::vector(1000, request));
  run_for(3s);
  EXPECT_LT(read_resident_mib(gateway), initial_mib + 300);
}

}  // namespace
}  // namespace subspace
