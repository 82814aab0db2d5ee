#pragma once

#include <bit>
#include <type_traits>

#include <boost/locale/utf.hpp>

#include "portable/message.h"

// The encodings of protobuf's field types. Each read_value() returns false for an invalid value; a
// truncated one shows in ByteReader::has_failed().

namespace subspace::portable {

struct Varint {
  template <typename Value>
  static bool read_value(ByteReader& input, Value& value) {
    if constexpr (std::is_enum_v<Value>) {
      value = static_cast<Value>(static_cast<int>(input.read_varint()));
    } else {
      value = static_cast<Value>(input.read_varint());
    }
    return true;
  }
  static void append_value(std::string& output, uint64_t value) { append_varint(output, value); }
};

struct ZigZag {
  template <typename Value>
  static bool read_value(ByteReader& input, Value& value) {
    const auto bits = static_cast<std::make_unsigned_t<Value>>(input.read_varint());
    value = static_cast<Value>(bits >> 1 ^ -(bits & 1));
    return true;
  }
  static void append_value(std::string& output, int64_t value) {
    append_signed_varint(output, value);
  }
};

struct Fixed {
  static_assert(std::endian::native == std::endian::little);

  static bool read_value(ByteReader& input, auto& value) {
    return input.read_bytes(sizeof(value)).copy(reinterpret_cast<char*>(&value), sizeof(value)) > 0;
  }
  static void append_value(std::string& output, auto value) {
    output.append(reinterpret_cast<const char*>(&value), sizeof(value));
  }
};

struct Bytes {
  static bool read_value(ByteReader& input, std::string& value) {
    value = input.read_length_prefixed();
    return true;
  }
  static void append_value(std::string& output, std::string_view value) {
    append_length_prefixed(output, value);
  }
};

inline bool is_utf8(std::string_view text) {
  namespace utf = boost::locale::utf;
  for (auto position = text.begin(); position != text.end();) {
    if (!utf::is_valid_codepoint(utf::utf_traits<char>::decode(position, text.end()))) return false;
  }
  return true;
}

struct Text : Bytes {
  static bool read_value(ByteReader& input, std::string& value) {
    return Bytes::read_value(input, value) && is_utf8(value);
  }
};

// Starts a length-delimited value, with room for a length of one byte. Returns its offset.
inline size_t reserve_length(std::string& output) {
  output.push_back(0);
  return output.size() - 1;
}

// Ends the value that reserve_length() has started at `offset`.
inline void write_length(std::string& output, size_t offset) {
  const size_t size = output.size() - offset - 1;
  output[offset] = static_cast<char>(size);
  if (size < 0x80) return;
  std::string length;
  append_varint(length, size);
  output.replace(offset, 1, length);
}

struct Nested {
  static bool read_value(ByteReader& input, Message& value) {
    return value.merge_bytes(input.read_length_prefixed());
  }
  static void append_value(std::string& output, const Message& value) {
    const size_t offset = reserve_length(output);
    value.append_bytes(output);
    write_length(output, offset);
  }
};

template <typename Codec>
void append_field(std::string& output, uint32_t tag, const auto& value) {
  append_varint(output, tag);
  Codec::append_value(output, value);
}

template <typename Codec, typename Element>
bool read_packed(ByteReader& input, RepeatedField<Element>& field) {
  ByteReader elements(input.read_length_prefixed());
  while (!elements.is_empty()) Codec::read_value(elements, *field.Add());
  return !elements.has_failed();
}

template <typename Codec, typename Element>
void append_packed(std::string& output, uint32_t tag, const RepeatedField<Element>& field) {
  if (field.empty()) return;
  append_varint(output, tag);
  const size_t offset = reserve_length(output);
  for (const Element& element : field) Codec::append_value(output, element);
  write_length(output, offset);
}

}  // namespace subspace::portable
