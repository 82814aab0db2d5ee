#include "shard/clocks/reference_time.h"

#include <algorithm>

#include "history/shard_history.h"

namespace subspace {

void ReferenceTime::set_median(const SetMedianCommand& command) {
  if (command.sample_time < median_.get().sample_time) return;
  median_.get_mutable() = command;
  if (context_.listener != nullptr) context_.listener->on_median_changed();
}

SubspaceId ReferenceTime::get_subspace() const {
  return std::max(get_nominal_subspace(),
                  get_subspace_at(history_.get_cleanup_floor(), context_.now));
}

SubspaceId ReferenceTime::get_latest_start() const {
  SubspaceId latest = get_nominal_subspace();
  for (const auto& [name, event] : events_) {
    if (event.is_ceiling) latest = std::min(latest, event.subspace);
  }
  return latest;
}

SubspaceId ReferenceTime::get_nominal_subspace() const {
  for (const auto& [name, event] : events_) {
    if (event.is_reference) return event.subspace;
  }
  return find_median().value_or(SubspaceId());
}

}  // namespace subspace
