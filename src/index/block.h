#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

#include <boost/container/small_vector.hpp>

#include "orbit/vector.h"

namespace subspace {

inline constexpr size_t kBlockRowCount = 16;

// The inputs of the filters for one tube: a float for each value of the enum `Column`, and one
// factor of the product frequency * time, for which a float is too coarse.
template <typename Column>
struct Row {
  static constexpr size_t kColumnCount = static_cast<size_t>(Column::kCount);

  float& operator[](Column column) { return values[static_cast<size_t>(column)]; }
  float operator[](Column column) const { return values[static_cast<size_t>(column)]; }

  // A vector occupies `x_column` and the next two columns.
  Vector3 get_vector(Column x_column) const {
    const auto index = static_cast<size_t>(x_column);
    return {values[index], values[index + 1], values[index + 2]};
  }

  void set_vector(Column x_column, const Vector3& vector) {
    auto index = static_cast<size_t>(x_column);
    for (const double value : {vector.x, vector.y, vector.z})
      values[index++] = static_cast<float>(value);
  }

  std::array<float, kColumnCount> values{};
  double phase_factor = 0;
};

// Some columns of a row, for a filter that few rows reach. They then take a single cache line.
template <typename Column, Column... kColumns>
struct alignas(std::bit_ceil(sizeof(double) + sizeof...(kColumns) * sizeof(float))) PartialRow {
  PartialRow() = default;
  explicit PartialRow(const Row<Column>& row)
      : values{row[kColumns]...}, phase_factor(row.phase_factor) {}

  template <Column kColumn>
  float get_value() const {
    constexpr std::array kAll = {kColumns...};
    constexpr size_t kIndex = std::ranges::find(kAll, kColumn) - kAll.begin();
    return std::get<kIndex>(values);
  }

  void copy_to_block(auto& block, size_t lane) const {
    ((block.columns[static_cast<size_t>(kColumns)][lane] = get_value<kColumns>()), ...);
    block.phase_factors[lane] = phase_factor;
  }

  std::array<float, sizeof...(kColumns)> values{};
  double phase_factor = 0;
};

// kBlockRowCount rows, transposed so that each column is one cache line.
template <typename Column>
struct alignas(64) Block {
  void set_row(size_t lane, const Row<Column>& row) {
    for (size_t index = 0; index < columns.size(); ++index)
      columns[index][lane] = row.values[index];
    phase_factors[lane] = row.phase_factor;
  }

  std::array<std::array<float, kBlockRowCount>, Row<Column>::kColumnCount> columns{};
  std::array<double, kBlockRowCount> phase_factors{};
};

// One bit for each row of a block.
using LaneMask = uint32_t;

// Some rows of a block. The row in lane n stands for values[n].
template <typename Column, typename Value>
struct BlockSelection {
  const Block<Column>* block;
  const Value* values;
  LaneMask lanes;
};

template <typename Column, typename Value>
using Selection = boost::container::small_vector<BlockSelection<Column, Value>, 256>;

template <typename Column, typename Value>
void append_selected_values(const Selection<Column, Value>& selection, auto& output) {
  for (const BlockSelection<Column, Value>& rows : selection) {
    for (LaneMask lanes = rows.lanes; lanes != 0; lanes &= lanes - 1) {
      __builtin_prefetch(output.emplace_back(rows.values + std::countr_zero(lanes)));
    }
  }
}

}  // namespace subspace
