#include "net/tls_session.h"

#include <random>

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>
#include <openssl/ssl.h>

#include "net/openssl.h"

namespace subspace {
namespace {

using namespace std::string_view_literals;
using testing::HasSubstr;

// The other end is OpenSSL's own record layer. The parameters are the cipher suite, and whether
// the session under test is the server.
class TlsSessionTest : public testing::TestWithParam<std::tuple<std::string, bool>> {
 protected:
  void SetUp() override {
    const auto& [suite, is_server] = GetParam();
    const CertifiedKey authority = generate_certificate_authority("test CA").value();
    const std::vector<std::string> hosts = {"localhost"};
    const auto context = TlsContext::create({issue_certificate(authority, "test", hosts).value(),
                                             authority.certificate_pem})
                             .value();
    session_.emplace(*context, is_server ? "" : "localhost", workspace_, meter_);
    peer_.reset(SSL_new(context->get_native_context().get()));
    SSL_CTX* peer_context = SSL_get_SSL_CTX(peer_.get());
    SSL_CTX_set_keylog_callback(peer_context, [](const SSL* ssl, const char* line) {
      if (SSL_get_app_data(ssl) == nullptr) return TlsHandshake::capture_secret(ssl, line);
      static_cast<TlsSessionTest*>(SSL_get_app_data(ssl))->capture_peer_secret(line);
    });
    SSL_set_app_data(peer_.get(), this);
    SSL_set_bio(peer_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_ciphersuites(peer_.get(), suite.c_str());
    SSL_set_num_tickets(peer_.get(), 2);
    is_server ? SSL_set_connect_state(peer_.get()) : SSL_set_accept_state(peer_.get());
  }

  void capture_peer_secret(std::string_view line) {
    if (!line.starts_with(is_session_server() ? "CLIENT_TRAFFIC_SECRET_0"
                                              : "SERVER_TRAFFIC_SECRET_0")) {
      return;
    }
    const std::string secret =
        absl::HexStringToBytes(std::string(line.substr(line.rfind(' ') + 1)));
    peer_cipher_.emplace(SSL_CIPHER_get_protocol_id(SSL_get_pending_cipher(peer_.get())),
                         std::vector<uint8_t>(secret.begin(), secret.end()), workspace_);
  }

  bool is_session_server() const { return std::get<1>(GetParam()); }

  // For receive_from_peer(), which needs the first nonce of the peer's key.
  void complete_handshake_without_tickets() {
    SSL_set_num_tickets(peer_.get(), 0);
    complete_handshake();
  }

  // Passes the session an authentic record that OpenSSL would not send.
  std::string receive_from_peer(TlsContentType type, std::string_view content) {
    std::string record;
    peer_cipher_->seal_record({type, content}, record);
    return decrypt(record);
  }

  void expect_limit_on_repeated_record(TlsContentType type, std::string_view content) {
    complete_handshake_without_tickets();
    std::string records;
    for (int index = 0; index < 2000; ++index) peer_cipher_->seal_record({type, content}, records);
    decrypt(records);
    EXPECT_TRUE(absl::IsResourceExhausted(session_->get_status())) << session_->get_status();
  }

  void expect_sent_alert(int description) {
    EXPECT_THAT(session_->get_status().ToString(),
                HasSubstr("sent alert " + std::to_string(description) + " "));
  }

  void complete_handshake() {
    for (int flight = 0; flight < 3; ++flight) {
      EXPECT_EQ(receive_at_peer(), "");
      EXPECT_EQ(decrypt(take_peer_output()), "");
    }
    ASSERT_TRUE(session_->is_established()) << session_->get_status();
    ASSERT_EQ(SSL_get_cipher_name(peer_.get()), std::get<0>(GetParam()));
  }

  void complete_tls12_handshake() {
    SSL_set_max_proto_version(peer_.get(), TLS1_2_VERSION);
    for (int flight = 0; flight < 4; ++flight) {
      EXPECT_EQ(receive_at_peer(), "");
      EXPECT_EQ(decrypt(take_peer_output()), "");
    }
    ASSERT_TRUE(session_->is_established()) << session_->get_status();
    ASSERT_EQ(SSL_version(peer_.get()), TLS1_2_VERSION);
  }

  std::string take_peer_output() {
    std::string bytes(BIO_ctrl_pending(SSL_get_wbio(peer_.get())), '\0');
    BIO_read(SSL_get_wbio(peer_.get()), bytes.data(), static_cast<int>(bytes.size()));
    return bytes;
  }

  std::string encrypt_at_peer(std::string_view text) {
    SSL_write(peer_.get(), text.data(), static_cast<int>(text.size()));
    return take_peer_output();
  }

  std::string receive_at_peer() {
    const std::string records = std::exchange(workspace_.output, {});
    BIO_write(SSL_get_rbio(peer_.get()), records.data(), static_cast<int>(records.size()));
    std::string text;
    std::array<char, 4096> buffer;
    for (size_t size = 0; SSL_read_ex(peer_.get(), buffer.data(), buffer.size(), &size) == 1;) {
      text.append(buffer.data(), size);
    }
    return text;
  }

  std::string decrypt(std::string_view ciphertext) {
    std::vector<char> buffer(ciphertext.size() + kMaxTlsRecordBytes);
    return std::string(session_->decrypt(ciphertext, buffer));
  }

  TlsWorkspace workspace_;
  OverheadMeter meter_;
  std::optional<TlsSession> session_;
  std::optional<TlsRecordCipher> peer_cipher_;
  std::unique_ptr<SSL, OpenSslDeleter<SSL_free>> peer_;
};

TEST_P(TlsSessionTest, Tls12ExchangesFullRecordsInFragmentsAndCloses) {
  complete_tls12_handshake();
  const std::string text(40'000, 'x');
  session_->encrypt(text);
  EXPECT_TRUE(receive_at_peer() == text);
  const std::string records = encrypt_at_peer(text);
  std::string received;
  for (size_t offset = 0; offset < records.size(); offset += 997) {
    received += decrypt(records.substr(offset, 997));
  }
  EXPECT_TRUE(received == text);
  SSL_shutdown(peer_.get());
  decrypt(take_peer_output());
  EXPECT_TRUE(absl::IsUnavailable(session_->get_status()));
}

TEST_P(TlsSessionTest, Tls12RefusesAChangedRecord) {
  complete_tls12_handshake();
  std::string record = encrypt_at_peer("text");
  record.back() ^= 1;
  EXPECT_EQ(decrypt(record), "");
  EXPECT_TRUE(absl::IsFailedPrecondition(session_->get_status())) << session_->get_status();
  session_->encrypt("after the alert");
  session_->send_close_notify();
  EXPECT_EQ(receive_at_peer(), "");
}

TEST_P(TlsSessionTest, Tls12RefusesRenegotiation) {
  complete_tls12_handshake();
  SSL_clear_options(peer_.get(), SSL_OP_NO_RENEGOTIATION);
  ASSERT_EQ(SSL_renegotiate(peer_.get()), 1);
  SSL_do_handshake(peer_.get());
  EXPECT_EQ(decrypt(take_peer_output()), "");
  ASSERT_FALSE(workspace_.output.empty());
  EXPECT_EQ(static_cast<TlsContentType>(workspace_.output.front()), TlsContentType::kAlert);
}

TEST_P(TlsSessionTest, ExchangesDataOfAnySizeInAnyFragments) {
  complete_handshake();
  std::mt19937 random(1);
  for (const size_t size : {1, 15, 16, 300, 16'383, 16'384, 16'385, 100'000}) {
    std::string text(size, '\0');
    for (char& byte : text) byte = static_cast<char>(random() % 3);
    session_->encrypt(text);
    EXPECT_EQ(receive_at_peer(), text);

    const std::string records = encrypt_at_peer(text);
    std::string received;
    for (std::string_view rest = records; !rest.empty();) {
      const std::string_view fragment = rest.substr(0, 1 + random() % size);
      received += decrypt(fragment);
      rest.remove_prefix(fragment.size());
    }
    EXPECT_EQ(received, text);
  }
}

TEST_P(TlsSessionTest, RemovesPaddingButNotTrailingZeros) {
  SSL_set_block_padding(peer_.get(), 512);
  complete_handshake();
  const std::string text("text\0\0", 6);
  EXPECT_EQ(decrypt(encrypt_at_peer(text)), text);
}

TEST_P(TlsSessionTest, RespectsTheMaximumFragmentLength) {
  SSL_set_tlsext_max_fragment_length(peer_.get(), TLSEXT_max_fragment_length_512);
  complete_handshake();
  const std::string text(5000, 'x');
  session_->encrypt(text);
  EXPECT_EQ(receive_at_peer(), text);
}

TEST_P(TlsSessionTest, UpdatesItsOwnKeyOnlyOnRequest) {
  complete_handshake();
  constexpr size_t kRecordOverhead = 22;
  for (const int type : {SSL_KEY_UPDATE_REQUESTED, SSL_KEY_UPDATE_NOT_REQUESTED}) {
    SSL_key_update(peer_.get(), type);
    EXPECT_EQ(decrypt(encrypt_at_peer("request")), "request");
    session_->encrypt("reply");
    EXPECT_EQ(workspace_.output.size() > 2 * kRecordOverhead, type == SSL_KEY_UPDATE_REQUESTED);
    EXPECT_EQ(receive_at_peer(), "reply");
  }
}

TEST_P(TlsSessionTest, RefusesAnAlteredRecordAndAllLaterOnes) {
  complete_handshake();
  const std::string first = encrypt_at_peer("first");
  std::string second = encrypt_at_peer("second");
  second[kTlsHeaderBytes] ^= 1;
  EXPECT_EQ(decrypt(first + second), "first");
  EXPECT_THAT(session_->get_status().ToString(), HasSubstr("bad record mac"));
  EXPECT_EQ(decrypt(encrypt_at_peer("third")), "");
}

TEST_P(TlsSessionTest, RefusesAnAlteredHeader) {
  complete_handshake();
  std::string record = encrypt_at_peer("text");
  record[0] ^= 1;
  EXPECT_EQ(decrypt(record), "");
  EXPECT_FALSE(session_->get_status().ok());
}

TEST_P(TlsSessionTest, RefusesAReplayedRecord) {
  complete_handshake();
  const std::string record = encrypt_at_peer("text");
  EXPECT_EQ(decrypt(record + record), "text");
  EXPECT_FALSE(session_->get_status().ok());
}

TEST_P(TlsSessionTest, RefusesARecordShorterThanItsTag) {
  complete_handshake();
  EXPECT_EQ(decrypt(std::string("\x17\x03\x03\x00\x01x", 6)), "");
  EXPECT_FALSE(session_->get_status().ok());
}

TEST_P(TlsSessionTest, RefusesAnOversizedRecordFromItsHeader) {
  complete_handshake();
  EXPECT_EQ(decrypt("\x17\x03\x03\x41\x01"), "");
  EXPECT_THAT(session_->get_status().ToString(), HasSubstr("record overflow"));
}

TEST_P(TlsSessionTest, RefusesARecordOfOnlyPadding) {
  complete_handshake_without_tickets();
  EXPECT_EQ(receive_from_peer(TlsContentType::kInvalid, "\0\0"sv), "");
  expect_sent_alert(SSL_AD_UNEXPECTED_MESSAGE);
}

TEST_P(TlsSessionTest, RefusesPaddingAboveTheContentLimit) {
  complete_handshake_without_tickets();
  EXPECT_EQ(receive_from_peer(TlsContentType::kInvalid,
                              "x\x17" + std::string(kMaxTlsContentBytes - 1, '\0')),
            "");
  expect_sent_alert(SSL_AD_RECORD_OVERFLOW);
}

TEST_P(TlsSessionTest, RefusesAnUnknownKeyUpdateRequest) {
  complete_handshake_without_tickets();
  EXPECT_EQ(receive_from_peer(TlsContentType::kHandshake, "\x18\0\0\x01\x02"sv), "");
  expect_sent_alert(SSL_AD_ILLEGAL_PARAMETER);
}

TEST_P(TlsSessionTest, RefusesAnEmptyKeyUpdate) {
  complete_handshake_without_tickets();
  EXPECT_EQ(receive_from_peer(TlsContentType::kHandshake, "\x18\0\0\0"sv), "");
  expect_sent_alert(SSL_AD_DECODE_ERROR);
}

TEST_P(TlsSessionTest, RefusesBytesAfterAKeyUpdate) {
  complete_handshake_without_tickets();
  EXPECT_EQ(receive_from_peer(TlsContentType::kHandshake, "\x18\0\0\x01\0\x18"sv), "");
  expect_sent_alert(SSL_AD_UNEXPECTED_MESSAGE);
}

TEST_P(TlsSessionTest, RefusesAFragmentedAlert) {
  complete_handshake_without_tickets();
  EXPECT_EQ(receive_from_peer(TlsContentType::kAlert, "\x01"), "");
  expect_sent_alert(SSL_AD_DECODE_ERROR);
}

TEST_P(TlsSessionTest, RefusesAnUnprotectedRecord) {
  complete_handshake();
  decrypt("\x14\x03\x03\0\x01\x01"sv);
  expect_sent_alert(SSL_AD_UNEXPECTED_MESSAGE);
}

TEST_P(TlsSessionTest, RefusesAnAlertInsideAHandshakeMessage) {
  complete_handshake_without_tickets();
  receive_from_peer(TlsContentType::kHandshake, "\x18");
  receive_from_peer(TlsContentType::kAlert, "\x01\0"sv);
  expect_sent_alert(SSL_AD_UNEXPECTED_MESSAGE);
}

TEST_P(TlsSessionTest, RefusesContentAboveTheNegotiatedFragmentLength) {
  // Only a client can request the limit.
  if (is_session_server()) {
    SSL_set_tlsext_max_fragment_length(peer_.get(), TLSEXT_max_fragment_length_512);
  }
  complete_handshake_without_tickets();
  receive_from_peer(TlsContentType::kApplicationData, std::string(513, 'x'));
  EXPECT_EQ(session_->get_status().ok(), !is_session_server());
}

TEST_P(TlsSessionTest, BuffersASessionTicketOnlyAsAClient) {
  complete_handshake_without_tickets();
  receive_from_peer(TlsContentType::kHandshake, "\x04\x02\0\0ticket"sv);
  EXPECT_EQ(session_->get_status().ok(), !is_session_server());
}

TEST_P(TlsSessionTest, AcceptsAFragmentedKeyUpdate) {
  complete_handshake_without_tickets();
  for (const char& byte : "\x18\0\0\x01\0"sv) {
    receive_from_peer(TlsContentType::kHandshake, {&byte, 1});
  }
  peer_cipher_->update_key();
  EXPECT_EQ(receive_from_peer(TlsContentType::kApplicationData, "text"), "text");
}

TEST_P(TlsSessionTest, LimitsKeyUpdatesAndCanStillStateTheLimit) {
  complete_handshake();
  for (int index = 0; index < 2000; ++index) {
    SSL_key_update(peer_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
    SSL_do_handshake(peer_.get());
  }
  EXPECT_EQ(decrypt(encrypt_at_peer("text")), "");
  EXPECT_THAT(session_->get_status().ToString(), HasSubstr("without data exceed 100 a second"));
  session_->encrypt("limit");
  EXPECT_EQ(receive_at_peer(), "limit");
}

TEST_P(TlsSessionTest, LimitsEmptyRecords) {
  expect_limit_on_repeated_record(TlsContentType::kApplicationData, "");
}

TEST_P(TlsSessionTest, LimitsIgnoredAlerts) {
  expect_limit_on_repeated_record(TlsContentType::kAlert, "\x01\x5a");
}

TEST_P(TlsSessionTest, ClosesNormallyAfterUserCanceled) {
  complete_handshake_without_tickets();
  receive_from_peer(TlsContentType::kAlert, "\x01\x5a");
  receive_from_peer(TlsContentType::kAlert, "\x01\0"sv);
  EXPECT_THAT(session_->get_status().ToString(), HasSubstr("closed by the peer"));
}

TEST_P(TlsSessionTest, ClosesEachDirectionSeparately) {
  complete_handshake();
  SSL_shutdown(peer_.get());
  EXPECT_EQ(decrypt(take_peer_output()), "");
  EXPECT_THAT(session_->get_status().ToString(), HasSubstr("closed by the peer"));
  session_->encrypt("last");
  session_->send_close_notify();
  EXPECT_EQ(receive_at_peer(), "last");
  EXPECT_EQ(SSL_get_shutdown(peer_.get()), SSL_SENT_SHUTDOWN | SSL_RECEIVED_SHUTDOWN);
}

INSTANTIATE_TEST_SUITE_P(Suites, TlsSessionTest,
                         testing::Combine(testing::Values("TLS_AES_128_GCM_SHA256",
                                                          "TLS_AES_256_GCM_SHA384",
                                                          "TLS_CHACHA20_POLY1305_SHA256"),
                                          testing::Bool()));

}  // namespace
}  // namespace subspace
