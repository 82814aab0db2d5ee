#include "net/hmac.h"

#include <map>

#include <openssl/core_names.h>
#include <openssl/evp.h>

#include "common/check.h"
#include "net/openssl.h"

namespace subspace {
namespace {

using MacContext = std::unique_ptr<EVP_MAC_CTX, OpenSslDeleter<EVP_MAC_CTX_free>>;

MacContext make_context(const EVP_MD* digest) {
  const std::unique_ptr<EVP_MAC, OpenSslDeleter<EVP_MAC_free>> mac(
      EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_HMAC, nullptr));
  SUBSPACE_CHECK(mac != nullptr);
  MacContext context(EVP_MAC_CTX_new(mac.get()));
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST,
                                       const_cast<char*>(EVP_MD_get0_name(digest)), 0),
      OSSL_PARAM_construct_end()};
  SUBSPACE_CHECK(context && EVP_MAC_CTX_set_params(context.get(), parameters.data()) == 1);
  return context;
}

}  // namespace

void compute_hmac(const EVP_MD* digest, std::span<const uint8_t> key, std::string_view text,
                  std::span<uint8_t> output) {
  // A null key would select the context's previous one.
  SUBSPACE_CHECK(!key.empty());
  thread_local std::map<const EVP_MD*, MacContext> contexts;
  MacContext& context = contexts[digest];
  if (context == nullptr) context = make_context(digest);
  size_t size = 0;
  SUBSPACE_CHECK(EVP_MAC_init(context.get(), key.data(), key.size(), nullptr) == 1 &&
                 EVP_MAC_update(context.get(), reinterpret_cast<const uint8_t*>(text.data()),
                                text.size()) == 1 &&
                 EVP_MAC_final(context.get(), output.data(), &size, output.size()) == 1);
}

}  // namespace subspace
