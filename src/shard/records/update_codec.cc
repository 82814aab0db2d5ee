#include "shard/records/update_codec.h"

#include <array>
#include <bit>
#include <cstring>

#include <boost/endian/conversion.hpp>
#include <boost/pfr/core.hpp>

namespace subspace {
namespace {

constexpr int kSizeBits = 3;
constexpr size_t kWordBytes = 8;

// Visits the integers in `value`, and the payload in place of its size.
template <typename Value>
constexpr void visit_fields(Value& value, auto&& visit) {
  if constexpr (std::integral<Value> || std::same_as<const Value, const std::string_view>) {
    visit(value);
  } else if constexpr (requires { value.value; }) {
    visit(value.value);
  } else if constexpr (requires { value.begin(); }) {
    for (auto& element : value) visit(element);
  } else {
    std::apply([&](auto&... fields) { (visit_fields(fields, visit), ...); },
               boost::pfr::structure_tie(value));
  }
}

constexpr size_t kFieldCount = [] {
  size_t count = 0;
  UpdateCommand command;
  visit_fields(command, [&](auto& /*field*/) { ++count; });
  return count;
}();
static_assert(kFieldCount * kSizeBits <= 64, "the sizes must fit in one word");

// Large enough to access a whole word at every field.
using Buffer = std::array<uint8_t, kWordBytes * (1 + kFieldCount)>;

}  // namespace

[[gnu::flatten]] void append_update_body(std::string& output, const UpdateCommand& command) {
  Buffer buffer;
  uint64_t sizes = 0;
  size_t offset = kWordBytes;
  int shift = 0;
  visit_fields(command, [&](const auto& field) {
    int64_t value = 0;
    if constexpr (requires { field.size(); }) {
      value = std::ssize(field);
    } else {
      value = static_cast<int64_t>(field);
    }
    const uint64_t extra_byte_count =
        std::bit_width(static_cast<uint64_t>(value ^ value >> 63) | 1) / 8;
    boost::endian::store_little_s64(&buffer[offset], value);
    offset += 1 + extra_byte_count;
    sizes |= extra_byte_count << shift;
    shift += kSizeBits;
  });
  boost::endian::store_little_u64(buffer.data(), sizes);
  output.append(reinterpret_cast<const char*>(buffer.data()), offset)
      .append(command.update.payload);
}

[[gnu::flatten]] bool decode_update_body(std::string_view input, UpdateCommand& command) {
  if (input.size() < kWordBytes) return false;
  const auto* buffer = reinterpret_cast<const uint8_t*>(input.data());
  uint64_t sizes = boost::endian::load_little_u64(buffer);
  size_t offset = kWordBytes;
  bool is_valid = false;
  visit_fields(command, [&]<typename Field>(Field& field) {
    const size_t size = 1 + sizes % kWordBytes;
    const size_t unused_bits = 8 * (kWordBytes - size);
    offset += size;
    // The word that ends with the field is always within the input.
    const uint8_t* word = &buffer[std::min(offset, input.size()) - kWordBytes];
    const int64_t value = boost::endian::load_little_s64(word) >> unused_bits;
    sizes >>= kSizeBits;
    if constexpr (std::integral<Field>) {
      field = static_cast<Field>(value);
    } else {
      is_valid = offset <= input.size() && std::cmp_equal(value, input.size() - offset);
      if (is_valid) field = input.substr(offset);
    }
  });
  return is_valid;
}

}  // namespace subspace
