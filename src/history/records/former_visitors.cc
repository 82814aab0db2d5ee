#include "history/records/former_visitors.h"

#include <algorithm>

#include "subspace/v1/vessel.pb.h"

namespace subspace {
namespace {

// The default max_port_count. Without its entry, a burn only stays on the replicas.
constexpr size_t kMaxFormerVisitorCount = 256;

}  // namespace

bool add_former_visitor(FormerVisitors& visitors, const FormerVisitor& visitor) {
  const auto is_same_detach = [&](const FormerVisitor& other) {
    return other.id == visitor.id && other.detach_stamp == visitor.detach_stamp;
  };
  if (std::ranges::any_of(visitors, is_same_detach)) return false;
  if (visitors.size() == kMaxFormerVisitorCount) visitors.erase(visitors.begin());
  visitors.push_back(visitor);
  return true;
}

void set_dock_stamps(FormerVisitors& visitors, std::span<const Version> host_versions) {
  if (visitors.empty()) return;
  for (const Version& version : host_versions) {
    if (version.write_kind != v1::WRITE_KIND_DOCK) continue;
    for (FormerVisitor& visitor : visitors) {
      if (visitor.id == version.partner && visitor.detach_stamp <= version.stamp)
        visitor.dock_stamp = std::min(visitor.dock_stamp, version.stamp);
    }
  }
}

bool has_docked_visitor(const Version& host, const FormerVisitors& visitors) {
  if (!host.attributes->has_visitors()) return false;
  if (visitors.empty()) return true;
  const auto is_docked = [&](const v1::OccupiedPort& port) {
    return std::ranges::none_of(visitors, [&](const FormerVisitor& visitor) {
      return visitor.id.value == port.visitor_id() && visitor.detach_stamp <= host.stamp &&
             host.stamp < visitor.dock_stamp;
    });
  };
  const v1::VesselAttributes attributes = host.attributes->decode();
  return std::any_of(attributes.occupied_ports().begin(), attributes.occupied_ports().end(),
                     is_docked);
}

}  // namespace subspace
