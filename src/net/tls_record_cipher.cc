#include "net/tls_record_cipher.h"

#include <algorithm>

#include <openssl/evp.h>
#include <openssl/hmac.h>

#include "common/bytes.h"
#include "common/check.h"

namespace subspace {
namespace {

constexpr uint16_t kLegacyRecordVersion = 0x0303;

struct CipherSuite {
  const EVP_CIPHER* (*get_cipher)();
  const EVP_MD* (*get_digest)();
};

constexpr uint16_t kFirstSuite = 0x1301;
constexpr std::array<CipherSuite, 3> kSuites = {{{EVP_aes_128_gcm, EVP_sha256},
                                                 {EVP_aes_256_gcm, EVP_sha384},
                                                 {EVP_chacha20_poly1305, EVP_sha256}}};

EVP_CIPHER_CTX* get_cipher_context(uint16_t suite, TlsWorkspace& workspace) {
  auto& context = workspace.cipher_contexts.at(suite - kFirstSuite);
  if (context == nullptr) {
    context.reset(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
    const EVP_CIPHER* cipher = kSuites[suite - kFirstSuite].get_cipher();
    SUBSPACE_CHECK(EVP_EncryptInit_ex2(context.get(), cipher, nullptr, nullptr, nullptr) == 1);
  }
  return context.get();
}

}  // namespace

TlsRecordCipher::TlsRecordCipher(uint16_t suite, std::span<const uint8_t> traffic_secret,
                                 TlsWorkspace& workspace)
    : context_(get_cipher_context(suite, workspace)),
      suite_(suite),
      secret_size_(traffic_secret.size()) {
  SUBSPACE_CHECK(secret_size_ == EVP_MD_get_size(kSuites.at(suite - kFirstSuite).get_digest()));
  std::ranges::copy(traffic_secret, secret_.begin());
  derive_key();
}

TlsRecordCipher::~TlsRecordCipher() {
  OPENSSL_cleanse(key_.data(), key_.size());
  OPENSSL_cleanse(secret_.data(), secret_.size());
}

void TlsRecordCipher::seal_record(Content content, std::string& output) {
  const size_t record_offset = output.size();
  const int body_size = static_cast<int>(content.bytes.size()) + 1;
  output.push_back(static_cast<char>(TlsContentType::kApplicationData));
  append_big_endian(output, kLegacyRecordVersion);
  append_big_endian(output, static_cast<uint16_t>(body_size + kTlsTagBytes));
  output.append(content.bytes).push_back(static_cast<char>(content.type));
  output.append(kTlsTagBytes, '\0');

  auto* const header = reinterpret_cast<uint8_t*>(&output[record_offset]);
  uint8_t* const body = header + kTlsHeaderBytes;
  uint8_t* const tag = body + body_size;
  start_record(sequence_++, header, true);
  int size = 0;
  SUBSPACE_CHECK(EVP_EncryptUpdate(context_, body, &size, body, body_size) == 1);
  SUBSPACE_CHECK(EVP_EncryptFinal_ex(context_, tag, &size) == 1);
  SUBSPACE_CHECK(EVP_CIPHER_CTX_ctrl(context_, EVP_CTRL_AEAD_GET_TAG, kTlsTagBytes, tag) == 1);
}

std::optional<TlsRecordCipher::Content> TlsRecordCipher::open_record_at(uint64_t sequence,
                                                                        std::string_view record,
                                                                        char* buffer) {
  if (sequence < sequence_ || record.size() <= kTlsHeaderBytes + kTlsTagBytes) return std::nullopt;
  const std::string_view body(buffer, record.size() - kTlsHeaderBytes - kTlsTagBytes);
  std::array<char, kTlsTagBytes> tag;
  record.copy(tag.data(), kTlsTagBytes, record.size() - kTlsTagBytes);

  const auto* const header = reinterpret_cast<const uint8_t*>(record.data());
  auto* const output = reinterpret_cast<uint8_t*>(buffer);
  start_record(sequence, header, false);
  int size = 0;
  SUBSPACE_CHECK(EVP_DecryptUpdate(context_, output, &size, header + kTlsHeaderBytes,
                                   static_cast<int>(body.size())) == 1);
  SUBSPACE_CHECK(EVP_CIPHER_CTX_ctrl(context_, EVP_CTRL_AEAD_SET_TAG, kTlsTagBytes, tag.data()) ==
                 1);
  if (EVP_DecryptFinal_ex(context_, output + size, &size) != 1) return std::nullopt;
  sequence_ = sequence + 1;

  // The body is the content, its type, and any number of zeros.
  const size_t type_index = body.find_last_not_of('\0');
  if (type_index == body.npos) return Content{TlsContentType::kInvalid, {}};
  return Content{static_cast<TlsContentType>(body[type_index]), body.substr(0, type_index)};
}

void TlsRecordCipher::update_key() {
  expand_secret("traffic upd", std::span(secret_).first(secret_size_));
  derive_key();
}

void TlsRecordCipher::derive_key() {
  const size_t key_size = EVP_CIPHER_get_key_length(kSuites[suite_ - kFirstSuite].get_cipher());
  expand_secret("key", std::span(key_).first(key_size));
  expand_secret("iv", initial_nonce_);
  sequence_ = 0;
}

// HKDF-Expand-Label with an empty context. No output is longer than a digest, so it is one HMAC.
void TlsRecordCipher::expand_secret(std::string_view label, std::span<uint8_t> output) const {
  std::string input;
  append_big_endian(input, static_cast<uint16_t>(output.size()));
  append_length_prefixed(input, std::string("tls13 ").append(label));
  append_length_prefixed(input, "");
  input.push_back(1);
  std::array<uint8_t, EVP_MAX_MD_SIZE> block;
  SUBSPACE_CHECK(HMAC(kSuites[suite_ - kFirstSuite].get_digest(), secret_.data(), secret_size_,
                      reinterpret_cast<const uint8_t*>(input.data()), input.size(), block.data(),
                      nullptr) != nullptr);
  std::copy_n(block.begin(), output.size(), output.begin());
  OPENSSL_cleanse(block.data(), block.size());
}

void TlsRecordCipher::start_record(uint64_t sequence, const uint8_t* header, bool is_sealing) {
  Nonce nonce = initial_nonce_;
  uint8_t* const counter = &nonce[nonce.size() - sizeof(sequence)];
  boost::endian::store_big_u64(counter, boost::endian::load_big_u64(counter) ^ sequence);
  SUBSPACE_CHECK(
      EVP_CipherInit_ex2(context_, nullptr, key_.data(), nonce.data(), is_sealing, nullptr) == 1);
  int size = 0;
  SUBSPACE_CHECK(EVP_CipherUpdate(context_, nullptr, &size, header, kTlsHeaderBytes) == 1);
}

}  // namespace subspace
