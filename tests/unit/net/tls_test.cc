#include <openssl/ssl.h>
#include "net/tls_handshake.h"
#include "transport_fixture.h"

namespace subspace {
namespace {

using testing::HasSubstr;

class TlsTest : public TransportFixture {
 protected:
  void start_server(const TlsOptions& options, std::string_view address = "127.0.0.1:0") {
    start_listener(*make_tcp_network(loop_, make_tcp_options(options)), address);
  }

  // Returns "OK" if the server accepts the client, and otherwise the client's failure.
  std::string try_handshake(const TlsOptions& options) {
    const size_t accepted_count = accepted_.size();
    Endpoint client(connect_to_listener(make_tcp_options(options)));
    EXPECT_TRUE(
        run_until([&] { return client.close_reason || accepted_.size() > accepted_count; }));
    return client.close_reason.value_or(absl::OkStatus()).ToString();
  }

  const CertifiedKey other_authority_ = generate_certificate_authority("other CA").value();
  const TlsOptions anonymous_client_{.trusted_certificates_pem = authority_.certificate_pem};
};

TEST_F(TlsTest, ClientVerifiesTheHost) {
  start_server(make_tls_options(authority_, "localhost"), "localhost:0");
  EXPECT_EQ(try_handshake(anonymous_client_), "OK");
  start_server(make_tls_options(authority_, "other.test"), "localhost:0");
  EXPECT_THAT(try_handshake(anonymous_client_), HasSubstr("hostname mismatch"));
  start_server(make_tls_options(authority_, "127.0.0.2"));
  EXPECT_THAT(try_handshake(anonymous_client_), HasSubstr("IP address mismatch"));
}

TEST_F(TlsTest, ClientVerifiesTheAuthority) {
  start_server(make_tls_options(other_authority_));
  EXPECT_THAT(try_handshake(anonymous_client_), HasSubstr("UNAUTHENTICATED"));
  EXPECT_THAT(try_handshake({}), HasSubstr("UNAUTHENTICATED"));
}

TEST_F(TlsTest, MutualTlsRequiresACertificateOfTheAuthorityOnBothSides) {
  TlsOptions member = make_tls_options(authority_, "other.test");
  member.is_mutual = true;
  TlsOptions foreign = member;
  foreign.identity = make_tls_options(other_authority_).identity;
  start_server(member);
  EXPECT_EQ(try_handshake(member), "OK");
  EXPECT_NE(try_handshake(foreign), "OK");
  start_server(foreign);
  EXPECT_THAT(try_handshake(member), HasSubstr("UNAUTHENTICATED"));

  member.identity = make_tls_options(authority_).identity;
  start_server(member);
  EXPECT_THAT(try_handshake(anonymous_client_), HasSubstr("certificate required"));
}

TEST_F(TlsTest, GroupsMustOverlap) {
  start_server(make_tls_options(authority_));
  TlsOptions client = anonymous_client_;
  client.groups = "P-256";
  EXPECT_EQ(try_handshake(client), "OK");
  client.groups = "P-384";
  EXPECT_NE(try_handshake(client), "OK");
}

TEST_F(TlsTest, ReloadKeepsConnectionsAndAFailedReloadChangesNothing) {
  const TcpOptions options = make_tcp_options(make_tls_options(authority_));
  start_listener(*make_tcp_network(loop_, options));
  Endpoint client(connect_to_listener(make_tcp_options(anonymous_client_)));
  Endpoint& server = wait_for_accept();

  EXPECT_FALSE(options.tls->reload({.identity = {"invalid", "invalid"}}).ok());
  EXPECT_EQ(try_handshake(anonymous_client_), "OK");
  ASSERT_TRUE(options.tls->reload(make_tls_options(other_authority_)).ok());
  EXPECT_NE(try_handshake(anonymous_client_), "OK");
  const std::string bundle = authority_.certificate_pem + other_authority_.certificate_pem;
  EXPECT_EQ(try_handshake({.trusted_certificates_pem = bundle}), "OK");
  client.connection->send("frame");
  EXPECT_TRUE(wait_for_frames(server, 1));
}

TEST_F(TlsTest, SmallFrameIsOneRecord) {
  start_server(make_tls_options(authority_));
  Endpoint client(connect_to_listener(make_tcp_options(anonymous_client_)));
  Endpoint& server = wait_for_accept();
  const uint64_t handshake_bytes = server.connection->get_received_bytes();
  client.connection->send(std::string(100, 'x'));
  ASSERT_TRUE(wait_for_frames(server, 1));
  constexpr size_t kRecordOverhead = 22;
  EXPECT_EQ(server.connection->get_received_bytes() - handshake_bytes, 4 + 100 + kRecordOverhead);
}

TEST_F(TlsTest, ServerClosesSilentAndPlaintextClients) {
  TcpOptions options = make_tcp_options(make_tls_options(authority_));
  RawClient plaintext(start_listener(*make_tcp_network(loop_, options)));
  plaintext.send_bytes("not a TLS record");
  EXPECT_TRUE(run_until([&] { return plaintext.is_closed(); }, options.handshake_timeout / 2));
  options.handshake_timeout = 20ms;
  RawClient silent(start_listener(*make_tcp_network(loop_, options)));
  EXPECT_TRUE(run_until([&] { return silent.is_closed(); }));
  EXPECT_TRUE(accepted_.empty());
}

TEST_F(TlsTest, ServerSkipsTheHandshakeOfAClientThatHasLeft) {
  start_server(make_tls_options(authority_));
  std::string hello;
  std::string_view input;
  TlsHandshake handshake(*TlsContext::create(anonymous_client_).value(), "127.0.0.1", hello);
  ASSERT_TRUE(handshake.advance(input).ok());
  RawClient departed(listener_->get_address());
  RawClient waiting(listener_->get_address());
  departed.send_bytes(hello);
  departed.end_output();
  waiting.send_bytes(hello);
  ASSERT_TRUE(run_until([&] { return departed.is_closed() && !waiting.receive_bytes().empty(); }));
  EXPECT_EQ(departed.receive_bytes(), "");
}

TEST_F(TlsTest, ClientHandshakeTimesOut) {
  const UniqueDescriptor server = open_listening_socket({"127.0.0.1", 0}).value();
  TcpOptions options = make_tcp_options(anonymous_client_);
  options.handshake_timeout = 20ms;
  Endpoint client(make_tcp_network(loop_, options)
                      ->connect(format_address({"127.0.0.1", get_local_port(server.get())})));
  EXPECT_TRUE(absl::IsDeadlineExceeded(wait_for_close(client)));
}

TEST_F(TlsTest, InvalidOptionsAreNamed) {
  const auto get_error = [](const TlsOptions& options) {
    return TlsContext::create(options).status().ToString();
  };
  EXPECT_THAT(get_error({.groups = "X1"}), HasSubstr("TLS groups \"X1\""));
  EXPECT_THAT(get_error({.identity = {authority_.certificate_pem, ""}}), HasSubstr("private key"));
  EXPECT_THAT(
      get_error({.identity = {authority_.certificate_pem, other_authority_.private_key_pem}}),
      HasSubstr("mismatch"));
  EXPECT_THAT(get_error({.identity = authority_, .is_mutual = true}), HasSubstr("CA certificate"));
  EXPECT_FALSE(issue_certificate(authority_, "test", std::vector<std::string>{"a,DNS:b"}).ok());
  const auto network = make_tcp_network(loop_, make_tcp_options(anonymous_client_));
  EXPECT_TRUE(absl::IsInvalidArgument(network->listen("127.0.0.1:0", nullptr).status()));
}

TEST(TlsServerContextTest, LoadsNoSystemCertificates) {
  const CertifiedKey identity = generate_certificate_authority("server").value();
  const auto context = TlsContext::create({.identity = identity}).value()->get_native_context();
  EXPECT_EQ(sk_X509_OBJECT_num(X509_STORE_get0_objects(SSL_CTX_get_cert_store(context.get()))), 0);
}

}  // namespace
}  // namespace subspace
