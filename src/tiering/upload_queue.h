#pragma once

#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>

#include "storage/key_value_store.h"
#include "tiering/cold_segment.h"

namespace subspace {

// One replica's index of the records of one kind that can move to the object store, so that finding
// them does not cost more as history grows. Only a node with an object store maintains it. Calls
// block.
class UploadQueue {
 public:
  UploadQueue(ShardId shard, ColdKind kind);

  void add_entry(WriteBatch& batch, std::string_view name, std::string value = {}) const;
  void erase_entry(WriteBatch& batch, std::string_view name) const;

  // In the order of names, until `visit` returns false.
  using EntryVisitor =
      absl::FunctionRef<StatusOr<bool>(std::string_view name, std::string_view value)>;
  Status visit_entries(const KeyValueReader& store, EntryVisitor visit) const;

  // Adds any entry for the record at `cursor`, and advances the cursor. Returns the bytes read.
  using RecordScanner = absl::FunctionRef<StatusOr<size_t>(Cursor& cursor)>;
  struct Backfill {
    bool has_object_store = false;
    Table table;
    std::string key_prefix;
    RecordScanner scan_record;
  };
  // Each checkpoint calls this before it changes any such record. It scans a slice of the records
  // that were written without an object store. If there is none now, it erases the queue instead.
  Status continue_backfill(const Backfill& backfill, const KeyValueReader& store,
                           WriteBatch& batch) const;

 private:
  // Also the key of the backfill's position, which is empty once that has finished.
  std::string prefix_;
};

}  // namespace subspace
