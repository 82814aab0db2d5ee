#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "common/ids.h"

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

// An entry point into a vessel's list of updates. With these, the cache misses of one long list can
// overlap like those of several lists. They serve only for prefetching.
struct SkipPointer {
  // Each packed update whose sequence is a multiple of this has one.
  static constexpr size_t kInterval = 32;

  VesselId vessel;
  uint64_t sequence = 0;
  const PackedUpdate* update = nullptr;
};

// Loads into the CPU cache the `max_update_count` updates up to each of `last_updates`, which may
// be null. It follows the lists in turns, so that their cache misses overlap.
void prefetch_update_lists(std::span<const PackedUpdate*> last_updates, size_t max_update_count);

// Owns the packed updates of one shard between two checkpoints. Appends are sequential, where a
// buffer for each vessel would take a cache miss to main memory for each. Only one thread appends.
// A record never moves or changes, so any thread that has been passed its address may read it.
class UpdateLog {
 public:
  const PackedUpdate* append_update(VesselId vessel, uint64_t sequence, const PackedUpdate& update,
                                    std::string_view patch);
  // Sorted by vessel and sequence. Another thread may call it only after the last append.
  std::vector<SkipPointer> list_skip_pointers() const;

 private:
  // NOLINTNEXTLINE(modernize-avoid-c-arrays)
  std::vector<std::unique_ptr<char[]>> blocks_;
  size_t block_size_ = 0;
  // The end of the last block.
  std::span<char> free_bytes_;
  std::vector<SkipPointer> skip_pointers_;
};

}  // namespace subspace
