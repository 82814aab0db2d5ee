#include "auth/token.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <memory>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/decoder.h>
#include <openssl/err.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <jwt/jwt.hpp>

#include "common/check.h"

namespace subspace {
namespace {

constexpr size_t kMinSecretBytes = 32;
constexpr int kMinRsaBits = 2048;

bool is_p256_key(const EVP_PKEY* key) {
  std::array<char, 64> name{};
  return EVP_PKEY_get_group_name(key, name.data(), name.size(), nullptr) == 1 &&
         std::string_view(name.data()) == SN_X9_62_prime256v1;
}

StatusOr<std::string> choose_algorithm(const std::string& pem) {
  EVP_PKEY* decoded = nullptr;
  const std::unique_ptr<OSSL_DECODER_CTX, decltype(&OSSL_DECODER_CTX_free)> decoder(
      OSSL_DECODER_CTX_new_for_pkey(&decoded, "PEM", nullptr, nullptr, 0, nullptr, nullptr),
      OSSL_DECODER_CTX_free);
  const auto* data = reinterpret_cast<const unsigned char*>(pem.data());
  size_t size = pem.size();
  OSSL_DECODER_from_data(decoder.get(), &data, &size);
  ERR_clear_error();  // otherwise the thread's next OpenSSL failure reports this call's reason
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(decoded, EVP_PKEY_free);
  if (key != nullptr) {
    const int bits = EVP_PKEY_get_bits(key.get());
    if (EVP_PKEY_is_a(key.get(), "RSA") == 1 && bits >= kMinRsaBits) return "RS256";
    if (is_p256_key(key.get())) return "ES256";
  }
  return absl::InvalidArgumentError(fmt::format(
      "the PEM text is neither a P-256 key nor an RSA key of at least {} bits", kMinRsaBits));
}

// cpp-jwt indexes a table with each byte and asserts on empty parts, so it gets only this shape.
bool has_token_syntax(std::string_view token) {
  const auto is_allowed = [](unsigned char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_' ||
           character == '.';
  };
  return std::all_of(token.begin(), token.end(), is_allowed) &&
         std::count(token.begin(), token.end(), '.') == 2 && !token.starts_with('.') &&
         !token.ends_with('.') && token.find("..") == std::string_view::npos;
}

// cpp-jwt compares an HMAC with memcmp(), whose duration depends on the matching prefix.
bool has_valid_hmac(std::string_view token, const std::string& secret) {
  const size_t signed_size = token.rfind('.');
  std::string digest(EVP_MD_get_size(EVP_sha256()), '\0');
  SUBSPACE_CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
                      reinterpret_cast<const unsigned char*>(token.data()), signed_size,
                      reinterpret_cast<unsigned char*>(digest.data()), nullptr) != nullptr);
  const std::string expected = absl::WebSafeBase64Escape(digest);
  const std::string_view signature = token.substr(signed_size + 1);
  return signature.size() == expected.size() &&
         CRYPTO_memcmp(signature.data(), expected.data(), expected.size()) == 0;
}

// cpp-jwt casts these claims to uint64_t, so a negative exp would never expire.
Status check_time_claims(const nlohmann::json& claims) {
  constexpr double kMaxSeconds = 1e18;
  for (const char* name : {"exp", "nbf"}) {
    const double seconds = claims.contains(name) ? claims.at(name).get<double>() : 0;
    if (seconds >= 0 && seconds <= kMaxSeconds) continue;
    return absl::InvalidArgumentError(
        fmt::format("the token's {} claim {} is outside 0 to {}", name, seconds, kMaxSeconds));
  }
  return absl::OkStatus();
}

StatusOr<Identity> read_identity(const nlohmann::json& claims, const std::string& audience) {
  if (!claims.contains("exp")) return absl::InvalidArgumentError("the token has no exp claim");
  // Iterating over a JSON string yields that one string, so this accepts both forms of the claim.
  const nlohmann::json audiences = claims.value("aud", nlohmann::json());
  if (!audience.empty() &&
      std::find(audiences.begin(), audiences.end(), audience) == audiences.end()) {
    return absl::InvalidArgumentError(fmt::format("the token's aud claim lacks \"{}\"", audience));
  }
  const nlohmann::json role = claims.value("role", nlohmann::json());
  if (role == "operator") return Identity::make_operator();
  if (role == "monitor") return Identity{.is_monitor = true};

  const nlohmann::json subject = claims.value("sub", nlohmann::json());
  const std::string digits = subject.is_string() ? subject.get<std::string>() : subject.dump();
  Identity identity;
  const char* end = digits.data() + digits.size();
  if (std::from_chars(digits.data(), end, identity.player.value).ptr != end ||
      identity.player == PlayerId()) {
    return absl::InvalidArgumentError("the token's sub claim is not a positive 64-bit integer");
  }
  return identity;
}

}  // namespace

