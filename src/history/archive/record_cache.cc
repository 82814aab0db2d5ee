#include "history/archive/record_cache.h"

#include <algorithm>

namespace subspace {

const std::string* RecordCache::find_record(VesselId vessel) const {
  const auto entry = std::ranges::lower_bound(entries_, vessel, {}, &Entry::vessel);
  return entry != entries_.end() && entry->vessel == vessel ? entry->record.get() : nullptr;
}

std::vector<VesselId> RecordCache::list_expired_removals(ClusterTime log_time,
                                                         ClusterTime detail_cutoff) const {
  std::vector<VesselId> vessels;
  for (const Entry& entry : entries_) {
    if (entry.is_removed && !entry.is_needed(log_time, detail_cutoff)) {
      vessels.push_back(entry.vessel);
    }
  }
  return vessels;
}

std::shared_ptr<const RecordCache> RecordCache::merge_changes(std::vector<Entry> changes,
                                                              ClusterTime log_time,
                                                              ClusterTime detail_cutoff) const {
  std::ranges::sort(changes, {}, &Entry::vessel);
  auto merged = std::make_shared<RecordCache>();
  merged->entries_.reserve(entries_.size() + entries_.size() / 8);
  const auto add_entry = [&](Entry entry) {
    if (entry.record && entry.is_needed(log_time, detail_cutoff)) {
      merged->entries_.push_back(std::move(entry));
    }
  };
  auto old_entry = entries_.begin();
  for (Entry& change : changes) {
    for (; old_entry != entries_.end() && old_entry->vessel <= change.vessel; ++old_entry) {
      if (old_entry->vessel != change.vessel) add_entry(*old_entry);
    }
    add_entry(std::move(change));
  }
  std::for_each(old_entry, entries_.end(), add_entry);
  return merged;
}

}  // namespace subspace
