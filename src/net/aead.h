#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>

struct evp_cipher_st;

namespace subspace {

// An expanded key. Only the cipher that has made it can read it.
struct alignas(64) KeySchedule {
  void prefetch_for_message(size_t message_bytes) const;

  std::array<uint8_t, 1024> bytes;
};

// An authenticated cipher (RFC 5116) for the connections of one thread. See
// journal/decisions/tls-records.md.
class Aead {
 public:
  using Nonce = std::array<uint8_t, 12>;
  using Tag = std::array<uint8_t, 16>;

  struct Message {
    // Has the cipher's key length.
    const uint8_t* key;
    // Null, or the result of expand_key(key), which halves the time for a short message.
    const KeySchedule* schedule;
    Nonce nonce;
    std::span<const uint8_t> associated_data;
    std::span<const uint8_t> input;
    // As long as `input`, with which it may coincide.
    uint8_t* output;
  };

  virtual ~Aead() = default;

  // Null if the cipher cannot use a schedule.
  virtual std::unique_ptr<KeySchedule> expand_key(const uint8_t* /*key*/) const { return nullptr; }
  virtual Tag seal_message(const Message& message) = 0;
  // Returns false if the message is not authentic. The output must then be ignored.
  [[nodiscard]] virtual bool open_message(const Message& message, Tag tag) = 0;
};

// The fastest implementation of `cipher` on this processor.
std::unique_ptr<Aead> make_aead(const evp_cipher_st* cipher);

}  // namespace subspace
