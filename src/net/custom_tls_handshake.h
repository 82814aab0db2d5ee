#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "common/status.h"
#include "net/tls_record_cipher.h"

namespace subspace {

// The client's side of a TLS 1.3 handshake, in place of OpenSSL's. It is for load generators, whose
// handshakes would otherwise cost them more than they cost the server.
class CustomTlsHandshake {
 public:
  struct Result {
    uint16_t cipher_suite = 0;
    std::array<uint8_t, 32> read_secret{};
    std::array<uint8_t, 32> write_secret{};
  };

  virtual ~CustomTlsHandshake() = default;

  // Removes the handshake's records from the front of `input`, which is empty in the first call,
  // and appends its own to the workspace. The result is empty until the handshake is complete.
  virtual StatusOr<std::optional<Result>> advance(std::string_view& input,
                                                  TlsWorkspace& workspace) = 0;
};

}  // namespace subspace
