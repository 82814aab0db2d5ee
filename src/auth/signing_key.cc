#include "auth/signing_key.h"

#include <algorithm>
#include <array>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>
#include <openssl/decoder.h>
#include <openssl/ec.h>
#include <openssl/err.h>
#include <openssl/hmac.h>
#include <openssl/pem.h>

#include "common/check.h"
#include "net/openssl.h"

namespace subspace {
namespace {

constexpr int kMinRsaBits = 2048;
constexpr size_t kP256ScalarBytes = 32;
constexpr std::string_view kEcdsaAlgorithm = "ES256";

using DigestPointer = std::unique_ptr<EVP_MD_CTX, OpenSslDeleter<EVP_MD_CTX_free>>;
using EcdsaSignaturePointer = std::unique_ptr<ECDSA_SIG, OpenSslDeleter<ECDSA_SIG_free>>;

const uint8_t* to_input(std::string_view bytes) {
  return reinterpret_cast<const uint8_t*>(bytes.data());
}

uint8_t* to_output(std::string& bytes) { return reinterpret_cast<uint8_t*>(bytes.data()); }

// `format` is "PEM" or "DER". Returns null if `bytes` holds no key.
KeyPointer decode_key(std::string_view bytes, const char* format) {
  EVP_PKEY* key = nullptr;
  const std::unique_ptr<OSSL_DECODER_CTX, OpenSslDeleter<OSSL_DECODER_CTX_free>> decoder(
      OSSL_DECODER_CTX_new_for_pkey(&key, format, nullptr, nullptr, 0, nullptr, nullptr));
  const uint8_t* data = to_input(bytes);
  size_t size = bytes.size();
  OSSL_DECODER_from_data(decoder.get(), &data, &size);
  ERR_clear_error();  // otherwise the thread's next OpenSSL failure reports this call's reason
  return KeyPointer(key);
}

bool is_p256_key(const EVP_PKEY* key) {
  std::array<char, 64> name{};
  return EVP_PKEY_get_group_name(key, name.data(), name.size(), nullptr) == 1 &&
         std::string_view(name.data()) == SN_X9_62_prime256v1;
}

bool is_certificate(std::string_view bytes) {
  const uint8_t* data = to_input(bytes);
  return CertificatePointer(d2i_X509(nullptr, &data, std::ssize(bytes))) != nullptr;
}

bool is_uncompressed_p256_point(std::string_view bytes) {
  const std::unique_ptr<EC_GROUP, OpenSslDeleter<EC_GROUP_free>> group(
      EC_GROUP_new_by_curve_name(NID_X9_62_prime256v1));
  const std::unique_ptr<EC_POINT, OpenSslDeleter<EC_POINT_free>> point(EC_POINT_new(group.get()));
  return bytes.size() == 1 + 2 * kP256ScalarBytes &&
         EC_POINT_oct2point(group.get(), point.get(), to_input(bytes), bytes.size(), nullptr) == 1;
}

bool is_public_material(const std::string& bytes) {
  // PEM, JWK, .NET's XML, OpenSSH, and the URL of a key set.
  constexpr std::array kMarkers = {"-----BEGIN",  "\"kty\"",     "KeyValue>", "ssh-rsa",
                                   "ssh-ed25519", "ecdsa-sha2-", "https://",  "http://"};
  const bool is_public =
      std::ranges::any_of(kMarkers,
                          [&](const char* marker) { return absl::StrContains(bytes, marker); }) ||
      decode_key(bytes, "DER") != nullptr || is_certificate(bytes) ||
      is_uncompressed_p256_point(bytes);
  ERR_clear_error();
  return is_public;
}

// Whether `text` is a public key as it is, in base64 or in hexadecimal.
bool encodes_public_material(const std::string& text) {
  const std::string digits =
      absl::StrReplaceAll(text, {{"\\n", ""}, {"\\r", ""}, {"\\/", "/"}, {"'", ""}, {":", ""}});
  std::string bytes;
  const bool is_base64 =
      absl::Base64Unescape(digits, &bytes) || absl::WebSafeBase64Unescape(digits, &bytes);
  return is_public_material(text) || (is_base64 && is_public_material(bytes)) ||
         (std::ranges::all_of(digits, absl::ascii_isxdigit) &&
          is_public_material(absl::HexStringToBytes(digits)));
}

Status check_secret(const std::string& secret) {
  const auto is_allowed = [](unsigned char character) {
    return absl::ascii_isgraph(character) && character != '"';
  };
  if (secret.size() < kMinSecretBytes || !std::ranges::all_of(secret, is_allowed)) {
    return absl::InvalidArgumentError(
        fmt::format("a token key is a PEM key with its BEGIN and END lines, or a secret of at "
                    "least {} printable characters without spaces or quotes",
                    kMinSecretBytes));
  }
  if (!encodes_public_material(secret)) return absl::OkStatus();
  return absl::InvalidArgumentError(
      "the text is an asymmetric key, a certificate or a URL, so it cannot be a secret; save the "
      "public key as PEM, with its BEGIN and END lines");
}

// JWS concatenates r and s, where OpenSSL uses DER.
std::string convert_der_to_jws(std::string_view der) {
  const uint8_t* data = to_input(der);
  const EcdsaSignaturePointer pair(d2i_ECDSA_SIG(nullptr, &data, std::ssize(der)));
  SUBSPACE_CHECK(pair != nullptr);
  std::string signature(2 * kP256ScalarBytes, '\0');
  BN_bn2binpad(ECDSA_SIG_get0_r(pair.get()), to_output(signature), kP256ScalarBytes);
  BN_bn2binpad(ECDSA_SIG_get0_s(pair.get()), to_output(signature) + kP256ScalarBytes,
               kP256ScalarBytes);
  return signature;
}

// Returns an empty string if `signature` has the wrong size.
std::string convert_jws_to_der(std::string_view signature) {
  if (signature.size() != 2 * kP256ScalarBytes) return {};
  const auto read_scalar = [&](size_t offset) {
    return BN_bin2bn(to_input(signature) + offset, kP256ScalarBytes, nullptr);
  };
  const EcdsaSignaturePointer pair(ECDSA_SIG_new());
  SUBSPACE_CHECK(ECDSA_SIG_set0(pair.get(), read_scalar(0), read_scalar(kP256ScalarBytes)) == 1);
  std::string der(i2d_ECDSA_SIG(pair.get(), nullptr), '\0');
  uint8_t* output = to_output(der);
  i2d_ECDSA_SIG(pair.get(), &output);
  return der;
}

}  // namespace

KeyPairText generate_key_pair() {
  const KeyPointer key(EVP_EC_gen(SN_X9_62_prime256v1));
  SUBSPACE_CHECK(key != nullptr);
  return {write_pem([&](BIO* output) {
            return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr,
                                            nullptr);
          }),
          write_pem([&](BIO* output) { return PEM_write_bio_PUBKEY(output, key.get()); })};
}

