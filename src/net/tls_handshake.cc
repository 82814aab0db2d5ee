#include "net/tls_handshake.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include "common/check.h"
#include "net/address.h"
#include "net/openssl.h"
#include "net/tls_record_cipher.h"

namespace subspace {
namespace {

// The index under which an SSL object holds its TlsHandshake.
int get_handshake_data_index() {
  static const int kIndex = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
  return kIndex;
}

}  // namespace

TlsHandshake::TlsHandshake(const TlsContext& context, const std::string& server_host,
                           std::string& output)
    : ssl_(SSL_new(context.get_native_context().get())), output_(&output) {
  BIO* bio = BIO_new(get_bio_method());
  SUBSPACE_CHECK(ssl_ != nullptr && bio != nullptr);
  SUBSPACE_CHECK(SSL_set_ex_data(ssl_, get_handshake_data_index(), this) == 1);
  BIO_set_data(bio, this);
  SSL_set_bio(ssl_, bio, bio);
  if (server_host.empty()) {
    SSL_set_accept_state(ssl_);
  } else {
    SSL_set_connect_state(ssl_);
    verify_server(server_host);
  }
}

TlsHandshake::~TlsHandshake() {
  SSL_free(ssl_);
  OPENSSL_cleanse(read_secret_.data(), read_secret_.size());
  OPENSSL_cleanse(write_secret_.data(), write_secret_.size());
}

StatusOr<bool> TlsHandshake::advance(std::string_view& input) {
  // SSL_get_error() would report an error that other code left in the thread's queue.
  ERR_clear_error();
  // Without read-ahead, OpenSSL reads no byte past the last record of the handshake.
  input_ = input;
  const int result = SSL_do_handshake(ssl_);
  input = std::exchange(input_, {});
  if (result == 1) return true;
  if (SSL_get_error(ssl_, result) == SSL_ERROR_WANT_READ) return false;
  if (const long error = SSL_get_verify_result(ssl_); error != X509_V_OK) {
    return take_openssl_error(
        absl::StatusCode::kUnauthenticated,
        fmt::format("TLS certificate of the peer ({})", X509_verify_cert_error_string(error)));
  }
  return take_openssl_error(absl::StatusCode::kFailedPrecondition, "TLS failure");
}

bool TlsHandshake::is_tls12() const { return SSL_version(ssl_) == TLS1_2_VERSION; }

StatusOr<size_t> TlsHandshake::open_record(std::string_view record, char* plaintext,
                                           std::string& output) {
  ERR_clear_error();
  input_ = record;
  output_ = &output;
  size_t size = 0;
  const int result = SSL_read_ex(ssl_, plaintext, record.size(), &size);
  input_ = {};
  switch (SSL_get_error(ssl_, result)) {
    case SSL_ERROR_NONE:
    case SSL_ERROR_WANT_READ:
      return size;
    case SSL_ERROR_ZERO_RETURN:
      return absl::UnavailableError("connection closed by the peer");
    default:
      return take_openssl_error(absl::StatusCode::kFailedPrecondition, "TLS failure");
  }
}

// The BIO accepts every write, so these two fail only after open_record() has reported an error.
void TlsHandshake::seal_records(std::string_view plaintext, std::string& output) {
  output_ = &output;
  size_t size = 0;
  if (SSL_write_ex(ssl_, plaintext.data(), plaintext.size(), &size) != 1) ERR_clear_error();
}

void TlsHandshake::send_close_notify(std::string& output) {
  output_ = &output;
  if (SSL_shutdown(ssl_) < 0) ERR_clear_error();
}

uint16_t TlsHandshake::get_cipher_suite() const {
  return SSL_CIPHER_get_protocol_id(SSL_get_current_cipher(ssl_));
}

size_t TlsHandshake::get_max_content_bytes() const {
  const uint8_t code = SSL_SESSION_get_max_fragment_length(SSL_get_session(ssl_));
  const bool is_limited =
      code >= TLSEXT_max_fragment_length_512 && code <= TLSEXT_max_fragment_length_4096;
  return is_limited ? size_t{256} << code : kMaxTlsContentBytes;
}

void TlsHandshake::capture_secret(const SSL* ssl, const char* line) {
  auto* handshake = static_cast<TlsHandshake*>(SSL_get_ex_data(ssl, get_handshake_data_index()));
  // HTTP connections share the context, but use OpenSSL's record layer.
  if (handshake == nullptr) return;
  // A label, the client's random value and the secret, in hexadecimal.
  const std::string_view text = line;
  const bool is_server_secret = text.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  if (!is_server_secret && !text.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) return;
  const bool is_own_secret = is_server_secret == (SSL_is_server(ssl) == 1);
  std::vector<uint8_t>& secret = is_own_secret ? handshake->write_secret_ : handshake->read_secret_;
  const size_t offset = text.rfind(' ') + 1;
  secret.resize((text.size() - offset) / 2);
  SUBSPACE_CHECK(
      OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), nullptr, line + offset, '\0') == 1);
}

const BIO_METHOD* TlsHandshake::get_bio_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "TlsHandshake");
    BIO_meth_set_read_ex(method, [](BIO* bio, char* data, size_t capacity, size_t* size) {
      std::string_view& input = static_cast<TlsHandshake*>(BIO_get_data(bio))->input_;
      *size = input.copy(data, capacity);
      input.remove_prefix(*size);
      BIO_clear_retry_flags(bio);
      if (*size == 0) BIO_set_retry_read(bio);
      return *size > 0 ? 1 : 0;
    });
    BIO_meth_set_write_ex(method, [](BIO* bio, const char* data, size_t size, size_t* written) {
      static_cast<TlsHandshake*>(BIO_get_data(bio))->output_->append(data, size);
      *written = size;
      return 1;
    });
    BIO_meth_set_ctrl(
        method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return method;
  }();
  return kMethod;
}

void TlsHandshake::verify_server(const std::string& host) {
  const bool is_mutual = (SSL_get_verify_mode(ssl_) & SSL_VERIFY_FAIL_IF_NO_PEER_CERT) != 0;
  if (is_mutual) return;
  SSL_set_verify(ssl_, SSL_VERIFY_PEER, nullptr);
  SSL_set_hostflags(ssl_,
                    X509_CHECK_FLAG_NEVER_CHECK_SUBJECT | X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS);
  SUBSPACE_CHECK(SSL_set1_host(ssl_, host.c_str()) == 1);
  if (!is_ip_address(host)) SSL_set_tlsext_host_name(ssl_, host.c_str());
}

}  // namespace subspace
