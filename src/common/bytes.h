#pragma once

#include <concepts>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include <boost/endian/conversion.hpp>

namespace subspace {

// Big-endian integers sort bytewise in numeric order, which keys rely on.
template <std::unsigned_integral Integer>
void append_big_endian(std::string& output, Integer value) {
  value = boost::endian::native_to_big(value);
  output.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

inline void append_varint(std::string& output, uint64_t value) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<char>(value | 0x80));
  output.push_back(static_cast<char>(value));
}

inline void append_signed_varint(std::string& output, int64_t value) {
  append_varint(output, static_cast<uint64_t>(value) << 1 ^ static_cast<uint64_t>(value >> 63));
}

inline void append_length_prefixed(std::string& output, std::string_view bytes) {
  append_varint(output, bytes.size());
  output.append(bytes);
}

// Decodes untrusted bytes. A read past the end returns zero or an empty view and sets
// has_failed(), so a decoder may check once after a run of reads.
class ByteReader {
 public:
  explicit ByteReader(std::string_view input) : input_(input) {}

  bool has_failed() const { return has_failed_; }
  bool is_empty() const { return input_.empty(); }
  std::string_view get_remainder() const { return input_; }

  std::string_view read_bytes(size_t size) {
    if (size > input_.size()) {
      mark_failed();
      return {};
    }
    const std::string_view bytes = input_.substr(0, size);
    input_.remove_prefix(size);
    return bytes;
  }

  template <std::unsigned_integral Integer>
  Integer read_big_endian() {
    Integer value = 0;
    const std::string_view bytes = read_bytes(sizeof(value));
    if (!bytes.empty()) std::memcpy(&value, bytes.data(), sizeof(value));
    return boost::endian::big_to_native(value);
  }

  uint64_t read_varint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64 && !input_.empty(); shift += 7) {
      const auto byte = static_cast<uint8_t>(input_.front());
      input_.remove_prefix(1);
      value |= uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return value;
    }
    mark_failed();
    return 0;
  }

  int64_t read_signed_varint() {
    const uint64_t value = read_varint();
    return static_cast<int64_t>(value >> 1 ^ -(value & 1));
  }

  std::string_view read_length_prefixed() { return read_bytes(read_varint()); }

 private:
  void mark_failed() {
    has_failed_ = true;
    input_ = {};
  }

  std::string_view input_;
  bool has_failed_ = false;
};

}  // namespace subspace
