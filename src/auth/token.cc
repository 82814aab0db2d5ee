#include "auth/token.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <optional>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/core.h>
#include <openssl/rand.h>
#include <openssl/sha.h>
#include <nlohmann/json.hpp>

#include "auth/provider_keys.h"
#include "common/bytes.h"
#include "common/check.h"

namespace subspace {
namespace {

using Json = nlohmann::json;
using FractionalSeconds = std::chrono::duration<double>;

// How far the issuer's clock may be ahead of this node's.
constexpr FractionalSeconds kNotBeforeLeeway = 60s;
constexpr FractionalSeconds kMaxRemainingLifetime = 365 * kDay;
constexpr double kMaxTimeClaim = 1e18;

// The JWS compact serialization (RFC 7515, section 7.1), decoded from base64url.
struct TokenParts {
  std::string_view signed_content;
  std::string header;
  std::string claims;
  std::string signature;
};

// Accepts only the canonical encoding, so that a token has one spelling.
bool decode_part(const std::string& text, std::string& bytes) {
  return absl::WebSafeBase64Unescape(text, &bytes) && !bytes.empty() &&
         absl::WebSafeBase64Escape(bytes) == text;
}

std::optional<TokenParts> split_token(std::string_view token) {
  const std::vector<std::string> texts =
      absl::StrSplit(std::string(token), absl::MaxSplits('.', 2));
  TokenParts parts{.signed_content = token.substr(0, token.rfind('.'))};
  if (texts.size() == 3 && decode_part(texts[0], parts.header) &&
      decode_part(texts[1], parts.claims) && decode_part(texts[2], parts.signature)) {
    return parts;
  }
  return std::nullopt;
}

const SigningKey* find_signer(const std::vector<TokenKey>& keys, const TokenParts& parts) {
  for (const TokenKey& key : keys) {
    const SigningKey& signer = key.get_signing_key();
    if (signer.verify_signature(parts.signed_content, parts.signature)) return &signer;
  }
  return nullptr;
}

// JSON null if `object` lacks the member, or is no object.
const Json& get_member(const Json& object, const char* name) {
  static const Json kNull;
  const auto position = object.find(name);
  return position == object.end() ? kNull : *position;
}

// A token and a key that both have a `kid` must have the same.
const SigningKey* find_signer(const std::vector<ProviderKey>& keys, const TokenParts& parts) {
  const Json header = Json::parse(parts.header, nullptr, /*allow_exceptions=*/false);
  const Json& key_id = get_member(header, "kid");
  for (const auto& [id, key] : keys) {
    if (!key_id.is_null() && !id.empty() && key_id != id) continue;
    if (key.verify_signature(parts.signed_content, parts.signature)) return &key;
  }
  return nullptr;
}

Status check_header(const Json& header, std::string_view algorithm) {
  if (get_member(header, "alg") != std::string(algorithm)) {
    return absl::InvalidArgumentError(fmt::format("the token's alg header is not {}", algorithm));
  }
  if (header.contains("crit")) {
    return absl::InvalidArgumentError("the token has a crit header, and no extension is supported");
  }
  const Json& type = get_member(header, "typ");
  if (type.is_null()) return absl::OkStatus();
  const std::string media_type =
      absl::AsciiStrToLower(type.is_string() ? type.get<std::string>() : "");
  const auto subtype = absl::StripPrefix(media_type, "application/");
  if (subtype == "jwt" || subtype == "at+jwt") return absl::OkStatus();
  return absl::InvalidArgumentError("the token's typ header is neither JWT nor at+jwt");
}

// Returns the time since the Unix epoch, or zero if the claim is absent.
StatusOr<FractionalSeconds> read_time_claim(const Json& claims, const char* name) {
  const Json& claim = get_member(claims, name);
  if (claim.is_null()) return FractionalSeconds(0);
  const double seconds = claim.is_number() ? claim.get<double>() : -1;
  if (seconds >= 0 && seconds <= kMaxTimeClaim) return FractionalSeconds(seconds);
  return absl::InvalidArgumentError(
      fmt::format("the token's {} claim is not a number from 0 to {}", name, kMaxTimeClaim));
}

StatusOr<Duration> read_remaining_lifetime(const Json& claims) {
  if (!claims.contains("exp")) return absl::InvalidArgumentError("the token has no exp claim");
  SUBSPACE_ASSIGN_OR_RETURN(const FractionalSeconds expiry_time, read_time_claim(claims, "exp"));
  SUBSPACE_ASSIGN_OR_RETURN(const FractionalSeconds start_time, read_time_claim(claims, "nbf"));
  const FractionalSeconds now = std::chrono::system_clock::now().time_since_epoch();
  if (expiry_time <= now) return absl::InvalidArgumentError("the token has expired");
  if (start_time > now + kNotBeforeLeeway) {
    return absl::InvalidArgumentError(fmt::format(
        "the token's nbf claim is {:.0f} s ahead of this node's clock; the limit is {} s",
        (start_time - now).count(), kNotBeforeLeeway.count()));
  }
  return std::chrono::ceil<Milliseconds>(std::min(expiry_time - now, kMaxRemainingLifetime));
}

bool has_audience(const Json& claims, const std::string& audience) {
  // Iterating over a JSON string yields that one string, so this accepts both forms of the claim.
  const Json& audiences = get_member(claims, "aud");
  return std::find(audiences.begin(), audiences.end(), audience) != audiences.end();
}

Status check_audience(const Json& claims, const std::string& audience) {
  if (audience.empty() ? get_member(claims, "aud").empty() : has_audience(claims, audience)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      audience.empty() ? "the token has an aud claim, but tokens.audience is not set"
                       : fmt::format("the token's aud claim lacks \"{}\"", audience));
}

Status check_issuer(const Json& claims, const Identity& identity, const SigningKey& signer,
                    const TokenVerifier& verifier) {
  const Json& claim = get_member(claims, "iss");
  const std::string& issuer = identity.is_player() ? verifier.issuer : verifier.operator_issuer;
  const char* key = identity.is_player() ? "tokens.issuer" : "tokens.operator_issuer";
  if (claim.is_null() && !identity.is_player()) return absl::OkStatus();
  if (issuer.empty() ? claim.is_null() || signer.is_secret() : claim == issuer) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      issuer.empty() ? fmt::format("the token has an iss claim, but {} is not set", key)
                     : fmt::format("the token's iss claim is not {} \"{}\"", key, issuer));
}

// Empty unless the claim is a string or a number.
std::string read_text_claim(const Json& claims, const char* name) {
  const Json& claim = get_member(claims, name);
  if (claim.is_string()) return claim.get<std::string>();
  return claim.is_number() ? claim.dump() : "";
}

// Stored accounts depend on this function, so it never changes.
PlayerId hash_account_name(const std::string& name) {
  std::array<char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const uint8_t*>(name.data()), name.size(),
         reinterpret_cast<uint8_t*>(digest.data()));
  return PlayerId(ByteReader({digest.data(), digest.size()}).read_big_endian<uint64_t>() |
                  uint64_t{1} << 63);
}

