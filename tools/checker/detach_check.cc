#include <algorithm>

#include "checker/checks.h"
#include "checker/visibility.h"

namespace subspace::checker {
namespace {

enum class PortState { kOccupied, kUncertain, kFree };

// The sequence of the visitor's half of its last dock to `host` before `event`; zero if unknown.
uint64_t find_dock_sequence(const Vessel& host, const Version& event, uint64_t visitor_id) {
  for (auto index = static_cast<size_t>(&event - host.versions.data()); index-- > 0;) {
    const Version& version = host.versions[index];
    // Once cleanup has deleted events, a later dock may be missing.
    if (version.is_event() && !version.is_retained) break;
    if (version.kind == v1::WRITE_KIND_DOCK && version.message->partner_id() == visitor_id) {
      return version.message->partner_sequence();
    }
  }
  return 0;
}

PortState get_port_state(const Run& run, const Vessel& host, const Version& event,
                         uint64_t visitor_id) {
  const Vessel* visitor = run.find_vessel(visitor_id);
  const auto can_detach = [](const SentRequest* sent) {
    return sent->content.has_detach() && !sent->is_refused;
  };
  if (visitor == nullptr || std::ranges::none_of(visitor->requests, can_detach)) {
    return run.options.is_record_complete ? PortState::kOccupied : PortState::kUncertain;
  }
  const uint64_t dock_sequence = find_dock_sequence(host, event, visitor_id);
  const Version* dock = visitor->find_version(dock_sequence);
  if (dock == nullptr || !dock->is_retained) return PortState::kUncertain;
  const auto detach = std::ranges::find_if(visitor->versions, [&](const Version& version) {
    return version.sequence > dock_sequence &&
           (version.kind == v1::WRITE_KIND_DETACH || version.kind == v1::WRITE_KIND_UNDOCK);
  });
  if (detach == visitor->versions.end() || detach->kind != v1::WRITE_KIND_DETACH ||
      detach->stamp > event.stamp) {
    return PortState::kOccupied;
  }
  const bool follows_detach = event.write != nullptr && detach->write != nullptr &&
                              detach->write->acknowledged_at < event.write->sent_at;
  return follows_detach ? PortState::kFree : PortState::kUncertain;
}

}  // namespace

v1::VesselAttributes free_detached_ports(const Run& run, const Vessel& host, const Version& event,
                                         v1::VesselAttributes before) {
  const auto is_freed = [&](const v1::OccupiedPort& port) {
    const PortState state = get_port_state(run, host, event, port.visitor_id());
    if (state != PortState::kUncertain) return state == PortState::kFree;
    if (event.message->partner_id() == port.visitor_id() && event.kind != v1::WRITE_KIND_TRADE &&
        event.kind != v1::WRITE_KIND_PURCHASE) {
      return event.kind == v1::WRITE_KIND_DOCK;
    }
    return std::ranges::count(event.message->attributes().occupied_ports(), port.visitor_id(),
                              &v1::OccupiedPort::visitor_id) == 0;
  };
  auto& ports = *before.mutable_occupied_ports();
  ports.erase(std::remove_if(ports.begin(), ports.end(), is_freed), ports.end());
  return before;
}

void check_detach_position(const Run& run, const Version& detach, uint64_t host_id,
                           Findings& findings) {
  const Outcome* write = detach.write;
  if (write == nullptr || !write->is_acknowledged()) return;
  const Read read{
      .time = detach.stamp, .received_at = write->acknowledged_at, .barrier = write->sent_at};
  const Location visitor = run.locate_version(detach, detach.stamp);
  const std::vector<Location> hosts = locate_host(run, host_id, read);
  if (hosts.empty() || visitor.is_ambiguous || visitor.is_crashed) return;
  findings.add_count("detaches");
  const auto is_at_host = [&](const Location& written) {
    const Location host = run.propagator.convert_to_frame(written, visitor.body_id, detach.stamp);
    return written.is_ambiguous ||
           (host.state.position - visitor.state.position).get_length() <=
               run.settings.position_tolerance_mm() / 1e3 + host.error_m + visitor.error_m;
  };
  if (std::ranges::none_of(hosts, is_at_host)) {
    findings.report(kWriteRules, "{} does not continue from the position of its host {}",
                    describe(detach), host_id);
  }
}

}  // namespace subspace::checker
