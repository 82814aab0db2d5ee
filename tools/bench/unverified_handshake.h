#pragma once

#include <memory>

#include "net/custom_tls_handshake.h"

namespace subspace::bench {

// A full TLS 1.3 handshake with X25519 and AES-128-GCM, for which the server does all its usual
// work. The client reuses one key share, and verifies neither the certificate nor its signature, so
// use it only on a loopback address. See journal/decisions/bot-handshakes.md.
std::unique_ptr<CustomTlsHandshake> make_unverified_handshake();

}  // namespace subspace::bench
