#pragma once

#include "index/probe.h"

namespace subspace {

// The columns of kBlockRowCount probes that say where and when their tubes are: those before
// kDirectionX. A row that is not set has an empty interval, and so passes no filter.
struct alignas(64) BoundsBlock {
  static constexpr auto kColumnCount = static_cast<size_t>(ProbeColumn::kDirectionX);

  BoundsBlock() {
    for (size_t lane = 0; lane < kBlockRowCount; ++lane) clear_row(lane);
  }

  void set_row(size_t lane, const Probe& probe) {
    for (size_t index = 0; index < kColumnCount; ++index)
      columns[index][lane] = probe.values[index];
  }
  void copy_row(size_t lane, const BoundsBlock& source, size_t source_lane) {
    for (size_t index = 0; index < kColumnCount; ++index)
      columns[index][lane] = source.columns[index][source_lane];
  }
  void clear_row(size_t lane) {
    columns[static_cast<size_t>(ProbeColumn::kEndTime)][lane] = kClearedEndTime;
  }

  // Returns a probe whose bounds contain those of all rows. The first row must be set, and no
  // row that is set may follow one that is not.
  Probe enclose_rows() const;

  static constexpr float kClearedEndTime = -kUnbounded;
  std::array<std::array<float, kBlockRowCount>, kColumnCount> columns{};
};

}  // namespace subspace
