#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/check.h"
#include "net/socket.h"
#include "net/tcp_network.h"

namespace subspace {

inline constexpr size_t kTestMaxFrameBytes = size_t{4} << 20;

// Records what its connection delivers.
struct Endpoint final : ConnectionHandler {
  explicit Endpoint(std::unique_ptr<Connection> owned) : connection(std::move(owned)) {
    connection->set_handler(*this, kTestMaxFrameBytes);
  }

  void on_frame(std::string_view frame) override {
    if (before_frame) before_frame();
    frames.emplace_back(frame);
  }

  void on_long_frame(size_t max_bytes) override { long_frame_bytes = max_bytes; }
  void on_stall() override { ++stall_count; }
  void on_established() override { ++establishment_count; }

  void on_close(const Status& reason) override {
    EXPECT_FALSE(close_reason.has_value());
    close_reason = reason;
  }

  std::unique_ptr<Connection> connection;
  std::function<void()> before_frame;
  std::vector<std::string> frames;
  size_t long_frame_bytes = 0;
  int stall_count = 0;
  int establishment_count = 0;
  std::optional<Status> close_reason;
};

// A client that controls each byte.
class RawClient {
 public:
  explicit RawClient(const std::string& address)
      : socket_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
    const SocketAddress server = resolve_address(parse_address(address).value()).value().front();
    SUBSPACE_CHECK(connect(socket_.get(), server.get_pointer(), server.size) == 0);
  }

  void send_bytes(std::string_view bytes) {
    EXPECT_EQ(send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL), std::ssize(bytes));
  }

  void end_output() { shutdown(socket_.get(), SHUT_WR); }

  // Returns everything received so far.
  const std::string& receive_bytes() {
    char buffer[4096];
    ssize_t size = 0;
    while ((size = recv(socket_.get(), buffer, sizeof(buffer), MSG_DONTWAIT)) > 0) {
      received_.append(buffer, size);
    }
    is_closed_ = size == 0 || errno != EAGAIN;
    return received_;
  }

  bool is_closed() {
    receive_bytes();
    return is_closed_;
  }

 private:
  UniqueDescriptor socket_;
  std::string received_;
  bool is_closed_ = false;
};

class TransportFixture : public testing::Test {
 protected:
  bool run_until(const std::function<bool()>& predicate, Duration timeout = 60s) {
    const MonotonicTime deadline = loop_.get_time() + timeout;
    while (!predicate() && loop_.get_time() < deadline) loop_.run_once(1ms);
    return predicate();
  }

  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }

  bool wait_for_frames(const Endpoint& endpoint, size_t count) {
    return run_until([&] { return endpoint.frames.size() >= count; });
  }

  Status wait_for_close(const Endpoint& endpoint) {
    EXPECT_TRUE(run_until([&] { return endpoint.close_reason.has_value(); }));
    return endpoint.close_reason.value_or(absl::OkStatus());
  }

  Endpoint& wait_for_accept(size_t index = 0) {
    run_until([&] { return accepted_.size() > index; });
    return accepted_.at(index);
  }

  std::string start_listener(Network& network, std::string_view address = "127.0.0.1:0") {
    auto on_accept = [this](std::unique_ptr<Connection> connection) {
      accepted_.emplace_back(std::move(connection));
    };
    listener_ = network.listen(address, on_accept).value();
    return listener_->get_address();
  }

  std::unique_ptr<Connection> connect_to_listener(const TcpOptions& options = {}) {
    return make_tcp_network(loop_, options)->connect(listener_->get_address());
  }

  static TlsOptions make_tls_options(const CertifiedKey& authority,
                                     const std::string& host = "127.0.0.1") {
    return {issue_certificate(authority, "test", {&host, 1}).value(), authority.certificate_pem};
  }

  static TcpOptions make_tcp_options(const TlsOptions& options) {
    return {.tls = TlsContext::create(options).value(), .handshake_timeout = 60s};
  }

  const CertifiedKey authority_ = generate_certificate_authority("test CA").value();
  EpollLoop loop_;
  std::deque<Endpoint> accepted_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace subspace
