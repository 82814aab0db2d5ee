#include "auth/provider_keys.h"

#include <gtest/gtest.h>

#include "support/seeded_random.h"

namespace subspace {
namespace {

// The generator of P-256 serves as a public key.
constexpr char kKeySet[] =
    R"({"keys":[7,{"kty":"oct","k":"c2VjcmV0"},{"kty":"RSA","n":"AQAB","e":"AQAB"},
  {"kty":"EC","crv":"P-256","alg":"ES256","x":"axfR8uEsQkf4vOblY6RA8ncDfYEt6zOg9KE5RdiYwpY",
   "y":"T-NC4v4af5uO5-tKfA-eFivOM1drMV7Oy7ZAaDe_UfU"}]})";

TEST(KeySetTest, SkipsSecretsAndWeakKeys) {
  const auto keys = parse_key_set(kKeySet);
  ASSERT_TRUE(keys.ok()) << keys.status();
  ASSERT_EQ(keys->size(), 1);
  EXPECT_EQ(keys->front().key.get_algorithm(), "ES256");
}

TEST(ProviderKeysTest, KeysThatWereReplacedDuringAVerificationAreNotCurrent) {
  ProviderKeys provider;
  const ProviderKeys::Keys tried_keys = provider.get_keys();
  provider.set_keys(parse_key_set(kKeySet).value());
  provider.set_current(true);
  EXPECT_TRUE(provider.request_fetch(tried_keys));
  EXPECT_FALSE(provider.request_fetch(provider.get_keys()));
}

TEST(KeySetTest, MutatedSetYieldsNoOtherKey) {
  SeededRandom random(1);
  for (int round = 0; round < 3000; ++round) {
    std::string text = kKeySet;
    text[random.generate_bits() % text.size()] = static_cast<char>(random.generate_bits());
    const auto keys = parse_key_set(text);
    if (keys.ok()) {
      ASSERT_TRUE(keys->size() == 1 && keys->front().key.get_algorithm() == "ES256") << text;
    }
  }
}

}  // namespace
}  // namespace subspace
