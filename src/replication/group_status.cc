#include "replication/group_status.h"

#include <array>

namespace subspace {

std::string_view get_role_name(ReplicaRole role) {
  constexpr std::array kNames = {"loading",  "recovering", "learner",
                                 "follower", "candidate",  "leader"};
  return kNames.at(static_cast<size_t>(role));
}

}  // namespace subspace
