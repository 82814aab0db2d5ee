#pragma once

#include <bit>
#include <cstdint>
#include <string>
#include <string_view>

#include <boost/endian/conversion.hpp>

namespace subspace {

// Bits fill each byte from its least significant bit.
class BitWriter {
 public:
  // `value` must fit in `width` bits, at most 64.
  void write_bits(uint64_t value, int width) {
    buffer_ |= value << bit_count_;
    bit_count_ += width;
    if (bit_count_ < 64) return;
    append_buffer(bytes_, sizeof(buffer_));
    bit_count_ -= 64;
    buffer_ = bit_count_ == 0 ? 0 : value >> (width - bit_count_);
  }

  // The exponential-Golomb code of a value below 2^32: one bit for zero.
  void write_count(uint64_t value) {
    const int width = static_cast<int>(std::bit_width(value + 1)) - 1;
    write_bits(uint64_t{1} << width, width + 1);
    write_bits(value + 1 - (uint64_t{1} << width), width);
  }

  size_t get_byte_count() const { return bytes_.size() + (bit_count_ + 7) / 8; }

  void append_to(std::string& output) const {
    output += bytes_;
    append_buffer(output, (bit_count_ + 7) / 8);
  }

 private:
  void append_buffer(std::string& output, size_t byte_count) const {
    const uint64_t word = boost::endian::native_to_little(buffer_);
    output.append(reinterpret_cast<const char*>(&word), byte_count);
  }

  std::string bytes_;
  uint64_t buffer_ = 0;
  int bit_count_ = 0;
};

// Decodes untrusted bits. An invalid read returns zero and sets has_failed().
class BitReader {
 public:
  explicit BitReader(std::string_view input) : input_(input) {}

  bool has_failed() const { return has_failed_; }

  uint64_t read_bits(int width) {
    if (width < 0 || width > 64) return mark_failed();
    for (; bit_count_ < width; bit_count_ += 8, input_.remove_prefix(1)) {
      if (input_.empty()) return mark_failed();
      buffer_ |= static_cast<__uint128_t>(static_cast<uint8_t>(input_.front())) << bit_count_;
    }
    const auto value = static_cast<uint64_t>(buffer_ & ((__uint128_t{1} << width) - 1));
    buffer_ >>= width;
    bit_count_ -= width;
    return value;
  }

  uint64_t read_count() {
    for (int width = 0; width <= 32; ++width) {
      if (read_bits(1) != 0) return (uint64_t{1} << width) + read_bits(width) - 1;
    }
    return mark_failed();
  }

 private:
  uint64_t mark_failed() {
    has_failed_ = true;
    return 0;
  }

  std::string_view input_;
  __uint128_t buffer_ = 0;
  int bit_count_ = 0;
  bool has_failed_ = false;
};

}  // namespace subspace
