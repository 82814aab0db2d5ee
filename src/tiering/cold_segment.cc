#include "tiering/cold_segment.h"

#include <algorithm>

#include <fmt/format.h>
#include <xxhash.h>

#include "common/bytes.h"
#include "common/path_counter.h"

namespace subspace {
namespace {

uint64_t compute_block_checksum(ShardId shard, BlockReference reference, std::string_view payload) {
  const uint64_t seed =
      uint64_t{shard.value} << 48 ^ reference.segment_id << 16 ^ reference.block_index;
  return XXH3_64bits_withSeed(payload.data(), payload.size(), seed);
}

}  // namespace

uint64_t ColdSegment::get_block_offset(size_t block_index) const {
  uint64_t offset = 0;
  for (size_t index = 0; index < block_index; ++index) offset += blocks[index].size;
  return offset;
}

void append_block(std::string& object, ShardId shard, BlockReference reference,
                  std::string_view payload) {
  object += payload;
  append_big_endian(object, compute_block_checksum(shard, reference, payload));
}

StatusOr<std::string_view> verify_block(std::string_view block, ShardId shard,
                                        BlockReference reference) {
  ByteReader reader(block);
  const std::string_view payload =
      reader.read_bytes(block.size() - std::min(block.size(), sizeof(uint64_t)));
  if (reader.read_big_endian<uint64_t>() == compute_block_checksum(shard, reference, payload)) {
    return payload;
  }
  SUBSPACE_COUNT_PATH("cold_block_corrupt");
  return absl::UnavailableError(
      fmt::format("block {} of segment {} of shard {} in the object store fails its checksum",
                  reference.block_index, reference.segment_id, shard));
}

uint64_t compute_object_checksum(std::string_view content) {
  return XXH3_64bits(content.data(), content.size());
}

}  // namespace subspace
