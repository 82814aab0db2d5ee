#include <algorithm>

#include "checker/checks.h"
#include "checker/visibility.h"

namespace subspace::checker {
namespace {

// Everywhere that the vessel of `event` may have been when `write` was decided; empty if unknown.
std::vector<Location> locate_party(const Run& run, const Version& event, const Outcome* write) {
  if (event.kind == v1::WRITE_KIND_DOCK || event.host_id == 0) {
    return {run.locate_version(event, event.stamp)};
  }
  if (write == nullptr) return {};
  const Read read{
      .time = event.stamp, .received_at = write->acknowledged_at, .barrier = write->sent_at};
  return locate_host(run, event.host_id, read);
}

}  // namespace

void check_range(const Run& run, const Version& event, const Version& other, Findings& findings) {
  const bool is_dock = event.kind == v1::WRITE_KIND_DOCK;
  const auto get_carrier = [](const Version& version) {
    return version.host_id != 0 ? version.host_id : version.vessel_id;
  };
  const bool is_purchase = event.kind == v1::WRITE_KIND_PURCHASE;
  const bool is_trade = is_purchase || event.kind == v1::WRITE_KIND_TRADE;
  if (!is_dock && (!is_trade || get_carrier(event) == get_carrier(other))) return;
  // A purchase reads each host from its history, in which a keyframe may replace an update.
  const int host_count = is_purchase ? (event.host_id != 0) + (other.host_id != 0) : 0;
  const double tolerance_m = host_count * (run.settings.position_tolerance_mm() / 1e3);
  const uint32_t max_distance =
      is_dock ? run.settings.dock_distance_m() : run.settings.trade_distance_m();
  const Outcome* write = event.write != nullptr ? event.write : other.write;
  if (write != nullptr && !write->is_acknowledged()) write = nullptr;

  std::optional<std::pair<double, double>> nearest;
  for (const Location& first : locate_party(run, event, write)) {
    for (const Location& written : locate_party(run, other, write)) {
      if (first.is_ambiguous || written.is_ambiguous) return;
      const Location second = run.propagator.convert_to_frame(written, first.body_id, event.stamp);
      const double margin = first.error_m + second.error_m + tolerance_m;
      const double distance = (first.state.position - second.state.position).get_length();
      const double speed = (first.state.velocity - second.state.velocity).get_length();
      if (distance <= max_distance + margin &&
          (!is_dock || speed <= run.settings.dock_speed_m_s() + margin)) {
        if (!is_dock && event.host_id != 0) findings.add_count("trades_from_a_port");
        return;
      }
      if (!nearest || distance < nearest->first) nearest = {distance, speed};
    }
  }
  if (nearest) {
    findings.report(kWriteRules, "{} was accepted at {:.1f} m and {:.2f} m/s from its partner",
                    describe(event), nearest->first, nearest->second);
  }
}

}  // namespace subspace::checker
