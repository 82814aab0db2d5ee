#include "net/tls_session.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include "common/check.h"
#include "net/address.h"
#include "net/openssl.h"

namespace subspace {

TlsSession::TlsSession(const TlsContext& context, const std::string& server_host,
                       std::string& output)
    : ssl_(SSL_new(context.get_native_context().get())), output_(output) {
  BIO* bio = BIO_new(get_bio_method());
  SUBSPACE_CHECK(ssl_ != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  SSL_set_bio(ssl_, bio, bio);
  if (server_host.empty()) {
    SSL_set_accept_state(ssl_);
  } else {
    SSL_set_connect_state(ssl_);
    verify_server(server_host);
  }
}

TlsSession::~TlsSession() { SSL_free(ssl_); }

std::string_view TlsSession::decrypt(std::string_view ciphertext, std::span<char> plaintext) {
  input_ = ciphertext;
  // SSL_get_error() would report an error that other code left in the thread's queue.
  ERR_clear_error();
  if (!is_established_) is_established_ = check_result(SSL_do_handshake(ssl_));
  // Without read-ahead, and with room for a whole record, each read consumes exactly one record.
  size_t size = 0;
  while (is_established_ && !input_.empty()) {
    size_t record_size = 0;
    if (!check_result(SSL_read_ex(ssl_, &plaintext[size], plaintext.size() - size, &record_size))) {
      break;
    }
    size += record_size;
  }
  input_ = {};
  return {plaintext.data(), size};
}

void TlsSession::encrypt(std::string_view plaintext) {
  size_t size = 0;
  check_result(SSL_write_ex(ssl_, plaintext.data(), plaintext.size(), &size));
}

void TlsSession::send_close_notify() {
  SSL_shutdown(ssl_);
  ERR_clear_error();
}

const BIO_METHOD* TlsSession::get_bio_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "TlsSession");
    BIO_meth_set_read_ex(method, [](BIO* bio, char* data, size_t capacity, size_t* size) {
      std::string_view& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
      *size = input.copy(data, capacity);
      input.remove_prefix(*size);
      BIO_clear_retry_flags(bio);
      if (*size == 0) BIO_set_retry_read(bio);
      return *size > 0 ? 1 : 0;
    });
    BIO_meth_set_write_ex(method, [](BIO* bio, const char* data, size_t size, size_t* written) {
      static_cast<TlsSession*>(BIO_get_data(bio))->output_.append(data, size);
      *written = size;
      return 1;
    });
    BIO_meth_set_ctrl(
        method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return method;
  }();
  return kMethod;
}

void TlsSession::verify_server(const std::string& host) {
  const bool is_mutual = (SSL_get_verify_mode(ssl_) & SSL_VERIFY_FAIL_IF_NO_PEER_CERT) != 0;
  if (is_mutual) return;
  SSL_set_verify(ssl_, SSL_VERIFY_PEER, nullptr);
  SSL_set_hostflags(ssl_,
                    X509_CHECK_FLAG_NEVER_CHECK_SUBJECT | X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS);
  SUBSPACE_CHECK(SSL_set1_host(ssl_, host.c_str()) == 1);
  if (!is_ip_address(host)) SSL_set_tlsext_host_name(ssl_, host.c_str());
}

bool TlsSession::check_result(int result) {
  if (result == 1) return true;
  const int ssl_error = SSL_get_error(ssl_, result);
  if (ssl_error == SSL_ERROR_WANT_READ) return false;

  if (ssl_error == SSL_ERROR_ZERO_RETURN) {
    status_ = absl::UnavailableError("connection closed by the peer");
  } else if (const long error = SSL_get_verify_result(ssl_); error != X509_V_OK) {
    status_ = take_openssl_error(
        absl::StatusCode::kUnauthenticated,
        fmt::format("TLS certificate of the peer ({})", X509_verify_cert_error_string(error)));
  } else {
    status_ = take_openssl_error(absl::StatusCode::kFailedPrecondition, "TLS failure");
  }
  return false;
}

}  // namespace subspace
