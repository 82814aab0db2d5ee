#include "support/store_contents.h"

#include <set>
#include <string>
#include <utility>

namespace subspace {

void StoreContents::write(const WriteBatch& batch) {
  apply_batch(batch);
  unflushed_batches_.push_back(batch);
}

void StoreContents::flush() {
  flushed_tables_ = tables_;
  unflushed_batches_.clear();
  ++flush_generation_;
}

void StoreContents::expire_detail(ClusterTime time) {
  constexpr auto kDetailIndex = static_cast<size_t>(Table::kDetail);
  const RecordTree flushed = flushed_tables_[kDetailIndex];
  const std::vector<const RecordTree::Record*> records = flushed.list_records();

  std::set<uint64_t> retained_generations;
  for (const RecordTree::Record* record : records) {
    const ClusterTime record_time(ByteReader(record->value).read_big_endian<uint64_t>());
    if (record_time >= time) retained_generations.insert(record->flush_generation);
  }
  for (const RecordTree::Record* record : records) {
    if (retained_generations.contains(record->flush_generation)) continue;
    flushed_tables_[kDetailIndex].erase(record->key);
    if (tables_[kDetailIndex].find(record->key) == record) tables_[kDetailIndex].erase(record->key);
  }
}

bool StoreContents::crash(SeededRandom& random) {
  const size_t batch_count = unflushed_batches_.size();
  const size_t kept_count = random.generate_below(batch_count + 1);
  tables_ = flushed_tables_;
  for (size_t index = 0; index < kept_count; ++index) apply_batch(unflushed_batches_[index]);
  flush();
  return kept_count < batch_count;
}

bool StoreContents::corrupt_record(Table table, std::string_view key) {
  const auto table_index = static_cast<size_t>(table);
  if (!tables_[table_index].find(key)) return false;
  RecordTree::Record record = *tables_[table_index].find(key);
  record.is_corrupt = true;
  tables_[table_index].put(std::move(record));
  // Only data on disk can be corrupt, and a store may flush at any time.
  flush();
  return true;
}

bool StoreContents::corrupt_random_record(SeededRandom& random) {
  std::vector<std::pair<Table, std::string_view>> keys;
  for (size_t index = 0; index < kTableCount; ++index) {
    for (const RecordTree::Record* record : tables_[index].list_records()) {
      keys.emplace_back(static_cast<Table>(index), record->key);
    }
  }
  if (keys.empty()) return false;
  const auto [table, key] = random.choose_element(keys);
  return corrupt_record(table, key);
}

void StoreContents::apply_batch(const WriteBatch& batch) {
  for (const WriteBatch::Operation& operation : batch.operations) {
    RecordTree& table = tables_[static_cast<size_t>(operation.table)];
    switch (operation.kind) {
      case WriteBatch::Kind::kPut:
        table.put({operation.key, operation.value, flush_generation_});
        break;
      case WriteBatch::Kind::kErase:
        table.erase(operation.key);
        break;
      case WriteBatch::Kind::kEraseRange:
        table.erase_range(operation.key, operation.value);
        break;
    }
  }
}

}  // namespace subspace
