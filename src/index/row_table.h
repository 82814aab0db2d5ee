#pragma once

#include <vector>

#include "index/block.h"

namespace subspace {

// A mutable set of rows in blocks, each with a value. A row keeps its index until it is erased.
template <typename Column, typename Value>
class RowTable {
 public:
  size_t get_row_count() const { return values_.size() - free_rows_.size(); }

  uint32_t insert_row(const Row<Column>& row, const Value& value) {
    if (free_rows_.empty()) append_block();
    const uint32_t index = free_rows_.back();
    free_rows_.pop_back();
    blocks_[index / kBlockRowCount].set_row(index % kBlockRowCount, row);
    occupancy_[index / kBlockRowCount] |= 1U << index % kBlockRowCount;
    values_[index] = value;
    return index;
  }

  void erase_row(uint32_t index) {
    occupancy_[index / kBlockRowCount] &= ~(1U << index % kBlockRowCount);
    free_rows_.push_back(index);
  }

  // Calls visit(value) for each row that filter(block, upcoming_block) selects. The second block is
  // the one to prefetch.
  template <typename Filter, typename Visit>
  void scan_rows(Filter filter, Visit visit) const {
    visit_selected_rows(
        values_.size(),
        [&](size_t index) {
          return occupancy_[index]
                     ? occupancy_[index] &
                           filter(blocks_[index],
                                  blocks_[std::min(index + kPrefetchDistance, blocks_.size() - 1)])
                     : 0;
        },
        [&](size_t index) { visit(values_[index]); });
  }

 private:
  static constexpr size_t kPrefetchDistance = 6;

  void append_block() {
    blocks_.emplace_back();
    occupancy_.push_back(0);
    values_.resize(values_.size() + kBlockRowCount);
    for (size_t lane = 1; lane <= kBlockRowCount; ++lane)
      free_rows_.push_back(values_.size() - lane);
  }

  std::vector<Block<Column>> blocks_;
  std::vector<LaneMask> occupancy_;
  std::vector<Value> values_;
  std::vector<uint32_t> free_rows_;
};

}  // namespace subspace
