#pragma once

#include <cstdint>

namespace subspace {

// The sequence numbers that have been received, as in DTLS (RFC 9147, section 4.5.1). Those that
// are kSize or more behind the newest count as received.
class ReplayWindow {
 public:
  static constexpr uint64_t kSize = 64;

  bool is_ahead(uint64_t sequence) const { return sequence >= end_; }
  bool contains(uint64_t sequence) const {
    const uint64_t age = end_ - 1 - sequence;
    return !is_ahead(sequence) && (age >= kSize || (received_bits_ >> age & 1) != 0);
  }

  // Requires !contains(sequence).
  void insert(uint64_t sequence) {
    if (is_ahead(sequence)) {
      const uint64_t step = sequence + 1 - end_;
      received_bits_ = step < kSize ? received_bits_ << step : 0;
      end_ = sequence + 1;
    }
    received_bits_ |= uint64_t{1} << (end_ - 1 - sequence);
  }

 private:
  uint64_t end_ = 0;
  // Bit 0 stands for `end_` - 1.
  uint64_t received_bits_ = 0;
};

}  // namespace subspace
