#pragma once

#include <vector>

#include "deployment/admin_client.h"

// Chooses the node that a command trusts. A node that is fenced, removed or cut off still answers,
// and regards itself as a member.

namespace subspace {

struct ClusterMember {
  bool reaches_all_shards() const { return identity.unreachable_shard_count() == 0; }

  AdminClient client;
  internal::NodeIdentity identity;
};

// The first member among `nodes` that answers, if it reaches all shards. Otherwise the one that
// reaches the most, of those that no other knows to be fenced or removed.
StatusOr<ClusterMember> select_cluster_member(const std::vector<AdminClient>& nodes);
// The same without the identity.
StatusOr<AdminClient> find_cluster_member(const std::vector<AdminClient>& nodes);

}  // namespace subspace
