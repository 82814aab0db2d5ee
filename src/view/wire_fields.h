#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include <boost/endian/conversion.hpp>

// Protocol Buffers fields written directly, because a generated message costs several times as
// much. All field numbers are below 16, so a tag takes one byte.

namespace subspace {

// The tag of a length-delimited field.
template <int kFieldNumber>
  requires(kFieldNumber < 16)
inline constexpr char kMessageTag = kFieldNumber << 3 | 2;

// Up to 15 scalar fields. As in proto3, one whose value is zero is omitted.
class ScalarFields {
 public:
  void add_varint(int field_number, uint64_t value) {
    if (value != 0) add_tagged_varint(field_number << 3, value);
  }

  void add_zigzag(int field_number, int64_t value) {
    add_varint(field_number,
               static_cast<uint64_t>(value) << 1 ^ static_cast<uint64_t>(value >> 63));
  }
  void add_fixed64(int field_number, uint64_t value) {
    if (value == 0) return;
    bytes_[size_] = static_cast<uint8_t>(field_number << 3 | 1);
    boost::endian::store_little_u64(&bytes_[size_ + 1], value);
    size_ += 1 + sizeof(value);
  }
  // The start of a length-delimited field, whose content the caller appends.
  void add_length(int field_number, size_t length) {
    add_tagged_varint(field_number << 3 | 2, length);
  }

  std::string_view get_bytes() const {
    return {reinterpret_cast<const char*>(bytes_.data()), size_};
  }

 private:
  static constexpr size_t kMaxFieldBytes = 11;

  void add_tagged_varint(int tag, uint64_t value) {
    size_t size = size_;
    bytes_[size++] = static_cast<uint8_t>(tag);
    for (; value >= 0x80; value >>= 7) bytes_[size++] = static_cast<uint8_t>(value | 0x80);
    bytes_[size] = static_cast<uint8_t>(value);
    size_ = size + 1;
  }

  std::array<uint8_t, 15 * kMaxFieldBytes> bytes_;
  size_t size_ = 0;
};

}  // namespace subspace
