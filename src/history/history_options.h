#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "common/time.h"
#include "tiering/tiering_options.h"

namespace subspace {

namespace v1 {
class Settings;
}

// Precedes every log time.
inline constexpr ClusterTime kNoDetailTime{-1};

struct HistoryOptions {
  bool is_exact_for_ever() const { return exact_retention < 0ms; }
  // Detail written at or before the result has expired by `log_time`.
  ClusterTime get_detail_cutoff(ClusterTime log_time) const {
    return is_exact_for_ever() ? kNoDetailTime
                               : std::max(log_time - exact_retention, kNoDetailTime);
  }

  uint32_t shard_count = 96;
  // In cluster time. Negative keeps every version for ever.
  Milliseconds exact_retention = 10min;
  double position_tolerance_m = 25;
  double velocity_tolerance_m_s = 1;

  // The records that one checkpoint of one shard may delete below the cleanup floor.
  size_t cleanup_record_limit = 4096;
  // The closed tubes that one background job reads while the orbit index is rebuilt.
  size_t tube_page_size = 16384;
  // Of the writes that one reader has yet to apply. It is about 1.5 s of 135,000 updates a second.
  size_t max_queued_change_bytes = size_t{64} << 20;

  TieringOptions tiering;
};

// Returns `options` with the fields that `settings` determines.
HistoryOptions make_history_options(const v1::Settings& settings, HistoryOptions options = {});
// Returns `options` with the longer retention and the lower tolerances of itself and `settings`.
HistoryOptions select_stricter_options(const v1::Settings& settings, HistoryOptions options);

}  // namespace subspace
