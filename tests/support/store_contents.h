#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "storage/key_value_store.h"
#include "support/record_tree.h"
#include "support/seeded_random.h"

namespace subspace {

// One simulated key-value store: what readers see, and what a crash may leave of it.
class StoreContents {
 public:
  using Tables = std::array<RecordTree, kTableCount>;

  const Tables& get_tables() const { return tables_; }
  const RecordTree& get_table(Table table) const { return tables_[static_cast<size_t>(table)]; }

  void write(const WriteBatch& batch);
  void flush();
  // Drops the kDetail records of each flush whose records are all older than `time`.
  void expire_detail(ClusterTime time);

  // Keeps a random prefix of the unflushed batches. Returns whether any batch was lost.
  bool crash(SeededRandom& random);

  // Reads of the record fail until it is overwritten or erased. Both return false if there is no
  // record to corrupt.
  bool corrupt_record(Table table, std::string_view key);
  bool corrupt_random_record(SeededRandom& random);

 private:
  void apply_batch(const WriteBatch& batch);

  Tables tables_;
  Tables flushed_tables_;
  std::vector<WriteBatch> unflushed_batches_;
  uint64_t flush_generation_ = 0;
};

}  // namespace subspace
