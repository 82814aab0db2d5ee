#include "view/reads/definition_cache.h"

namespace subspace {
namespace {

constexpr size_t kMaxCachedDefinitionBytes = size_t{16} << 20;
constexpr Duration kMaxCachedDefinitionAge = 30s;
constexpr size_t kEntryOverheadBytes = 192;

}  // namespace

DefinitionCache::EntryPtr DefinitionCache::find_entry(VesselId vessel, MonotonicTime now) {
  evict_entries(now);
  const auto found = entries_.find(vessel);
  return found == entries_.end() ? nullptr : found->second;
}

void DefinitionCache::add_entry(Entry entry) {
  const auto shared = std::make_shared<const Entry>(std::move(entry));
  size_bytes_ += shared->content.size() + kEntryOverheadBytes;
  entries_[shared->vessel] = eviction_queue_.emplace_back(shared);
  evict_entries(shared->read_time);
}

void DefinitionCache::evict_entries(MonotonicTime now) {
  for (; !eviction_queue_.empty(); eviction_queue_.pop_front()) {
    const EntryPtr& oldest = eviction_queue_.front();
    if (size_bytes_ <= kMaxCachedDefinitionBytes &&
        now - oldest->read_time < kMaxCachedDefinitionAge)
      return;
    size_bytes_ -= oldest->content.size() + kEntryOverheadBytes;
    if (entries_.at(oldest->vessel) == oldest) entries_.erase(oldest->vessel);
  }
}

}  // namespace subspace
