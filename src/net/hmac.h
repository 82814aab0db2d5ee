#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include <openssl/types.h>

namespace subspace {

// Writes the HMAC with `digest` to `output`, which has room for it. OpenSSL's HMAC() looks its
// algorithms up by name in each call, which costs several times as much as hashing a short `text`.
void compute_hmac(const EVP_MD* digest, std::span<const uint8_t> key, std::string_view text,
                  std::span<uint8_t> output);

}  // namespace subspace
