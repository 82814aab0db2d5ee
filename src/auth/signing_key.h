#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "common/status.h"

struct evp_pkey_st;

namespace subspace {

inline constexpr size_t kMinSecretBytes = 32;

struct KeyPairText {
  std::string private_key_pem;
  std::string public_key_pem;
};
// For ES256.
KeyPairText generate_key_pair();

// A JWS key (RFC 7518): a shared secret (HS256), or a PEM key (RS256 or ES256; public to verify,
// private to sign). The key decides the algorithm, so a token cannot choose a weaker one.
class SigningKey {
 public:
  // `text` is the contents of a key file. Surrounding white space is ignored.
  static StatusOr<SigningKey> parse(std::string_view text);
  // Fails if `key` is null, or unsuitable for both algorithms.
  static StatusOr<SigningKey> adopt_key_pair(std::shared_ptr<evp_pkey_st> key);

  bool is_secret() const { return key_pair_ == nullptr; }
  // The value of the `alg` header.
  std::string_view get_algorithm() const { return algorithm_; }

  // Fails for a public key.
  StatusOr<std::string> sign_content(std::string_view content) const;
  bool verify_signature(std::string_view content, std::string_view signature) const;

 private:
  SigningKey(std::string_view algorithm, std::string secret, std::shared_ptr<evp_pkey_st> key_pair)
      : algorithm_(algorithm), secret_(std::move(secret)), key_pair_(std::move(key_pair)) {}

  std::string_view algorithm_;
  std::string secret_;
  std::shared_ptr<evp_pkey_st> key_pair_;
};

}  // namespace subspace
