#include "portable/message.h"

#include <limits>

namespace subspace::portable {
namespace {

enum WireType : uint8_t { kVarint = 0, kFixed64 = 1, kLengthDelimited = 2, kFixed32 = 5 };

}  // namespace

std::string Message::SerializeAsString() const {
  std::string output;
  append_bytes(output);
  return output;
}

bool Message::merge_bytes(std::string_view bytes) {
  ByteReader input(bytes);
  while (!input.is_empty()) {
    if (!merge_field(input.read_varint(), input)) return false;
  }
  return !input.has_failed();
}

void Message::append_bytes(std::string& output) const {
  append_fields(output);
  if (unknown_fields_.has_value()) output.append(unknown_fields_.get());
}

bool Message::keep_unknown_field(uint64_t tag, ByteReader& input) {
  if (tag >> 3 == 0 || tag > std::numeric_limits<uint32_t>::max()) return false;
  std::string& output = unknown_fields_.get_mutable();
  append_varint(output, tag);
  switch (tag & 7) {
    case kVarint:
      append_varint(output, input.read_varint());
      return true;
    case kFixed64:
      output.append(input.read_bytes(sizeof(uint64_t)));
      return true;
    case kLengthDelimited:
      append_length_prefixed(output, input.read_length_prefixed());
      return true;
    case kFixed32:
      output.append(input.read_bytes(sizeof(uint32_t)));
      return true;
    default:
      return false;
  }
}

}  // namespace subspace::portable
