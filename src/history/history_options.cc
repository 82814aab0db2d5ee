#include "history/history_options.h"

#include "subspace/v1/settings.pb.h"

namespace subspace {

HistoryOptions make_history_options(const v1::Settings& settings, HistoryOptions options) {
  options.shard_count = settings.shard_count();
  options.exact_retention = Milliseconds(settings.exact_retention_ms());
  options.position_tolerance_m = settings.position_tolerance_mm() * 1e-3;
  options.velocity_tolerance_m_s = settings.velocity_tolerance_mm_s() * 1e-3;
  return options;
}

HistoryOptions select_stricter_options(const v1::Settings& settings, HistoryOptions options) {
  const HistoryOptions other = make_history_options(settings);
  if (!options.is_exact_for_ever() &&
      (other.is_exact_for_ever() || other.exact_retention > options.exact_retention)) {
    options.exact_retention = other.exact_retention;
  }
  options.position_tolerance_m = std::min(options.position_tolerance_m, other.position_tolerance_m);
  options.velocity_tolerance_m_s =
      std::min(options.velocity_tolerance_m_s, other.velocity_tolerance_m_s);
  return options;
}

}  // namespace subspace
