#include "auth/provider_keys.h"

#include <utility>

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <openssl/core_names.h>
#include <openssl/err.h>
#include <openssl/param_build.h>
#include <nlohmann/json.hpp>

#include "net/openssl.h"

namespace subspace {
namespace {

using Json = nlohmann::json;
using NumberPointer = std::unique_ptr<BIGNUM, OpenSslDeleter<BN_free>>;

// A token without a kid header is tried under each of them.
constexpr size_t kMaxKeyCount = 32;

// Empty unless the member is a string.
std::string get_text(const Json& key, const char* name) {
  const auto member = key.find(name);
  return member != key.end() && member->is_string() ? member->get<std::string>() : "";
}

std::string decode_member(const Json& key, const char* name) {
  std::string bytes;
  return absl::WebSafeBase64Unescape(get_text(key, name), &bytes) ? bytes : "";
}

NumberPointer decode_number(const Json& key, const char* name) {
  const std::string bytes = decode_member(key, name);
  return NumberPointer(BN_bin2bn(reinterpret_cast<const uint8_t*>(bytes.data()),
                                 static_cast<int>(bytes.size()), nullptr));
}

// Null if `key` is malformed, or neither an RSA nor a P-256 key.
KeyPointer decode_public_key(const Json& key) {
  const std::string type = get_text(key, "kty");
  const NumberPointer modulus = decode_number(key, "n");
  const NumberPointer exponent = decode_number(key, "e");
  const std::string point = '\x04' + decode_member(key, "x") + decode_member(key, "y");
  const std::unique_ptr<OSSL_PARAM_BLD, OpenSslDeleter<OSSL_PARAM_BLD_free>> builder(
      OSSL_PARAM_BLD_new());
  if (type == "RSA" && BN_num_bits(exponent.get()) > 1) {
    OSSL_PARAM_BLD_push_BN(builder.get(), OSSL_PKEY_PARAM_RSA_N, modulus.get());
    OSSL_PARAM_BLD_push_BN(builder.get(), OSSL_PKEY_PARAM_RSA_E, exponent.get());
  } else if (type == "EC" && get_text(key, "crv") == "P-256") {
    OSSL_PARAM_BLD_push_utf8_string(builder.get(), OSSL_PKEY_PARAM_GROUP_NAME, SN_X9_62_prime256v1,
                                    0);
    OSSL_PARAM_BLD_push_octet_string(builder.get(), OSSL_PKEY_PARAM_PUB_KEY, point.data(),
                                     point.size());
  } else {
    return nullptr;
  }
  const std::unique_ptr<OSSL_PARAM, OpenSslDeleter<OSSL_PARAM_free>> parameters(
      OSSL_PARAM_BLD_to_param(builder.get()));
  const std::unique_ptr<EVP_PKEY_CTX, OpenSslDeleter<EVP_PKEY_CTX_free>> context(
      EVP_PKEY_CTX_new_from_name(nullptr, type.c_str(), nullptr));
  EVP_PKEY* public_key = nullptr;
  if (EVP_PKEY_fromdata_init(context.get()) == 1) {
    EVP_PKEY_fromdata(context.get(), &public_key, EVP_PKEY_PUBLIC_KEY, parameters.get());
  }
  ERR_clear_error();
  return KeyPointer(public_key);
}

}  // namespace

StatusOr<std::vector<ProviderKey>> parse_key_set(std::string_view json) {
  const Json set = Json::parse(json, nullptr, /*allow_exceptions=*/false);
  const auto members = set.find("keys");
  if (members == set.end() || !members->is_array()) {
    return absl::InvalidArgumentError("the text is not a JSON object with the array \"keys\"");
  }
  std::vector<ProviderKey> keys;
  for (const Json& member : *members) {
    if (member.contains("use") && get_text(member, "use") != "sig") continue;
    StatusOr<SigningKey> key = SigningKey::adopt_key_pair(decode_public_key(member));
    if (!key.ok() || (member.contains("alg") && get_text(member, "alg") != key->get_algorithm()))
      continue;
    keys.push_back({get_text(member, "kid"), *std::move(key)});
  }
  if (!keys.empty() && keys.size() <= kMaxKeyCount) return keys;
  return absl::InvalidArgumentError(
      fmt::format("the set has {} signature keys for RS256 or ES256; it needs 1 to {}", keys.size(),
                  kMaxKeyCount));
}

ProviderKeys::Keys ProviderKeys::get_keys() const {
  const std::scoped_lock lock(mutex_);
  return keys_;
}

void ProviderKeys::set_keys(std::vector<ProviderKey> keys) {
  const std::scoped_lock lock(mutex_);
  keys_ = std::make_shared<const std::vector<ProviderKey>>(std::move(keys));
}

bool ProviderKeys::request_fetch(const Keys& tried_keys) {
  const std::scoped_lock lock(mutex_);
  if (keys_ != tried_keys) return true;
  is_fetch_requested_ |= !is_current_;
  return !is_current_;
}

bool ProviderKeys::take_fetch_request() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(is_fetch_requested_, false);
}

void ProviderKeys::set_current(bool is_current) {
  const std::scoped_lock lock(mutex_);
  is_current_ = is_current;
}

}  // namespace subspace
