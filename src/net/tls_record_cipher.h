#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "net/aead.h"

namespace subspace {

enum class TlsContentType : uint8_t {
  kInvalid = 0,
  kAlert = 21,
  kHandshake = 22,
  kApplicationData = 23
};

inline constexpr size_t kTlsHeaderBytes = 5;
inline constexpr size_t kMaxTlsContentBytes = size_t{1} << 14;
inline constexpr size_t kTlsTagBytes = sizeof(Aead::Tag);
// One byte holds the content type.
inline constexpr size_t kTlsTrailerBytes = 1 + kTlsTagBytes;
// Padding counts as content (RFC 8446, section 5.4).
inline constexpr size_t kMaxTlsRecordBytes =
    kTlsHeaderBytes + kMaxTlsContentBytes + kTlsTrailerBytes;

// RFC 8446, section 5.5, allows 2^24.5 for AES-GCM.
inline constexpr uint64_t kMaxTlsRecordsPerKey = uint64_t{1} << 24;

// Shared by the sessions of one thread.
struct TlsWorkspace {
  // Records to send.
  std::string output;
  // The content of a record, while it is assembled.
  std::string content;
  // By cipher suite, created on first use.
  std::array<std::unique_ptr<Aead>, 3> ciphers;
};

// Protects the records of one direction of a TLS 1.3 connection (RFC 8446, sections 5.2, 5.3 and
// 7.2). It holds the key, and uses the workspace's cipher.
class TlsRecordCipher {
 public:
  struct Content {
    TlsContentType type;
    std::string_view bytes;
  };

  // `suite` is the IANA number of one of the three cipher suites that TlsContext enables.
  TlsRecordCipher(uint16_t suite, std::span<const uint8_t> traffic_secret, TlsWorkspace& workspace);
  // A copy would repeat nonces.
  TlsRecordCipher(const TlsRecordCipher&) = delete;
  TlsRecordCipher& operator=(const TlsRecordCipher&) = delete;
  ~TlsRecordCipher();

  // Spends a kilobyte, so that no record has to expand the key.
  void store_key_schedule() { schedule_ = cipher_->expand_key(key_.data()); }
  void prefetch_key_schedule(size_t content_bytes) const {
    if (schedule_ != nullptr) schedule_->prefetch_for_message(content_bytes);
  }

  // Appends one record. The content has at most kMaxTlsContentBytes.
  void seal_record(Content content, std::string& output);
  // The same for content that starts kTlsHeaderBytes into `record`, and is followed by
  // kTlsTrailerBytes.
  void seal_in_place(TlsContentType type, std::span<char> record);
  // Decrypts `record`, header included, into `buffer`, which is at least as long. Returns nothing
  // if the record is not authentic or not the next one.
  std::optional<Content> open_record(std::string_view record, char* buffer) {
    return open_record_at(sequence_++, record, buffer);
  }
  // The same where records may be lost or reordered. The caller must refuse a repeated `sequence`.
  std::optional<Content> open_record_at(uint64_t sequence, std::string_view record, char* buffer);

  // Under the current key.
  uint64_t get_record_count() const { return sequence_; }
  // It drops a stored key schedule.
  void update_key();
  void set_workspace(TlsWorkspace& workspace);

 private:
  void derive_key();
  void erase_key_schedule();
  void expand_secret(std::string_view label, std::span<uint8_t> output) const;
  Aead::Message describe_record(uint64_t sequence, std::string_view record, char* output) const;

  Aead* cipher_;
  std::unique_ptr<KeySchedule> schedule_;
  uint64_t sequence_ = 0;
  Aead::Nonce initial_nonce_{};
  std::array<uint8_t, 32> key_{};
  uint16_t suite_;
  uint16_t secret_size_;
  std::array<uint8_t, 48> secret_{};
};

}  // namespace subspace
