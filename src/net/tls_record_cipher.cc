#include "net/tls_record_cipher.h"

#include <algorithm>
#include <cstring>

#include <openssl/evp.h>

#include "common/bytes.h"
#include "common/check.h"
#include "net/hmac.h"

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

Aead& get_cipher(uint16_t suite, TlsWorkspace& workspace) {
  auto& cipher = workspace.ciphers.at(suite - kFirstSuite);
  if (cipher == nullptr) cipher = make_aead(kSuites[suite - kFirstSuite].get_cipher());
  return *cipher;
}

}  // namespace

TlsRecordCipher::TlsRecordCipher(uint16_t suite, std::span<const uint8_t> traffic_secret,
                                 TlsWorkspace& workspace)
    : cipher_(&get_cipher(suite, workspace)), suite_(suite), secret_size_(traffic_secret.size()) {
  SUBSPACE_CHECK(secret_size_ == EVP_MD_get_size(kSuites.at(suite - kFirstSuite).get_digest()));
  std::ranges::copy(traffic_secret, secret_.begin());
  derive_key();
}

TlsRecordCipher::~TlsRecordCipher() {
  erase_key_schedule();
  OPENSSL_cleanse(key_.data(), key_.size());
  OPENSSL_cleanse(secret_.data(), secret_.size());
}

void TlsRecordCipher::seal_record(Content content, std::string& output) {
  const size_t record_offset = output.size();
  output.append(kTlsHeaderBytes, '\0').append(content.bytes).append(kTlsTrailerBytes, '\0');
  seal_in_place(content.type, std::span(output).subspan(record_offset));
}

void TlsRecordCipher::seal_in_place(TlsContentType type, std::span<char> record) {
  auto* const header = reinterpret_cast<uint8_t*>(record.data());
  header[0] = static_cast<uint8_t>(TlsContentType::kApplicationData);
  boost::endian::store_big_u16(header + 1, kLegacyRecordVersion);
  boost::endian::store_big_u16(header + 3, record.size() - kTlsHeaderBytes);
  record[record.size() - kTlsTrailerBytes] = static_cast<char>(type);
  const Aead::Tag tag = cipher_->seal_message(
      describe_record(sequence_++, {record.data(), record.size()}, &record[kTlsHeaderBytes]));
  std::memcpy(record.last(kTlsTagBytes).data(), tag.data(), tag.size());
}

std::optional<TlsRecordCipher::Content> TlsRecordCipher::open_record_at(uint64_t sequence,
                                                                        std::string_view record,
                                                                        char* buffer) {
  if (record.size() <= kTlsHeaderBytes + kTlsTagBytes) return std::nullopt;
  const std::string_view body(buffer, record.size() - kTlsHeaderBytes - kTlsTagBytes);
  Aead::Tag tag;
  std::copy(record.end() - kTlsTagBytes, record.end(), tag.begin());
  if (!cipher_->open_message(describe_record(sequence, record, buffer), tag)) return std::nullopt;

  // The body is the content, its type, and any number of zeros.
  const size_t type_index = body.find_last_not_of('\0');
  if (type_index == body.npos) return Content{TlsContentType::kInvalid, {}};
  return Content{static_cast<TlsContentType>(body[type_index]), body.substr(0, type_index)};
}

void TlsRecordCipher::update_key() {
  erase_key_schedule();
  expand_secret("traffic upd", std::span(secret_).first(secret_size_));
  derive_key();
}

void TlsRecordCipher::set_workspace(TlsWorkspace& workspace) {
  cipher_ = &get_cipher(suite_, workspace);
}

void TlsRecordCipher::derive_key() {
  const size_t key_size = EVP_CIPHER_get_key_length(kSuites[suite_ - kFirstSuite].get_cipher());
  expand_secret("key", std::span(key_).first(key_size));
  expand_secret("iv", initial_nonce_);
  sequence_ = 0;
}

void TlsRecordCipher::erase_key_schedule() {
  if (schedule_ != nullptr) OPENSSL_cleanse(schedule_.get(), sizeof(KeySchedule));
  schedule_.reset();
}

// HKDF-Expand-Label with an empty context. No output is longer than a digest, so it is one HMAC.
void TlsRecordCipher::expand_secret(std::string_view label, std::span<uint8_t> output) const {
  std::string input;
  append_big_endian(input, static_cast<uint16_t>(output.size()));
  append_length_prefixed(input, std::string("tls13 ").append(label));
  append_length_prefixed(input, "");
  input.push_back(1);
  std::array<uint8_t, EVP_MAX_MD_SIZE> block;
  compute_hmac(kSuites[suite_ - kFirstSuite].get_digest(), std::span(secret_).first(secret_size_),
               input, block);
  std::copy_n(block.begin(), output.size(), output.begin());
  OPENSSL_cleanse(block.data(), block.size());
}

Aead::Message TlsRecordCipher::describe_record(uint64_t sequence, std::string_view record,
                                               char* output) const {
  Aead::Nonce nonce = initial_nonce_;
  uint8_t* const counter = &nonce[nonce.size() - sizeof(sequence)];
  boost::endian::store_big_u64(counter, boost::endian::load_big_u64(counter) ^ sequence);
  const std::span bytes(reinterpret_cast<const uint8_t*>(record.data()),
                        record.size() - kTlsTagBytes);
  return {.key = key_.data(),
          .schedule = schedule_.get(),
          .nonce = nonce,
          .associated_data = bytes.first(kTlsHeaderBytes),
          .input = bytes.subspan(kTlsHeaderBytes),
          .output = reinterpret_cast<uint8_t*>(output)};
}

}  // namespace subspace
