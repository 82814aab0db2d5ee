#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include <boost/endian/conversion.hpp>

namespace subspace {

// The bits that an unaligned 64-bit access reaches from any bit position.
inline constexpr int kMaxAccessWidth = 56;

// Bits fill each byte from its least significant bit.
class BitWriter {
 public:
  BitWriter() = default;
  // Continues after the first `position` bits of `bytes`, which get_bytes() returned.
  BitWriter(std::string_view bytes, size_t position) {
    write_bytes(bytes);
    position_ = position;
    if (position % 8 != 0) partial_byte_ = static_cast<uint8_t>(bytes.back());
  }

  // `value` must fit in `width` bits, at most 64.
  void write_bits(uint64_t value, int width) {
    if (width > kMaxAccessWidth) [[unlikely]] {
      store_bits(static_cast<uint32_t>(value), 32);
      return store_bits(value >> 32, width - 32);
    }
    store_bits(value, width);
  }

  // The exponential-Golomb code of a value below 2^32 - 1: one bit for zero.
  void write_count(uint64_t value) {
    const int width = static_cast<int>(std::bit_width(value + 1)) - 1;
    const uint64_t marker = uint64_t{1} << width;
    write_bits((value + 1 - marker) << (width + 1) | marker, 2 * width + 1);
  }

  // The quotient `value >> low_bit_count` must be below 32.
  void write_rice_code(uint64_t value, int low_bit_count) {
    const auto quotient = static_cast<int>(value >> low_bit_count);
    const uint64_t suffix = (value & ((uint64_t{1} << low_bit_count) - 1)) << 1 | 1;
    if (const int width = quotient + 1 + low_bit_count; width <= kMaxAccessWidth) [[likely]] {
      return store_bits(suffix << quotient, width);
    }
    store_bits(0, quotient);
    write_bits(suffix, low_bit_count + 1);
  }

  // Pads to a byte boundary first.
  void write_bytes(std::string_view bytes) {
    const size_t offset = get_bytes().size();
    if (offset + bytes.size() > buffer_.size()) grow_buffer(bytes.size());
    bytes.copy(&buffer_[offset], bytes.size());
    position_ = 8 * (offset + bytes.size());
    partial_byte_ = 0;
  }

  // The number of bits written.
  size_t get_position() const { return position_; }
  std::string_view get_bytes() const { return {buffer_.data(), (position_ + 7) / 8}; }

 private:
  // Always stores a whole word, because a branch on the word being full is unpredictable.
  void store_bits(uint64_t value, int width) {
    const size_t position = position_;
    if (position / 8 + sizeof(value) > buffer_.size()) [[unlikely]]
      grow_buffer(0);
    const uint64_t word = partial_byte_ | value << position % 8;
    boost::endian::store_little_u64(reinterpret_cast<unsigned char*>(&buffer_[position / 8]), word);
    partial_byte_ = word >> (position % 8 + width) / 8 * 8;
    position_ = position + width;
  }

  [[gnu::noinline]] void grow_buffer(size_t min_added_bytes) {
    constexpr size_t kSpareBytes = 512;
    buffer_.resize(2 * buffer_.size() + min_added_bytes + kSpareBytes);
  }

  std::string buffer_;
  size_t position_ = 0;
  uint64_t partial_byte_ = 0;
};

// Decodes untrusted bits. An invalid read returns zero and sets has_failed().
class BitReader {
 public:
  explicit BitReader(std::string_view input) : input_(input) {}

  bool has_failed() const { return has_failed_; }
  uint64_t mark_failed() {
    has_failed_ = true;
    return 0;
  }

  uint64_t read_bits(int width) {
    if (width < 0 || width > 64 || position_ + width > input_.size() * 8) return mark_failed();
    if (width <= kMaxAccessWidth) [[likely]]
      return load_bits(width);
    const uint64_t low_bits = load_bits(32);
    return low_bits | load_bits(width - 32) << 32;
  }

  uint64_t read_count() {
    const auto width = static_cast<int>(read_unary());
    return (uint64_t{1} << width) + read_bits(width) - 1;
  }

  uint64_t read_rice_code(int low_bit_count) {
    const uint64_t quotient = read_unary();
    return quotient << low_bit_count | read_bits(low_bit_count);
  }

  // Does nothing and returns false unless the next `count` bits are zero.
  bool skip_zeros(int count) {
    if (std::countr_zero(peek_bits()) < count) return false;
    read_bits(count);
    return true;
  }

  std::string_view read_bytes(size_t size) {
    const size_t offset = (position_ + 7) / 8;
    if (size > input_.size() - offset) size = mark_failed();
    position_ = 8 * (offset + size);
    return input_.substr(offset, size);
  }

 private:
  // At least the next kMaxAccessWidth bits, with zeros past the end of the input.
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

  uint64_t load_bits(int width) {
    const uint64_t value = peek_bits() & ((uint64_t{1} << width) - 1);
    position_ += width;
    return value;
  }

  uint64_t read_unary() {
    const int zero_count = std::countr_zero(peek_bits());
    if (zero_count > 32) return mark_failed();
    position_ += zero_count + 1;
    return zero_count;
  }

  std::string_view input_;
  size_t position_ = 0;
  bool has_failed_ = false;
};

}  // namespace subspace
