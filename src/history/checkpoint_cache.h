#pragma once

#include <string>

#include "common/hash_map.h"
#include "storage/key_value_store.h"

namespace subspace {

// The vessel records and keyframe chunks that a shard's last checkpoint wrote. Most vessels that
// change had also changed then, so the next checkpoint rarely reads the store. Only checkpoints
// write these keys, and a failed one discards the shard. Immutable, so any thread may read it.
class CheckpointCache {
 public:
  // Answers point lookups from the cache if it can, and everything else from `store`.
  class Reader final : public KeyValueReader {
   public:
    Reader(const CheckpointCache& cache, const KeyValueReader& store)
        : cache_(cache), store_(store) {}

    StatusOr<std::optional<std::string>> get(Table table, std::string_view key) const override;
    std::unique_ptr<Cursor> create_cursor(Table table) const override {
      return store_.create_cursor(table);
    }

   private:
    const CheckpointCache& cache_;
    const KeyValueReader& store_;
  };

  explicit CheckpointCache(const WriteBatch& batch = {});

 private:
  HashMap<std::pair<Table, std::string>, std::string> records_;
};

}  // namespace subspace
