#include "history/heads/update_log.h"

#include <algorithm>

#include "common/prefetch.h"

namespace subspace {
namespace {

constexpr size_t kMinBlockBytes = 1024;
constexpr size_t kMaxBlockBytes = size_t{128} << 10;
// The records of about four later updates.
constexpr size_t kPrefetchDistanceBytes = 256;

}  // namespace

void prefetch_update_lists(std::span<const PackedUpdate*> last_updates, size_t max_update_count) {
  for (std::span updates = last_updates; max_update_count > 0; --max_update_count) {
    updates = {updates.begin(), std::ranges::remove(updates, nullptr).begin()};
    // The reader of a single list would wait for the same misses.
    if (updates.size() < 2) return;
    for (const PackedUpdate* update : updates) prefetch_bytes(update, sizeof(PackedUpdate) + 1);
    for (const PackedUpdate*& update : updates) update = update->previous;
  }
}

const PackedUpdate* UpdateLog::append_update(VesselId vessel, uint64_t sequence,
                                             const PackedUpdate& update, std::string_view patch) {
  constexpr size_t kAlignment = alignof(PackedUpdate);
  const size_t size = (sizeof(update) + patch.size() + kAlignment - 1) / kAlignment * kAlignment;
  if (size > free_bytes_.size()) {
    block_size_ = std::max(size, std::clamp(2 * block_size_, kMinBlockBytes, kMaxBlockBytes));
    // NOLINTNEXTLINE(modernize-avoid-c-arrays)
    blocks_.push_back(std::make_unique_for_overwrite<char[]>(block_size_));
    free_bytes_ = {blocks_.back().get(), block_size_};
  }
  auto* record = new (free_bytes_.data()) PackedUpdate(update);
  patch.copy(free_bytes_.data() + sizeof(update), patch.size());
  free_bytes_ = free_bytes_.subspan(size);
  if (free_bytes_.size() > kPrefetchDistanceBytes + sizeof(update))
    prefetch_bytes(&free_bytes_[kPrefetchDistanceBytes], sizeof(update));
  if (sequence % SkipPointer::kInterval == 0) skip_pointers_.push_back({vessel, sequence, record});
  return record;
}

std::vector<SkipPointer> UpdateLog::list_skip_pointers() const {
  std::vector<SkipPointer> pointers = skip_pointers_;
  std::ranges::stable_sort(pointers, {}, &SkipPointer::vessel);
  return pointers;
}

}  // namespace subspace
