#pragma once

#include <optional>
#include <span>

#include "raft/entry.h"
#include "raft/leader.h"

namespace subspace {

// The configuration that changes one member of `current` on the way to the voters `target`, if such
// a change is possible now. It never demotes `leader_node`.
//
// A learner that replaces a voter is promoted into a joint configuration.
//
// Nodes both join and leave as learners. Any node that can still win an election is therefore a
// member of the committed configuration, which is how the restart rule finds it.
std::optional<RaftConfiguration> plan_membership_change(const RaftConfiguration& current,
                                                        std::span<const NodeId> target,
                                                        NodeId leader_node,
                                                        const RaftLeader& leader);

// The configuration in which `node` is suspended, if the other voters could commit it now.
std::optional<RaftConfiguration> plan_suspension(const RaftConfiguration& current, NodeId node,
                                                 const RaftLeader& leader);

}  // namespace subspace
