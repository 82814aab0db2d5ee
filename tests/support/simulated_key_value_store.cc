#include "support/simulated_key_value_store.h"

#include <utility>

#include "common/check.h"

namespace subspace {
namespace {

using Operation = SimulatedDisk::Operation;
using Record = RecordTree::Record;

Status verify_record(const Record* record) {
  if (record && record->is_corrupt) {
    return absl::DataLossError("checksum mismatch in the simulated store");
  }
  return absl::OkStatus();
}

StatusOr<std::optional<std::string>> read_value(const RecordTree& tree, std::string_view key) {
  const Record* record = tree.find(key);
  SUBSPACE_RETURN_IF_ERROR(verify_record(record));
  return record ? std::optional(record->value) : std::nullopt;
}

class TreeCursor final : public Cursor {
 public:
  explicit TreeCursor(RecordTree tree) : tree_(std::move(tree)) {}

  void seek_at_or_after(std::string_view key) override {
    record_ = tree_.find_after(key, /*is_inclusive=*/true);
  }
  void seek_at_or_before(std::string_view key) override {
    record_ = tree_.find_before(key, /*is_inclusive=*/true);
  }
  void move_next() override { record_ = tree_.find_after(get_key(), /*is_inclusive=*/false); }
  void move_previous() override { record_ = tree_.find_before(get_key(), /*is_inclusive=*/false); }

  bool is_valid() const override { return record_ && !record_->is_corrupt; }
  Status get_status() const override { return verify_record(record_); }
  std::string_view get_key() const override { return get_record().key; }
  std::string_view get_value() const override { return get_record().value; }

 private:
  const Record& get_record() const {
    SUBSPACE_CHECK(is_valid());
    return *record_;
  }

  RecordTree tree_;
  const Record* record_ = nullptr;
};

class TreeSnapshot final : public KeyValueReader {
 public:
  explicit TreeSnapshot(StoreContents::Tables tables) : tables_(std::move(tables)) {}

  StatusOr<std::optional<std::string>> get(Table table, std::string_view key) const override {
    return read_value(tables_[static_cast<size_t>(table)], key);
  }
  std::unique_ptr<Cursor> create_cursor(Table table) const override {
    return std::make_unique<TreeCursor>(tables_[static_cast<size_t>(table)]);
  }

 private:
  StoreContents::Tables tables_;
};

}  // namespace

StatusOr<std::optional<std::string>> SimulatedKeyValueStore::get(Table table,
                                                                 std::string_view key) const {
  return read_value(disk_.get_store().get_table(table), key);
}

std::unique_ptr<Cursor> SimulatedKeyValueStore::create_cursor(Table table) const {
  return std::make_unique<TreeCursor>(disk_.get_store().get_table(table));
}

Status SimulatedKeyValueStore::write(const WriteBatch& batch) {
  SUBSPACE_RETURN_IF_ERROR(disk_.begin_operation(process_, Operation::kAllocate));
  for (const WriteBatch::Operation& operation : batch.operations) {
    disk_.get_scheduler().add_to_trace(operation.key);
    disk_.get_scheduler().add_to_trace(operation.value);
  }
  disk_.get_store().write(batch);
  return absl::OkStatus();
}

Status SimulatedKeyValueStore::flush() {
  SUBSPACE_RETURN_IF_ERROR(disk_.begin_operation(process_, Operation::kAllocate));
  SUBSPACE_RETURN_IF_ERROR(disk_.begin_operation(process_, Operation::kSync));
  disk_.get_store().flush();
  return absl::OkStatus();
}

std::unique_ptr<KeyValueReader> SimulatedKeyValueStore::create_snapshot() {
  return std::make_unique<TreeSnapshot>(disk_.get_store().get_tables());
}

Status SimulatedKeyValueStore::expire_detail(ClusterTime time) {
  SUBSPACE_RETURN_IF_ERROR(disk_.begin_operation(process_, Operation::kModify));
  disk_.get_store().expire_detail(time);
  return absl::OkStatus();
}

// Erased and overwritten values are freed at once, so there is nothing to rewrite.
Status SimulatedKeyValueStore::compact_range(Table, std::string_view, std::string_view) {
  return disk_.begin_operation(process_, Operation::kAllocate);
}

uint64_t SimulatedKeyValueStore::get_disk_bytes(Table table) const {
  uint64_t byte_count = 0;
  for (const Record* record : disk_.get_store().get_table(table).list_records()) {
    byte_count += record->key.size() + record->value.size();
  }
  return byte_count;
}

}  // namespace subspace
