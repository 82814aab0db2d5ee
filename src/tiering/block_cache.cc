#include "tiering/block_cache.h"

namespace subspace {
namespace {

// Two nodes, two copies of the name, and the payload's control block.
constexpr size_t kCacheEntryOverheadBytes = 384;

}  // namespace

SharedBytes BlockCache::find_block(const ObjectRange& range) {
  const std::lock_guard lock(mutex_);
  const auto found = index_.find(range);
  if (found == index_.end()) return nullptr;
  entries_.splice(entries_.begin(), entries_, found->second);
  return entries_.front().second;
}

void BlockCache::insert_block(const ObjectRange& range, SharedBytes payload) {
  const std::lock_guard lock(mutex_);
  if (index_.contains(range)) return;
  byte_count_ += payload->size() + kCacheEntryOverheadBytes;
  entries_.emplace_front(range, std::move(payload));
  index_[range] = entries_.begin();
  for (; byte_count_ > max_bytes_; entries_.pop_back()) {
    byte_count_ -= entries_.back().second->size() + kCacheEntryOverheadBytes;
    index_.erase(entries_.back().first);
  }
}

size_t BlockCache::get_byte_count() const {
  const std::lock_guard lock(mutex_);
  return byte_count_;
}

}  // namespace subspace
