#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>

struct evp_cipher_st;

namespace subspace {

// An authenticated cipher (RFC 5116) for the connections of one thread. Each call expands its key,
// so a connection stores 32 bytes instead of a kilobyte: see journal/decisions/tls-records.md.
class Aead {
 public:
  using Nonce = std::array<uint8_t, 12>;
  using Tag = std::array<uint8_t, 16>;

  struct Message {
    // Has the cipher's key length.
    const uint8_t* key;
    Nonce nonce;
    std::span<const uint8_t> associated_data;
    std::span<const uint8_t> input;
    // As long as `input`, with which it may coincide.
    uint8_t* output;
  };

  virtual ~Aead() = default;

  virtual Tag seal_message(const Message& message) = 0;
  // Returns false if the message is not authentic. The output must then be ignored.
  [[nodiscard]] virtual bool open_message(const Message& message, Tag tag) = 0;
};

// The fastest implementation of `cipher` on this processor.
std::unique_ptr<Aead> make_aead(const evp_cipher_st* cipher);

}  // namespace subspace
