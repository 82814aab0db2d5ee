#include "bench/unverified_handshake.h"

#include <random>

#include <gtest/gtest.h>

#include "net/tls_session.h"

namespace subspace::bench {
namespace {

struct Peer {
  Peer(const TlsContext& context, const std::string& server_host)
      : session(context, server_host, workspace, meter) {}

  std::string take_output() { return std::exchange(workspace.output, {}); }
  std::string receive_bytes(std::string_view bytes) {
    std::string buffer(bytes.size() + kMaxTlsRecordBytes, '\0');
    return std::string(session.decrypt(bytes, buffer));
  }

  TlsWorkspace workspace;
  OverheadMeter meter;
  TlsSession session;
};

class UnverifiedHandshakeTest : public testing::Test {
 protected:
  // Returns the server's answer to the ClientHello.
  std::string start_handshake() {
    client_ = std::make_unique<Peer>(*client_context_, "127.0.0.1");
    server_ = std::make_unique<Peer>(*server_context_, "");
    client_->receive_bytes("");
    server_->receive_bytes(client_->take_output());
    return server_->take_output();
  }

  const std::shared_ptr<TlsContext> client_context_ =
      TlsContext::create({.make_client_handshake = make_unverified_handshake}).value();
  const std::shared_ptr<TlsContext> server_context_ =
      TlsContext::create({.identity = generate_certificate_authority("server").value()}).value();
  std::unique_ptr<Peer> client_;
  std::unique_ptr<Peer> server_;
};

TEST_F(UnverifiedHandshakeTest, AgreesOnKeysWithOpenSslForAnySegmentation) {
  for (const size_t segment_size : {1, 7, 200, 100'000}) {
    const std::string flight = start_handshake();
    for (size_t offset = 0; offset < flight.size(); offset += segment_size)
      client_->receive_bytes(flight.substr(offset, segment_size));
    ASSERT_TRUE(client_->session.is_established()) << client_->session.get_status();
    client_->session.encrypt("request");
    ASSERT_EQ(server_->receive_bytes(client_->take_output()), "request");
    server_->session.encrypt("reply");
    EXPECT_EQ(client_->receive_bytes(server_->take_output()), "reply");
  }
}

TEST_F(UnverifiedHandshakeTest, CorruptFlightEstablishesNothing) {
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 1000; ++iteration) {
    std::string flight = start_handshake();
    // The version in the first record's header is neither read nor authenticated.
    flight[3 + random() % (flight.size() - 3)] ^= static_cast<char>(1 + random() % 255);
    client_->receive_bytes(flight);
    ASSERT_FALSE(client_->session.is_established()) << iteration;
  }
}

}  // namespace
}  // namespace subspace::bench
