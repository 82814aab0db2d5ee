#include <openssl/hmac.h>

#include <absl/strings/escaping.h>

#include "auth/provider_keys.h"
#include "auth/token.h"
#include "fuzz_target.h"

namespace subspace {
namespace {

constexpr std::string_view kSecret = "a-secret-that-only-this-fuzzer-uses";

std::string append_signature(const std::string& content) {
  std::string signature(32, '\0');
  HMAC(EVP_sha256(), kSecret.data(), kSecret.size(),
       reinterpret_cast<const uint8_t*>(content.data()), content.size(),
       reinterpret_cast<uint8_t*>(signature.data()), nullptr);
  return content + "." + absl::WebSafeBase64Escape(signature);
}

// Mutations rarely produce a valid signature, so the input is also tried as signed claims.
std::string sign_claims(std::string_view claims) {
  return append_signature(absl::WebSafeBase64Escape(R"({"alg":"HS256","typ":"JWT"})") + "." +
                          absl::WebSafeBase64Escape(std::string(claims)));
}

StatusOr<VerifiedToken> verify_token(std::string_view token) {
  static const TokenVerifier kVerifier{
      {TokenKey::parse(kSecret).value()}, "game", {TokenKey::parse(kSecret).value()}};
  return kVerifier.verify_token(token);
}

// The header is parsed before any signature is checked.
void check_unsigned_header(std::string_view header) {
  static const TokenVerifier kVerifier = [] {
    TokenVerifier verifier{.provider_keys = std::make_shared<ProviderKeys>()};
    verifier.provider_keys->set_keys(
        {{"key1", SigningKey::parse(generate_key_pair().public_key_pem).value()}});
    return verifier;
  }();
  SUBSPACE_CHECK(
      !kVerifier.verify_token(absl::WebSafeBase64Escape(std::string(header)) + ".e30.AAAA").ok());
}

}  // namespace

std::vector<std::string> make_seed_inputs() {
  const std::string claims = R"({"sub":"7","exp":4000000000,"nbf":5,"aud":"game"})";
  SUBSPACE_CHECK(verify_token(sign_claims(claims)).ok());
  for (const std::string times : {R"("exp":-1})", R"("exp":4e80})", R"("exp":4e9,"nbf":4e80})"}) {
    SUBSPACE_CHECK(absl::IsInvalidArgument(
        verify_token(sign_claims(R"({"sub":"7","aud":"game",)" + times)).status()));
  }
  return {
      claims, sign_claims(claims), R"({"alg":"ES256","kid":"key1"})",
      R"({"role":"operator","exp":4e9,"aud":["game"]})",
      R"({"keys":[{"kty":"RSA","use":"sig","n":"AQAB","e":"AQAB"},{"kty":"EC","crv":"P-256","x":"AA","y":"AA"}]})"};
}

void check_input(std::string_view input) {
  check_unsigned_header(input);
  const StatusOr<std::vector<ProviderKey>> keys = parse_key_set(input);
  SUBSPACE_CHECK(!keys.ok() || !keys->front().key.is_secret());
  SUBSPACE_CHECK(!verify_token(input).ok() ||
                 input == append_signature(std::string(input.substr(0, input.rfind('.')))));
  const StatusOr<VerifiedToken> identity = verify_token(sign_claims(input));
  SUBSPACE_CHECK(!identity.ok() || identity->is_operator || identity->player != PlayerId());
}

}  // namespace subspace
