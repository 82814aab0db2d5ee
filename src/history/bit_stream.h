#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include <boost/endian/conversion.hpp>

namespace subspace {

// Bits fill each byte from its least significant bit.
class BitWriter {
 public:
  BitWriter() = default;
  // Continues after the first `position` bits of `bytes`.
  BitWriter(std::string_view bytes, size_t position) : bytes_(bytes.substr(0, position / 8)) {
    const int width = static_cast<int>(position % 8);
    if (width > 0) write_bits(static_cast<uint8_t>(bytes[position / 8]) % (1U << width), width);
  }

  // `value` must fit in `width` bits, at most 64.
  void write_bits(uint64_t value, int width) {
    buffer_ |= value << bit_count_;
    bit_count_ += width;
    if (bit_count_ < 64) return;
    append_buffer(bytes_, sizeof(buffer_));
    bit_count_ -= 64;
    buffer_ = bit_count_ == 0 ? 0 : value >> (width - bit_count_);
  }

  // The exponential-Golomb code of a value below 2^32 - 1: one bit for zero.
  void write_count(uint64_t value) {
    const int width = static_cast<int>(std::bit_width(value + 1)) - 1;
    const uint64_t marker = uint64_t{1} << width;
    write_bits((value + 1 - marker) << (width + 1) | marker, 2 * width + 1);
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
  // The number of bits read.
  size_t get_position() const { return position_; }

  uint64_t read_bits(int width) {
    if (width < 0 || width > 64 || position_ + width > input_.size() * 8) return mark_failed();
    if (width > kPeekWidth) {
      const uint64_t low_bits = read_bits(32);
      return low_bits | read_bits(width - 32) << 32;
    }
    const uint64_t value = peek_bits() & ((uint64_t{1} << width) - 1);
    position_ += width;
    return value;
  }

  uint64_t read_count() {
    const int width = std::countr_zero(peek_bits());
    if (width > 32) return mark_failed();
    position_ += width + 1;
    return (uint64_t{1} << width) + read_bits(width) - 1;
  }

 private:
  static constexpr int kPeekWidth = 57;

  // At least the next kPeekWidth bits, with zeros past the end of the input.
  uint64_t peek_bits() const {
    const std::string_view bytes = input_.substr(position_ / 8);
    uint64_t word = 0;
    if (bytes.size() >= sizeof(word)) {
      std::memcpy(&word, bytes.data(), sizeof(word));
    } else {
      bytes.copy(reinterpret_cast<char*>(&word), bytes.size());
    }
    return boost::endian::little_to_native(word) >> position_ % 8;
  }

  uint64_t mark_failed() {
    has_failed_ = true;
    return 0;
  }

  std::string_view input_;
  size_t position_ = 0;
  bool has_failed_ = false;
};

}  // namespace subspace
