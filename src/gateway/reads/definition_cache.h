#pragma once

#include <list>
#include <mutex>
#include <string>
#include <string_view>
#include <utility>

#include "common/hash_map.h"
#include "view/definition_reference.h"

namespace subspace {

// The compressed definitions that players have read most recently, by hash. It is thread-safe, and
// all gateways of a process share one. It decides nothing about visibility: a caller has the hash
// only from a version that its player may see.
class DefinitionCache {
 public:
  struct Statistics {
    size_t capacity_bytes = 0;
    size_t used_bytes = 0;
    uint64_t request_count = 0;
  };

  explicit DefinitionCache(size_t capacity_bytes) : statistics_{capacity_bytes} {}

  // Null if it is not cached.
  DefinitionFrame find_frame(std::string_view hash);
  void insert_frame(const std::string& hash, const DefinitionFrame& frame);

  Statistics get_statistics() const;

 private:
  using Entries = std::list<std::pair<const std::string, DefinitionFrame>>;

  mutable std::mutex mutex_;
  // The most recently used first.
  Entries entries_;
  // The keys point into `entries_`.
  HashMap<std::string_view, Entries::iterator> entries_by_hash_;
  Statistics statistics_;
};

}  // namespace subspace
