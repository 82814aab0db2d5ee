#include "auth/token.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>
#include <openssl/hmac.h>
#include <openssl/pem.h>

#include "common/time.h"

namespace subspace {
namespace {

struct PemPair {
  std::string private_key;
  std::string public_key;
};

// Takes ownership of `key`.
PemPair encode_key_pair(EVP_PKEY* key) {
  BIO* output = BIO_new(BIO_s_mem());
  const auto read_output = [output] {
    std::string text(BIO_pending(output), '\0');
    BIO_read(output, text.data(), static_cast<int>(text.size()));
    return text;
  };
  PemPair pair;
  PEM_write_bio_PrivateKey(output, key, nullptr, nullptr, 0, nullptr, nullptr);
  pair.private_key = read_output();
  PEM_write_bio_PUBKEY(output, key);
  pair.public_key = read_output();
  BIO_free(output);
  EVP_PKEY_free(key);
  return pair;
}

std::string make_hmac_token(const std::string& secret, const std::string& claims,
                            const std::string& algorithm = "HS256") {
  const std::string body =
      absl::WebSafeBase64Escape(R"({"typ":"JWT","alg":")" + algorithm + "\"}") + "." +
      absl::WebSafeBase64Escape(claims);
  std::string digest(32, '\0');
  HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
       reinterpret_cast<const unsigned char*>(body.data()), body.size(),
       reinterpret_cast<unsigned char*>(digest.data()), nullptr);
  return body + "." + absl::WebSafeBase64Escape(digest);
}

TEST(Token, OldAndNewKeysOverlap) {
  const TokenKey old_key = *TokenKey::parse(TokenKey::generate_secret());
  const TokenKey new_key = *TokenKey::parse(TokenKey::generate_secret() + "\r\n");
  const std::string old_token = *old_key.sign_token({PlayerId(7)}, 1h);
  const TokenVerifier both{{old_key, new_key}, "", {old_key, new_key}};
  EXPECT_EQ(both.verify_token(old_token)->player, PlayerId(7));
  EXPECT_FALSE(both.verify_token(old_token)->is_operator);
  EXPECT_TRUE(both.verify_token(*new_key.sign_token(Identity::make_operator(), 1h))->is_operator);
  EXPECT_FALSE(TokenVerifier{{new_key}}.verify_token(old_token).ok());
}

TEST(Token, PublicKeyVerifiesButNeverSigns) {
  for (const PemPair& pair :
       {encode_key_pair(EVP_EC_gen("P-256")), encode_key_pair(EVP_RSA_gen(2048))}) {
    const TokenVerifier verifier{{*TokenKey::parse(pair.public_key)}};
    const std::string token = *TokenKey::parse(pair.private_key)->sign_token({PlayerId(9)}, 1h);
    EXPECT_EQ(verifier.verify_token(token)->player, PlayerId(9));
    EXPECT_FALSE(verifier.verify_token(token.substr(0, token.size() - 8)).ok());
    EXPECT_FALSE(verifier.keys[0].sign_token({PlayerId(9)}, 1h).ok());
    const std::string stripped_key = pair.public_key.substr(0, pair.public_key.size() - 1);
    EXPECT_FALSE(
        verifier.verify_token(make_hmac_token(stripped_key, R"({"sub":"9","exp":9999999999})"))
            .ok());
  }
}

