#include "history/history_options.h"

#include "subspace/v1/settings.pb.h"

namespace subspace {

HistoryOptions make_history_options(const v1::Settings& settings, HistoryOptions options) {
  options.shard_count = settings.shard_count();
  options.former_exact_retention = options.get_detail_retention();
  options.exact_retention = Milliseconds(settings.exact_retention_ms());
  options.position_tolerance_m = settings.position_tolerance_mm() * 1e-3;
  options.velocity_tolerance_m_s = settings.velocity_tolerance_mm_s() * 1e-3;
  return options;
}

}  // namespace subspace