StatusOr<SigningKey> SigningKey::adopt_key_pair(std::shared_ptr<EVP_PKEY> key) {
  if (key != nullptr && is_p256_key(key.get()))
    return SigningKey(kEcdsaAlgorithm, {}, std::move(key));
  if (key != nullptr && EVP_PKEY_is_a(key.get(), "RSA") == 1 &&
      EVP_PKEY_get_bits(key.get()) >= kMinRsaBits) {
    return SigningKey("RS256", {}, std::move(key));
  }
  return absl::InvalidArgumentError(fmt::format(
      "the PEM text is neither a P-256 key nor an RSA key of at least {} bits", kMinRsaBits));
}

StatusOr<SigningKey> SigningKey::parse(std::string_view text) {
  if (const size_t start = text.find("-----BEGIN"); start != std::string_view::npos) {
    return adopt_key_pair(decode_key(text.substr(start), "PEM"));
  }
  std::string secret(text);
  absl::StripAsciiWhitespace(&secret);
  SUBSPACE_RETURN_IF_ERROR(check_secret(secret));
  return SigningKey("HS256", std::move(secret), nullptr);
}

StatusOr<std::string> SigningKey::sign_content(std::string_view content) const {
  if (is_secret()) {
    std::string digest(SHA256_DIGEST_LENGTH, '\0');
    SUBSPACE_CHECK(HMAC(EVP_sha256(), secret_.data(), static_cast<int>(secret_.size()),
                        to_input(content), content.size(), to_output(digest), nullptr) != nullptr);
    return digest;
  }
  size_t size = EVP_PKEY_get_size(key_pair_.get());
  std::string signature(size, '\0');
  const DigestPointer digest(EVP_MD_CTX_new());
  if (EVP_DigestSignInit(digest.get(), nullptr, EVP_sha256(), nullptr, key_pair_.get()) != 1 ||
      EVP_DigestSign(digest.get(), to_output(signature), &size, to_input(content),
                     content.size()) != 1) {
    ERR_clear_error();
    return absl::InvalidArgumentError("signing a token needs a secret or a private key");
  }
  signature.resize(size);
  return algorithm_ == kEcdsaAlgorithm ? convert_der_to_jws(signature) : signature;
}

bool SigningKey::verify_signature(std::string_view content, std::string_view signature) const {
  if (is_secret()) {
    const std::string expected = sign_content(content).value();
    return signature.size() == expected.size() &&
           CRYPTO_memcmp(signature.data(), expected.data(), expected.size()) == 0;
  }
  const std::string encoded =
      algorithm_ == kEcdsaAlgorithm ? convert_jws_to_der(signature) : std::string(signature);
  // Every player's token is also tried under the operator keys, so this case must be cheap.
  if (encoded.empty()) return false;
  const DigestPointer digest(EVP_MD_CTX_new());
  const bool is_valid =
      EVP_DigestVerifyInit(digest.get(), nullptr, EVP_sha256(), nullptr, key_pair_.get()) == 1 &&
      EVP_DigestVerify(digest.get(), to_input(encoded), encoded.size(), to_input(content),
                       content.size()) == 1;
  ERR_clear_error();
  return is_valid;
}

}  // namespace subspace
