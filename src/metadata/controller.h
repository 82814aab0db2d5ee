#pragma once

#include <deque>
#include <map>
#include <set>

#include "common/timer.h"
#include "metadata/control_channel.h"
#include "metadata/control_options.h"
#include "metadata/gateway_membership.h"
#include "metadata/load_planner.h"
#include "metadata/metadata_group.h"

namespace subspace {

// Acts while its node leads the metadata group. Each round collects reports from the data nodes and
// proposes at most one topology: an operator's change, or else the next moves. All that it decides
// is in the topology, so a successor continues from there.
class Controller {
 public:
  Controller(EventLoop& loop, MetadataGroup& metadata, ControlChannel& channel,
             const ControlOptions& options);

  // `request` is a membership change. `on_done` may run before this returns.
  void submit_change(const internal::ControlRequest& request, ControlCallback on_done);

 private:
  struct Change {
    internal::ControlRequest request;
    ControlCallback on_done;
  };

  void start_round();
  void finish_round(const ControlResults& reports);
  std::set<uint32_t> update_lost_nodes(const internal::ClusterStatus& status);
  void propose_if_changed(internal::Topology topology, ControlCallback on_done);

  EventLoop& loop_;
  MetadataGroup& metadata_;
  ControlChannel& channel_;
  const ControlOptions options_;
  LoadPlanner load_planner_{options_};
  GatewayExpiry gateway_expiry_{options_.gateway_removal_delay};
  bool is_collecting_ = false;
  std::deque<Change> changes_;
  // When each unreachable node was first missed by this leader.
  std::map<uint32_t, MonotonicTime> absence_starts_;
  Timer timer_;
  TaskScope scope_;
};

}  // namespace subspace
