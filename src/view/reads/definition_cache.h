#pragma once

#include <deque>
#include <memory>
#include <string>

#include "common/hash_map.h"
#include "common/ids.h"
#include "common/time.h"

namespace subspace {

// The definitions that a gateway has read lately, so that a station's crosses a peer link once and
// not once per arrival. Every read still asks a data node whether the hash is the right one.
class DefinitionCache {
 public:
  struct Entry {
    VesselId vessel;
    std::string hash;
    std::string content;
    MonotonicTime read_time;
  };
  using EntryPtr = std::shared_ptr<const Entry>;

  // The last one that was read for `vessel`, or null.
  EntryPtr find_entry(VesselId vessel, MonotonicTime now);
  void add_entry(Entry entry);

 private:
  void evict_entries(MonotonicTime now);

  HashMap<VesselId, EntryPtr> entries_;
  // In the order of reading, replaced entries included.
  std::deque<EntryPtr> eviction_queue_;
  size_t size_bytes_ = 0;
};

}  // namespace subspace
