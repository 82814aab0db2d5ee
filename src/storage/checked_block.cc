#include "storage/checked_block.h"

#include <xxhash.h>

namespace subspace {

std::string encode_checked_block(std::string_view payload) {
  std::string block;
  append_big_endian(block, static_cast<uint32_t>(payload.size()));
  append_big_endian<uint64_t>(block, XXH3_64bits(payload.data(), payload.size()));
  block.append(payload);
  return block;
}

std::optional<std::string_view> decode_checked_block(ByteReader& reader) {
  const auto size = reader.read_big_endian<uint32_t>();
  const auto checksum = reader.read_big_endian<uint64_t>();
  const std::string_view payload = reader.read_bytes(size);
  if (reader.has_failed() || XXH3_64bits(payload.data(), payload.size()) != checksum)
    return std::nullopt;
  return payload;
}

}  // namespace subspace
