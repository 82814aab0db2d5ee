#pragma once

#include <vector>

#include "index/block.h"

namespace subspace {

// A mutable set of rows in blocks, each with a value. A row keeps its index until it is erased.
template <typename Column, typename Value>
class RowTable {
 public:
  RowTable() = default;
  RowTable(RowTable&&) noexcept = default;
  RowTable& operator=(RowTable&&) noexcept = default;

  size_t get_row_count() const { return values_.size() - free_rows_.size(); }

  uint32_t insert_row(const Row<Column>& row, const Value& value) {
    if (free_rows_.empty()) append_block();
    const uint32_t index = free_rows_.back();
    free_rows_.pop_back();
    blocks_[index / kBlockRowCount].set_row(index % kBlockRowCount, row);
    occupied_[index / kBlockRowCount].lanes |= 1U << index % kBlockRowCount;
    values_[index] = value;
    return index;
  }

  void erase_row(uint32_t index) {
    occupied_[index / kBlockRowCount].lanes &= ~(1U << index % kBlockRowCount);
    free_rows_.push_back(index);
  }

  void select_rows(Selection<Column, Value>& selection) const {
    selection.insert(selection.end(), occupied_.data(), occupied_.data() + occupied_.size());
  }

 private:
  void append_block() {
    blocks_.emplace_back();
    occupied_.emplace_back();
    values_.resize(values_.size() + kBlockRowCount);
    for (size_t lane = 1; lane <= kBlockRowCount; ++lane)
      free_rows_.push_back(values_.size() - lane);
    const bool has_moved =
        occupied_[0].block != blocks_.data() || occupied_[0].values != values_.data();
    for (size_t index = has_moved ? 0 : blocks_.size() - 1; index < blocks_.size(); ++index) {
      occupied_[index].block = &blocks_[index];
      occupied_[index].values = &values_[index * kBlockRowCount];
    }
  }

  std::vector<Block<Column>> blocks_;
  // Parallel to `blocks_`. It points into the table, which therefore cannot be copied.
  std::vector<BlockSelection<Column, Value>> occupied_;
  std::vector<Value> values_;
  std::vector<uint32_t> free_rows_;
};

}  // namespace subspace
