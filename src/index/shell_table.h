#pragma once

#include <algorithm>
#include <memory>

#include "index/orbit_key.h"
#include "index/row_table.h"

namespace subspace {

struct ShellAddress {
  int32_t shell_number;
  uint32_t row_index;
};

// Mutable rows around one body, grouped into shells. The caller gives rows with similar radial
// ranges the same shell number, and a query skips the shells outside its own range.
template <typename Column, typename Value>
class ShellTable {
 public:
  size_t get_row_count() const { return row_count_; }

  ShellAddress insert_row(int32_t shell_number, const RadialRange& range, const Row<Column>& row,
                          const Value& value) {
    auto shell = std::ranges::lower_bound(shells_, shell_number, {}, &Shell::number);
    if (shell == shells_.end() || shell->number != shell_number)
      shell = shells_.insert(shell, Shell{.number = shell_number});
    shell->range.extend(range);
    ++row_count_;
    return {shell_number, shell->rows->insert_row(row, value)};
  }

  void erase_row(ShellAddress address) {
    const auto shell = std::ranges::lower_bound(shells_, address.shell_number, {}, &Shell::number);
    shell->rows->erase_row(address.row_index);
    --row_count_;
    if (shell->rows->get_row_count() == 0) shells_.erase(shell);
  }

  // Adds the rows of the shells that overlap `range`.
  void select_rows(const RadialRange& range, Selection<Column, Value>& selection) const {
    for (const Shell& shell : shells_) {
      if (shell.range.overlaps(range)) shell.rows->select_rows(selection);
    }
  }

  void select_all_rows(Selection<Column, Value>& selection) const {
    for (const Shell& shell : shells_) shell.rows->select_rows(selection);
  }

 private:
  struct Shell {
    int32_t number = 0;
    // Only grows, until the shell is empty and is removed.
    RadialRange range;
    // Not inline, because each query scans all shells.
    std::unique_ptr<RowTable<Column, Value>> rows = std::make_unique<RowTable<Column, Value>>();
  };

  // Sorted by number.
  std::vector<Shell> shells_;
  size_t row_count_ = 0;
};

}  // namespace subspace
