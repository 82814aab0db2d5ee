#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string_view>

#include <google/protobuf/io/coded_stream.h>
#include <boost/endian/conversion.hpp>

// Protocol Buffers fields written directly, because a generated message costs several times as
// much. All field numbers are below 16, so a tag takes one byte.

namespace subspace {

// The tag of a length-delimited field.
template <int kFieldNumber>
  requires(kFieldNumber < 16)
inline constexpr char kMessageTag = kFieldNumber << 3 | 2;

inline size_t get_varint_size(uint64_t value) { return (std::bit_width(value | 1) * 9 + 64) / 64; }

// As in proto3, a scalar field whose value is zero is omitted. Without kHasOutput, it only counts
// bytes.
template <bool kHasOutput>
class BasicFieldWriter {
 public:
  // How many bytes it may overwrite after the last field.
  static constexpr size_t kPaddingBytes = 7;

  explicit BasicFieldWriter(char* output = nullptr) : output_(reinterpret_cast<uint8_t*>(output)) {}

  [[gnu::always_inline]] void add_varint(int field_number, uint64_t value) {
    if (value != 0) add_tagged_varint(field_number << 3, value);
  }

  [[gnu::always_inline]] void add_zigzag(int field_number, int64_t value) {
    add_varint(field_number,
               static_cast<uint64_t>(value) << 1 ^ static_cast<uint64_t>(value >> 63));
  }
  void add_fixed64(int field_number, uint64_t value) {
    if (value == 0) return;
    if constexpr (kHasOutput) {
      output_[size_] = static_cast<uint8_t>(field_number << 3 | 1);
      boost::endian::store_little_u64(&output_[size_ + 1], value);
    }
    size_ += 1 + sizeof(value);
  }
  // The start of a length-delimited field, whose content the caller adds.
  [[gnu::always_inline]] void add_length(int field_number, size_t length) {
    add_tagged_varint(field_number << 3 | 2, length);
  }
  void add_bytes(int field_number, std::string_view bytes) {
    if (bytes.empty()) return;
    add_length(field_number, bytes.size());
    if constexpr (kHasOutput) std::memcpy(&output_[size_], bytes.data(), bytes.size());
    size_ += bytes.size();
  }

  size_t get_size() const { return size_; }

 private:
  // Up to 56 bits need no branch on the length, which varies from one state to the next.
  [[gnu::always_inline]] void add_tagged_varint(int tag, uint64_t value) {
    const size_t length = get_varint_size(value);
    if constexpr (kHasOutput) {
      uint8_t* output = &output_[size_];
      *output++ = static_cast<uint8_t>(tag);
      if (length <= 8) [[likely]] {
        value = (value & 0x0fff'ffff) | (value & 0x00ff'ffff'f000'0000) << 4;
        value = (value & 0x0000'3fff'0000'3fff) | (value & 0x0fff'c000'0fff'c000) << 2;
        value += value & 0x3f80'3f80'3f80'3f80;
        boost::endian::store_little_u64(output,
                                        value | 0x0080'8080'8080'8080U >> (64 - 8 * length));
      } else {
        google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(value, output);
      }
    }
    size_ += 1 + length;
  }

  uint8_t* output_;
  size_t size_ = 0;
};

using FieldWriter = BasicFieldWriter<true>;
using FieldSizeCounter = BasicFieldWriter<false>;

}  // namespace subspace