StatusOr<TokenKey> TokenKey::parse(std::string_view text) {
  std::string material(text);
  absl::StripAsciiWhitespace(&material);
  if (const size_t start = material.find("-----BEGIN"); start != std::string::npos) {
    material.erase(0, start);
    SUBSPACE_ASSIGN_OR_RETURN(std::string algorithm, choose_algorithm(material));
    return TokenKey(std::move(algorithm), std::move(material));
  }
  // A public key in another encoding must never be taken for a secret: anyone could sign with it.
  const auto is_allowed = [](unsigned char character) {
    return absl::ascii_isgraph(character) && character != '"';
  };
  if (material.size() < kMinSecretBytes ||
      !std::all_of(material.begin(), material.end(), is_allowed)) {
    return absl::InvalidArgumentError(
        fmt::format("a token key is a PEM key, or a secret of at least {} printable characters "
                    "without spaces or quotes",
                    kMinSecretBytes));
  }
  return TokenKey("HS256", std::move(material));
}

std::string TokenKey::generate_secret() {
  std::string bytes(kMinSecretBytes, '\0');
  SUBSPACE_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), kMinSecretBytes) == 1);
  return absl::BytesToHexString(bytes);
}

StatusOr<std::string> TokenKey::sign_token(const Identity& identity, std::chrono::seconds lifetime,
                                           const std::string& audience) const {
  return sign_token(identity, std::chrono::system_clock::now() + lifetime, audience);
}

StatusOr<std::string> TokenKey::sign_token(const Identity& identity,
                                           std::chrono::system_clock::time_point expiry_time,
                                           const std::string& audience) const {
  jwt::jwt_object token{jwt::params::algorithm(algorithm_), jwt::params::secret(material_)};
  token.add_claim("exp", expiry_time);
  if (!audience.empty()) token.add_claim("aud", audience);
  if (identity.is_operator) {
    token.add_claim("role", "operator");
  } else if (identity.is_monitor) {
    token.add_claim("role", "monitor");
  } else {
    token.add_claim("sub", std::to_string(identity.player.value));
  }
  std::error_code error;
  std::string text = token.signature(error);
  if (!error) return text;
  return absl::InvalidArgumentError("signing a token needs a secret or a private key");
}

StatusOr<Identity> TokenKey::verify_token(std::string_view token,
                                          const std::string& audience) const {
  const Status malformed = absl::InvalidArgumentError("the token is not a signed JWT");
  if (!has_token_syntax(token)) return malformed;
  if (algorithm_ == "HS256" && !has_valid_hmac(token, material_)) {
    return absl::UnauthenticatedError("the token's signature does not match the key");
  }
  try {
    std::error_code error;
    const jwt::jwt_object unverified =
        jwt::decode(std::string(token), jwt::params::algorithms({algorithm_}), error,
                    jwt::params::verify(false));
    if (!error) SUBSPACE_RETURN_IF_ERROR(check_time_claims(unverified.payload().create_json_obj()));
    const jwt::jwt_object decoded =
        jwt::decode(std::string(token), jwt::params::algorithms({algorithm_}), error,
                    jwt::params::secret(material_));
    if (error == jwt::VerificationErrc::TokenExpired) {
      return absl::InvalidArgumentError("the token has expired");
    }
    if (error) return absl::UnauthenticatedError(error.message());
    return read_identity(decoded.payload().create_json_obj(), audience);
  } catch (const std::exception&) {
    return malformed;
  }
}

StatusOr<Identity> TokenVerifier::verify_token(std::string_view token) const {
  for (const TokenKey& key : keys) {
    StatusOr<Identity> identity = key.verify_token(token, audience);
    if (!absl::IsUnauthenticated(identity.status())) return identity;
  }
  return absl::UnauthenticatedError("the token is not valid under any key of this cluster");
}

}  // namespace subspace
