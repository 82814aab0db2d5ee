#pragma once

#include <chrono>
#include <string>
#include <string_view>
#include <vector>

#include "auth/signing_key.h"
#include "common/ids.h"
#include "common/status.h"
#include "common/time.h"

namespace subspace {

class ProviderKeys;

// The `aud` claim of the tokens that the command-line tools sign for themselves. They cannot know a
// node's configured audience and issuer, so every node accepts this claim in their place, unless
// only a public key of the account service verifies the token.
inline constexpr char kToolAudience[] = "urn:subspace:tools";

// Whom a token identifies: a player, an operator, a moderator, or a monitor, which reads only
// metrics and cluster health.
struct Identity {
  static Identity make_operator() { return {.is_operator = true}; }

  bool is_player() const { return player != PlayerId(); }

  PlayerId player;
  bool is_operator = false;
  bool is_monitor = false;
  bool is_moderator = false;
  // The `sub` claim of any token but a player's. It may be empty.
  std::string subject;
  // The claim of that name: a new account starts in this player's subspace. Zero if it is absent.
  PlayerId start_beside;
};

struct VerifiedToken : Identity {
  // Until `exp`, but at most a year.
  Duration remaining_lifetime{};
};

// The `aud` and `iss` claims. An empty one is omitted.
struct TokenScope {
  std::string audience;
  std::string issuer;
};

// A key that signs and verifies JWTs.
class TokenKey {
 public:
  // `text` is the contents of a key file.
  static StatusOr<TokenKey> parse(std::string_view text);
  // The text of a new random secret.
  static std::string generate_secret();

  const SigningKey& get_signing_key() const { return key_; }

  StatusOr<std::string> sign_token(const Identity& identity, std::chrono::seconds lifetime,
                                   const TokenScope& scope = {}) const;
  StatusOr<std::string> sign_token(const Identity& identity,
                                   std::chrono::system_clock::time_point expiry_time,
                                   const TokenScope& scope = {}) const;

 private:
  explicit TokenKey(SigningKey key) : key_(std::move(key)) {}

  SigningKey key_;
};

// Checks tokens against several keys, so that old and new ones can overlap. No JSON is parsed
// before a key has verified the signature. `exp` and `nbf` are the only uses of the wall clock in
// the server.
struct TokenVerifier {
  // kUnauthenticated if no key signed `token`, or kUnavailable while the provider may have a newer
  // one; kInvalidArgument for any other fault.
  StatusOr<VerifiedToken> verify_token(std::string_view token) const;
  // Signs with the first secret or private key that is valid for `identity`.
  StatusOr<std::string> issue_token(const Identity& identity, std::chrono::seconds lifetime) const;

  // These sign players' tokens.
  std::vector<TokenKey> keys;
  // The `aud` claim must contain it. If it is empty, the claim must be absent.
  std::string audience;
  // These sign every other token.
  std::vector<TokenKey> operator_keys;
  // The `iss` claim of players' tokens. Several issuers may share a public key, so the claim must
  // be absent under one if this is empty.
  std::string issuer;
  // The same for every other token, which may always omit the claim.
  std::string operator_issuer;
  // These sign players' tokens too. May be null.
  std::shared_ptr<ProviderKeys> provider_keys;
};

}  // namespace subspace
