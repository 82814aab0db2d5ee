#pragma once

#include <memory>
#include <mutex>
#include <string>

#include "common/status.h"
#include "net/certificates.h"

struct ssl_ctx_st;

namespace subspace {

class CustomTlsHandshake;
using TlsHandshakeFactory = std::unique_ptr<CustomTlsHandshake> (*)();

struct TlsOptions {
  // Required to listen, and to connect if `is_mutual`.
  CertifiedKey identity;
  // One or more CA certificates. Required if `is_mutual`. Without `identity`, empty selects the
  // system's.
  std::string trusted_certificates_pem;
  // False: the client verifies the server's certificate and host name.
  // True: each side accepts any certificate that the private CA issued, whatever host it names.
  bool is_mutual = false;
  // Key exchange groups in OpenSSL's syntax, most preferred first.
  std::string groups = "X25519:P-256";
  // If set, it makes the handshakes of outgoing connections, to which no other option then applies.
  // A reload does not change it.
  TlsHandshakeFactory make_client_handshake = nullptr;
};

// Credentials for TLS 1.3 and, unless mutual, 1.2. Thread-safe, so networks on several loops may
// share one.
class TlsContext {
 public:
  static StatusOr<std::shared_ptr<TlsContext>> create(const TlsOptions& options);

  // Applies to later handshakes; established connections continue. A failure changes nothing.
  Status reload(const TlsOptions& options);

  bool has_identity() const;
  std::shared_ptr<ssl_ctx_st> get_native_context() const;
  TlsHandshakeFactory get_handshake_factory() const { return make_client_handshake_; }

 private:
  TlsContext() = default;

  TlsHandshakeFactory make_client_handshake_ = nullptr;
  mutable std::mutex mutex_;
  std::shared_ptr<ssl_ctx_st> context_;
};

}  // namespace subspace