TEST(Token, RefusesBadClaimsAndSyntax) {
  const std::string secret = TokenKey::generate_secret();
  const TokenVerifier verifier{{*TokenKey::parse(secret)}};
  const std::string valid_claims = R"({"sub":"5","exp":9999999999})";
  ASSERT_TRUE(verifier.verify_token(make_hmac_token(secret, valid_claims)).ok());
  for (const char* claims : {R"({"sub":"5"})", R"({"sub":"5","exp":1000})",
                             R"({"sub":"5","exp":"never"})", R"({"exp":9999999999})",
                             R"({"sub":"0","exp":9999999999})", R"({"sub":"5x","exp":9999999999})",
                             R"({"sub":"99999999999999999999","exp":9999999999})", "[]", "{"}) {
    EXPECT_FALSE(verifier.verify_token(make_hmac_token(secret, claims)).ok()) << claims;
  }
  for (const char* algorithm : {"none", "NONE", "HS512", "unknown", ""}) {
    EXPECT_FALSE(verifier.verify_token(make_hmac_token(secret, valid_claims, algorithm)).ok())
        << algorithm;
  }
  for (const char* token : {"", "..", "a.b.c", "a.b.c.d", "\xff.\xff.\xff"}) {
    EXPECT_FALSE(verifier.verify_token(token).ok());
  }
  const std::string token = make_hmac_token(secret, valid_claims);
  EXPECT_FALSE(verifier.verify_token(token.substr(0, token.rfind('.') + 2)).ok());
}

TEST(Token, SubjectsBeyond64BitsNeverShareAPlayer) {
  const std::string secret = TokenKey::generate_secret();
  TokenVerifier verifier{{*TokenKey::parse(secret)}};
  verifier.issuer = "provider";
  const auto verify_subject = [&](const std::string& json) {
    return verifier.verify_token(
        make_hmac_token(secret, R"({"iss":"provider","exp":9999999999,"sub":)" + json + "}"));
  };
  EXPECT_NE(verify_subject(R"("110169484474386276334")").value().player,
            verify_subject(R"("110169484474386276335")").value().player);
  EXPECT_TRUE(absl::IsInvalidArgument(verify_subject("110169484474386276334").status()));
  EXPECT_EQ(verify_subject("7").value().player, PlayerId(7));
}

TEST(Token, ChecksAudience) {
  const std::string secret = TokenKey::generate_secret();
  const TokenKey key = *TokenKey::parse(secret);
  const TokenVerifier verifier{{key}, "universe"};
  EXPECT_TRUE(verifier.verify_token(*key.sign_token({PlayerId(1)}, 1h, {"universe"})).ok());
  EXPECT_TRUE(verifier
                  .verify_token(make_hmac_token(
                      secret, R"({"sub":"1","exp":9999999999,"aud":["forum","universe"]})"))
                  .ok());
  EXPECT_FALSE(verifier.verify_token(*key.sign_token({PlayerId(1)}, 1h, {"forum"})).ok());
  EXPECT_FALSE(verifier.verify_token(*key.sign_token({PlayerId(1)}, 1h)).ok());
}

TEST(Token, EachKindOfTokenHasItsOwnKeys) {
  const TokenKey player_key = *TokenKey::parse(TokenKey::generate_secret());
  const TokenKey operator_key = *TokenKey::parse(TokenKey::generate_secret());
  const TokenVerifier verifier{{player_key}, "", {operator_key}};
  for (const Identity& identity :
       {Identity{PlayerId(1)}, Identity::make_operator(), Identity{.is_monitor = true}}) {
    EXPECT_EQ(verifier.verify_token(*player_key.sign_token(identity, 1h)).ok(),
              identity.is_player());
    EXPECT_NE(verifier.verify_token(*operator_key.sign_token(identity, 1h)).ok(),
              identity.is_player());
    EXPECT_TRUE(verifier.verify_token(*verifier.issue_token(identity, 1h)).ok());
  }
}

TEST(Token, RefusesWeakAndAmbiguousKeys) {
  EXPECT_FALSE(TokenKey::parse("short").ok());
  EXPECT_FALSE(TokenKey::parse(encode_key_pair(EVP_EC_gen("secp256k1")).public_key).ok());
  EXPECT_FALSE(TokenKey::parse(R"({"kty":"EC","crv":"P-256","x":"abcdefgh","y":"ijklmnop"})").ok());
  EXPECT_FALSE(TokenKey::parse("-----BEGIN PUBLIC KEY-----\nAAAA\n-----END PUBLIC KEY-----").ok());
}

}  // namespace
}  // namespace subspace