// Which texts of a claim are account names, and so are hashed.
enum class AccountNames {
  kNone,
  // Earlier releases took any positive 64-bit number for the id, also "007".
  kNonNumeric,
  // For a provider, "007" and "7" are different accounts.
  kNonCanonical,
};

StatusOr<PlayerId> read_player_claim(const Json& claims, const char* name, AccountNames names) {
  // The parser rounds a number beyond 64 bits, so different accounts would get one id.
  if (get_member(claims, name).is_number_float()) {
    return absl::InvalidArgumentError(fmt::format(
        "the token's {} claim is a number, but not a 64-bit integer; send it as a string", name));
  }
  const std::string text = read_text_claim(claims, name);
  const char* end = text.data() + text.size();
  PlayerId player;
  const bool is_id =
      std::from_chars(text.data(), end, player.value).ptr == end && player != PlayerId();
  const bool is_canonical = !text.starts_with('0') && player.value >> 63 == 0;
  if (is_id && (is_canonical || names != AccountNames::kNonCanonical)) return player;
  if (names != AccountNames::kNone && !text.empty()) return hash_account_name(text);
  return absl::InvalidArgumentError(
      fmt::format("the token's {} claim is not a positive 64-bit integer", name));
}

StatusOr<Identity> read_identity(const Json& claims, AccountNames names) {
  const Json& role = get_member(claims, "role");
  const std::string subject = read_text_claim(claims, "sub");
  if (role == "operator") return Identity{.is_operator = true, .subject = subject};
  if (role == "moderator") return Identity{.is_moderator = true, .subject = subject};
  if (role == "monitor") return Identity{.is_monitor = true, .subject = subject};

  Identity identity;
  SUBSPACE_ASSIGN_OR_RETURN(identity.player, read_player_claim(claims, "sub", names));
  if (!get_member(claims, "start_beside").is_null()) {
    SUBSPACE_ASSIGN_OR_RETURN(identity.start_beside,
                              read_player_claim(claims, "start_beside", names));
  }
  return identity;
}

std::string encode_part(const Json& part) {
  return absl::WebSafeBase64Escape(part.dump(-1, ' ', false, Json::error_handler_t::replace));
}

}  // namespace

StatusOr<TokenKey> TokenKey::parse(std::string_view text) {
  SUBSPACE_ASSIGN_OR_RETURN(SigningKey key, SigningKey::parse(text));
  return TokenKey(std::move(key));
}

std::string TokenKey::generate_secret() {
  std::string bytes(kMinSecretBytes, '\0');
  SUBSPACE_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), kMinSecretBytes) == 1);
  return absl::BytesToHexString(bytes);
}

