#include "net/tls_context.h"

#include <fmt/core.h>
#include <openssl/ssl.h>

#include "common/check.h"
#include "net/openssl.h"
#include "net/tls_handshake.h"

namespace subspace {
namespace {

constexpr const char* kCipherSuites =
    "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256:TLS_AES_256_GCM_SHA384";
// Only those with forward secrecy and authenticated encryption.
constexpr const char* kTls12Ciphers = "ECDHE+AES128+AESGCM:ECDHE+CHACHA20:ECDHE+AES256+AESGCM";

Status check_result(long result, std::string_view context) {
  return result == 1 ? absl::OkStatus()
                     : take_openssl_error(absl::StatusCode::kInvalidArgument, context);
}

Status load_identity(SSL_CTX* context, const CertifiedKey& identity) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto chain,
                            parse_certificates(identity.certificate_pem, "TLS certificate"));
  SUBSPACE_ASSIGN_OR_RETURN(const KeyPointer key, parse_private_key(identity.private_key_pem));
  SUBSPACE_RETURN_IF_ERROR(
      check_result(SSL_CTX_use_cert_and_key(context, chain.front().get(), key.get(), nullptr, 1),
                   "cannot use the TLS certificate with the private key"));
  for (const CertificatePointer& intermediate : std::span(chain).subspan(1)) {
    SUBSPACE_RETURN_IF_ERROR(check_result(SSL_CTX_add1_chain_cert(context, intermediate.get()),
                                          "cannot use an intermediate TLS certificate"));
  }
  return absl::OkStatus();
}

Status load_trusted_certificates(SSL_CTX* context, const TlsOptions& options) {
  if (options.trusted_certificates_pem.empty() && !options.is_mutual) {
    // A server verifies no client, and parsing the system's CAs would stall its loop in a reload.
    if (!options.identity.certificate_pem.empty()) return absl::OkStatus();
    return check_result(SSL_CTX_set_default_verify_paths(context),
                        "cannot load the system's CA certificates");
  }
  SUBSPACE_ASSIGN_OR_RETURN(const auto authorities,
                            parse_certificates(options.trusted_certificates_pem, "CA certificate"));
  for (const CertificatePointer& authority : authorities) {
    SUBSPACE_RETURN_IF_ERROR(
        check_result(X509_STORE_add_cert(SSL_CTX_get_cert_store(context), authority.get()),
                     "cannot use the CA certificate"));
  }
  return absl::OkStatus();
}

Status configure_protocol(SSL_CTX* context, const TlsOptions& options) {
  const int min_version = options.is_mutual ? TLS1_3_VERSION : TLS1_2_VERSION;
  SUBSPACE_CHECK(SSL_CTX_set_min_proto_version(context, min_version) == 1);
  SUBSPACE_CHECK(SSL_CTX_set_cipher_list(context, kTls12Ciphers) == 1);
  SUBSPACE_CHECK(SSL_CTX_set_ciphersuites(context, kCipherSuites) == 1);
  // Automatic chain building would verify our own certificate in every handshake.
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN | SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_options(context, SSL_OP_CIPHER_SERVER_PREFERENCE | SSL_OP_PRIORITIZE_CHACHA |
                                   SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_keylog_callback(context, TlsHandshake::capture_secret);
  // Clients reconnect to other nodes, where a session ticket would be useless. TlsSession relies on
  // this: a ticket would have used the first nonce of the traffic key.
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  if (options.is_mutual) {
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  }
  return check_result(SSL_CTX_set1_groups_list(context, options.groups.c_str()),
                      fmt::format("cannot use TLS groups \"{}\"", options.groups));
}

}  // namespace

StatusOr<std::shared_ptr<TlsContext>> TlsContext::create(const TlsOptions& options) {
  std::shared_ptr<TlsContext> context(new TlsContext);
  context->make_client_handshake_ = options.make_client_handshake;
  SUBSPACE_RETURN_IF_ERROR(context->reload(options));
  return context;
}

Status TlsContext::reload(const TlsOptions& options) {
  std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SUBSPACE_RETURN_IF_ERROR(check_result(context != nullptr, "cannot initialize OpenSSL"));
  SUBSPACE_RETURN_IF_ERROR(configure_protocol(context.get(), options));
  const CertifiedKey& identity = options.identity;
  if (options.is_mutual || !identity.certificate_pem.empty() || !identity.private_key_pem.empty()) {
    SUBSPACE_RETURN_IF_ERROR(load_identity(context.get(), identity));
  }
  SUBSPACE_RETURN_IF_ERROR(load_trusted_certificates(context.get(), options));
  const std::scoped_lock lock(mutex_);
  context_.swap(context);
  return absl::OkStatus();
}

std::shared_ptr<ssl_ctx_st> TlsContext::get_native_context() const {
  const std::scoped_lock lock(mutex_);
  return context_;
}

bool TlsContext::has_identity() const {
  return SSL_CTX_get0_certificate(get_native_context().get()) != nullptr;
}

}  // namespace subspace
