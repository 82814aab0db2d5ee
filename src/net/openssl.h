#pragma once

#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include <openssl/x509.h>

#include "common/status.h"

namespace subspace {

template <auto kFree>
struct OpenSslDeleter {
  void operator()(auto* object) const { kFree(object); }
};

using BioPointer = std::unique_ptr<BIO, OpenSslDeleter<BIO_free>>;
using KeyPointer = std::unique_ptr<EVP_PKEY, OpenSslDeleter<EVP_PKEY_free>>;
using CertificatePointer = std::unique_ptr<X509, OpenSslDeleter<X509_free>>;

// Describes the oldest error in this thread's OpenSSL error queue, and clears the queue.
Status take_openssl_error(absl::StatusCode code, std::string_view context);

// Fails, naming `parameter`, unless `pem` holds at least one certificate and no damaged one.
StatusOr<std::vector<CertificatePointer>> parse_certificates(std::string_view pem,
                                                             std::string_view parameter);
StatusOr<KeyPointer> parse_private_key(std::string_view pem);

// `write` is a call of a PEM_write_bio function.
std::string write_pem(const std::function<int(BIO*)>& write);

}  // namespace subspace
