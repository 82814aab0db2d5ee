#include "history/checkpoint_cache.h"

namespace subspace {

StatusOr<std::optional<std::string>> CheckpointCache::Reader::get(Table table,
                                                                  std::string_view key) const {
  const auto record = cache_.records_.find({table, std::string(key)});
  if (record == cache_.records_.end()) return store_.get(table, key);
  return std::optional(record->second);
}

CheckpointCache::CheckpointCache(const WriteBatch& batch) {
  for (const auto& [kind, table, key, value] : batch.operations) {
    if (table != Table::kHeads && table != Table::kKeyframes) continue;
    switch (kind) {
      case WriteBatch::Kind::kPut:
        records_[{table, key}] = value;
        break;
      case WriteBatch::Kind::kErase:
        records_.erase({table, key});
        break;
      case WriteBatch::Kind::kEraseRange:
        records_.clear();
        break;
    }
  }
}

}  // namespace subspace
