#pragma once

#include <list>
#include <map>
#include <mutex>
#include <utility>

#include "object_store/object_store.h"

namespace subspace {

// The payloads of the most recently used blocks. Objects are immutable, so no entry is ever stale.
// Thread-safe.
class BlockCache {
 public:
  explicit BlockCache(size_t max_bytes) : max_bytes_(max_bytes) {}

  // Null if the block is not cached.
  SharedBytes find_block(const ObjectRange& range);
  void insert_block(const ObjectRange& range, SharedBytes payload);
  size_t get_byte_count() const;

 private:
  using EntryList = std::list<std::pair<ObjectRange, SharedBytes>>;

  const size_t max_bytes_;
  mutable std::mutex mutex_;
  size_t byte_count_ = 0;
  // The most recently used comes first.
  EntryList entries_;
  std::map<ObjectRange, EntryList::iterator> index_;
};

}  // namespace subspace