StatusOr<std::string> TokenKey::sign_token(const Identity& identity, std::chrono::seconds lifetime,
                                           const TokenScope& scope) const {
  return sign_token(identity, std::chrono::system_clock::now() + lifetime, scope);
}

StatusOr<std::string> TokenKey::sign_token(const Identity& identity,
                                           std::chrono::system_clock::time_point expiry_time,
                                           const TokenScope& scope) const {
  Json claims = {{"exp", expiry_time.time_since_epoch() / 1s}};
  if (!scope.audience.empty()) claims["aud"] = scope.audience;
  if (!scope.issuer.empty()) claims["iss"] = scope.issuer;
  if (!identity.subject.empty()) claims["sub"] = identity.subject;
  if (identity.is_operator) {
    claims["role"] = "operator";
  } else if (identity.is_moderator) {
    claims["role"] = "moderator";
  } else if (identity.is_monitor) {
    claims["role"] = "monitor";
  } else {
    claims["sub"] = std::to_string(identity.player.value);
    if (identity.start_beside != PlayerId())
      claims["start_beside"] = std::to_string(identity.start_beside.value);
  }
  const Json header = {{"alg", key_.get_algorithm()}, {"typ", "JWT"}};
  const std::string content = encode_part(header) + "." + encode_part(claims);
  SUBSPACE_ASSIGN_OR_RETURN(const std::string signature, key_.sign_content(content));
  return content + "." + absl::WebSafeBase64Escape(signature);
}

StatusOr<VerifiedToken> TokenVerifier::verify_token(std::string_view token) const {
  const std::optional<TokenParts> parts = split_token(token);
  if (!parts) return absl::InvalidArgumentError("the token is not a signed JWT");
  const SigningKey* player_signer = find_signer(keys, *parts);
  // Keeps `provider_signer` alive.
  const ProviderKeys::Keys fetched_keys =
      player_signer == nullptr && provider_keys ? provider_keys->get_keys() : nullptr;
  const SigningKey* provider_signer = fetched_keys ? find_signer(*fetched_keys, *parts) : nullptr;
  if (provider_signer != nullptr) player_signer = provider_signer;
  const SigningKey* operator_signer = find_signer(operator_keys, *parts);
  const SigningKey* signer = player_signer != nullptr ? player_signer : operator_signer;
  if (signer == nullptr) {
    if (provider_keys && provider_keys->request_fetch(fetched_keys)) {
      return absl::UnavailableError(
          "no known key verifies the token, and tokens.jwks_url is being read again");
    }
    return absl::UnauthenticatedError("the token is not valid under any key of this cluster");
  }

  SUBSPACE_RETURN_IF_ERROR(check_header(
      Json::parse(parts->header, nullptr, /*allow_exceptions=*/false), signer->get_algorithm()));
  const Json claims = Json::parse(parts->claims, nullptr, /*allow_exceptions=*/false);
  if (!claims.is_object())
    return absl::InvalidArgumentError("the token's claims are not a JSON object");
  SUBSPACE_ASSIGN_OR_RETURN(const Duration remaining_lifetime, read_remaining_lifetime(claims));
  AccountNames names = issuer.empty() ? AccountNames::kNone : AccountNames::kNonNumeric;
  if (provider_signer != nullptr) names = AccountNames::kNonCanonical;
  SUBSPACE_ASSIGN_OR_RETURN(const Identity identity, read_identity(claims, names));
  if (identity.is_player() && player_signer == nullptr) {
    return absl::InvalidArgumentError("only a key of tokens.key_files can sign a player's token");
  }
  if (!identity.is_player() && operator_signer == nullptr) {
    return absl::InvalidArgumentError(
        "only a key of tokens.operator_key_files can sign a token with this role; `subspace "
        "cluster upgrade` adds one to a cluster directory that lacks it");
  }
  const bool is_own_key = operator_signer != nullptr || signer->is_secret();
  if (!is_own_key || !has_audience(claims, kToolAudience)) {
    SUBSPACE_RETURN_IF_ERROR(check_audience(claims, audience));
    SUBSPACE_RETURN_IF_ERROR(check_issuer(claims, identity, *signer, *this));
  }
  return VerifiedToken{identity, remaining_lifetime};
}

StatusOr<std::string> TokenVerifier::issue_token(const Identity& identity,
                                                 std::chrono::seconds lifetime) const {
  const TokenScope scope{audience, identity.is_player() ? issuer : operator_issuer};
  for (const TokenKey& key : identity.is_player() ? keys : operator_keys) {
    if (auto token = key.sign_token(identity, lifetime, scope); token.ok()) return token;
  }
  return absl::FailedPreconditionError(
      fmt::format("tokens.{} holds no secret or private key; use `subspace token`",
                  identity.is_player() ? "key_files" : "operator_key_files"));
}

}  // namespace subspace
