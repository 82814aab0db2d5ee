#pragma once

#include <span>
#include <string>
#include <string_view>

#include "common/status.h"

namespace subspace {

// A certificate, optionally followed by its intermediates, and its unencrypted private key.
struct CertifiedKey {
  std::string certificate_pem;
  std::string private_key_pem;
};

// Both generate an ECDSA P-256 key. Validity runs from a week ago, which tolerates wrong wall
// clocks, for ten years.
StatusOr<CertifiedKey> generate_certificate_authority(std::string_view common_name);
// The certificate serves as both server and client. `hosts` are IP addresses, or names that may
// start with "*.".
StatusOr<CertifiedKey> issue_certificate(const CertifiedKey& authority,
                                         std::string_view common_name,
                                         std::span<const std::string> hosts);

}  // namespace subspace
