#include "gateway/reads/definition_cache.h"

namespace subspace {
namespace {

size_t get_entry_bytes(const DefinitionFrame& frame) {
  // The hash, the shared pointer's block, and the nodes of both containers.
  constexpr size_t kOverheadBytes = 256;
  return frame->capacity() + kOverheadBytes;
}

}  // namespace

DefinitionFrame DefinitionCache::find_frame(std::string_view hash) {
  const std::scoped_lock lock(mutex_);
  ++statistics_.request_count;
  const auto entry = entries_by_hash_.find(hash);
  if (entry == entries_by_hash_.end()) return nullptr;
  entries_.splice(entries_.begin(), entries_, entry->second);
  return entries_.front().second;
}

void DefinitionCache::insert_frame(const std::string& hash, const DefinitionFrame& frame) {
  // Freed after the mutex is released.
  Entries evicted;
  const std::scoped_lock lock(mutex_);
  if (entries_by_hash_.contains(hash)) return;
  entries_.emplace_front(hash, frame);
  entries_by_hash_[entries_.front().first] = entries_.begin();
  statistics_.used_bytes += get_entry_bytes(frame);
  while (statistics_.used_bytes > statistics_.capacity_bytes) {
    statistics_.used_bytes -= get_entry_bytes(entries_.back().second);
    entries_by_hash_.erase(entries_.back().first);
    evicted.splice(evicted.end(), entries_, std::prev(entries_.end()));
  }
}

DefinitionCache::Statistics DefinitionCache::get_statistics() const {
  const std::scoped_lock lock(mutex_);
  return statistics_;
}

}  // namespace subspace
