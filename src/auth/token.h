#pragma once

#include <chrono>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "common/status.h"

namespace subspace {

// Whom a token identifies: a player, the operator, or a monitor, which reads only metrics and
// cluster health.
struct Identity {
  static Identity make_operator() { return {.is_operator = true}; }

  PlayerId player;
  bool is_operator = false;
  bool is_monitor = false;
};

// A PEM key (RS256 or ES256; public to verify, private to sign) or a shared secret (HS256). The key
// decides the algorithm, so a token cannot choose a weaker one.
class TokenKey {
 public:
  // `text` is the contents of a key file. Surrounding white space is ignored.
  static StatusOr<TokenKey> parse(std::string_view text);
  // The text of a new random secret.
  static std::string generate_secret();

  // An empty `audience` omits the `aud` claim.
  StatusOr<std::string> sign_token(const Identity& identity, std::chrono::seconds lifetime,
                                   const std::string& audience = {}) const;
  StatusOr<std::string> sign_token(const Identity& identity,
                                   std::chrono::system_clock::time_point expiry_time,
                                   const std::string& audience = {}) const;
  // kUnauthenticated if this key did not sign `token`; kInvalidArgument if its claims are bad.
  StatusOr<Identity> verify_token(std::string_view token, const std::string& audience) const;

 private:
  TokenKey(std::string algorithm, std::string material)
      : algorithm_(std::move(algorithm)), material_(std::move(material)) {}

  std::string algorithm_;
  std::string material_;
};

// Checks tokens against several keys, so that old and new ones can overlap. Expiry is the only use
// of the wall clock in the server.
struct TokenVerifier {
  StatusOr<Identity> verify_token(std::string_view token) const;

  std::vector<TokenKey> keys;
  // If not empty, the `aud` claim must contain it.
  std::string audience;
};

}  // namespace subspace
