#include "shard/records/payload_patch.h"

#include <bit>
#include <cstring>

#include <xxhash.h>

#include "common/bytes.h"

namespace subspace {
namespace {

constexpr size_t kWordBytes = 8;

// The base-2 logarithm of the block size, which is at least one word.
int get_block_shift(std::string_view payload) {
  return static_cast<int>(std::bit_width(std::max(payload.size(), 64 * kWordBytes) - 1)) - 6;
}

uint32_t compute_checksum(std::string_view payload) {
  return static_cast<uint32_t>(XXH3_64bits(payload.data(), payload.size()));
}

}  // namespace

BlockMask find_changed_blocks(std::string_view base, std::string_view payload) {
  const int shift = get_block_shift(payload);
  BlockMask blocks = 0;
  const auto compare_bytes = [&](size_t offset, size_t size) {
    const bool has_changed = std::memcmp(&base[offset], &payload[offset], size) != 0;
    blocks |= static_cast<BlockMask>(has_changed) << (offset >> shift);
  };
  size_t offset = 0;
  for (; offset + kWordBytes <= payload.size(); offset += kWordBytes) {
    compare_bytes(offset, kWordBytes);
  }
  if (offset < payload.size()) compare_bytes(offset, payload.size() - offset);
  return blocks;
}

void encode_payload_patch(std::string_view payload, BlockMask blocks, std::string& patch) {
  const size_t block_size = size_t{1} << get_block_shift(payload);
  patch.clear();
  append_big_endian(patch, compute_checksum(payload));
  append_varint(patch, blocks);
  for (; blocks != 0; blocks &= blocks - 1) {
    patch.append(payload.substr(std::countr_zero(blocks) * block_size, block_size));
  }
}

bool apply_payload_patch(std::string_view base, std::string_view patch, std::string& payload) {
  const size_t block_size = size_t{1} << get_block_shift(base);
  ByteReader reader(patch);
  const auto checksum = reader.read_big_endian<uint32_t>();
  payload = base;
  for (BlockMask blocks = reader.read_varint(); blocks != 0; blocks &= blocks - 1) {
    const size_t offset = std::countr_zero(blocks) * block_size;
    if (offset >= base.size()) return false;
    reader.read_bytes(std::min(block_size, base.size() - offset))
        .copy(&payload[offset], block_size);
  }
  return !reader.has_failed() && reader.is_empty() && compute_checksum(payload) == checksum;
}

}  // namespace subspace
