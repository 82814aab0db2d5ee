#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

namespace subspace {

// A superseded update, as a difference from its successor. It is followed by the `patch_size` bytes
// of its payload that are between a prefix and a suffix of the successor's payload.
struct PackedUpdate {
  std::string_view get_patch() const {
    return {reinterpret_cast<const char*>(this + 1), patch_size};
  }

  // The vessel's packed update before this one in the same log, or null.
  const PackedUpdate* previous = nullptr;
  uint64_t attitude = 0;
  // The successor's epoch, position and velocity less these.
  std::array<int32_t, 7> differences{};
  std::array<int32_t, 3> thrust_um_s2{};
  uint16_t prefix_size = 0;
  uint16_t patch_size = 0;
  uint16_t suffix_size = 0;
};

// Loads into the CPU cache the updates up to each of `last_updates`, which may be null. It follows
// the lists in turns, so that their cache misses overlap.
void prefetch_update_lists(std::span<const PackedUpdate*> last_updates);

// Owns the packed updates of one shard between two checkpoints. Appends are sequential, where a
// buffer for each vessel would take a cache miss to main memory for each. Only one thread appends.
// A record never moves or changes, so any thread that has been passed its address may read it.
class UpdateLog {
 public:
  const PackedUpdate* append_update(const PackedUpdate& update, std::string_view patch);

 private:
  // NOLINTNEXTLINE(modernize-avoid-c-arrays)
  std::vector<std::unique_ptr<char[]>> blocks_;
  size_t block_size_ = 0;
  // The end of the last block.
  std::span<char> free_bytes_;
};

}  // namespace subspace
