#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "common/hash_map.h"
#include "index/tube.h"
#include "scene/loading/radius_search.h"
#include "scene/stream/size_class_queue.h"

namespace subspace {

// A scene or a watch on a data node. A new scene passes through Searching and SendingContacts, and
// a resumable one through Resuming. Both then alternate between Live and Confirming, as a watch
// does from the start.
struct ServedSubscription {
  // Has the members that the gateway named, and awaits the replay of the match log.
  struct Resuming {
    // The earliest contact of each vessel, until the scene's turn to send them.
    std::optional<HashMap<VesselId, UniverseTime>> held_contacts{std::in_place};
  };
  // Queries the history until the radius is found, and then once for each boundary tube.
  struct Searching {
    RadiusSearch search;
    // Their radii exclude the scene's.
    std::vector<Tube> remaining_boundary_tubes;
  };
  struct SendingContacts {
    std::vector<VesselContact> contacts;
    size_t next_index = 0;
    size_t pending_read_count = 0;
  };
  struct Live {};
  // Matches and sends the writes that were deferred when a barrier passed.
  struct Confirming {
    uint64_t barrier_id = 0;
    std::vector<VesselId> unmatched_vessels;
    size_t next_member_index = 0;
  };

  bool is_scene() const { return member_limit > 0; }
  SizeClass get_size_class() const {
    return subspace::get_size_class(std::max(members.size(), contact_count));
  }

  uint64_t id = 0;
  // A watch uses only the interval.
  Tube tube;
  uint32_t member_limit = 0;
  std::variant<Live, Resuming, Searching, SendingContacts, Confirming> state;
  // Of the scene's own tube, and then of its boundary tubes.
  std::vector<uint64_t> matcher_keys;
  // Membership ends only with the subscription.
  std::vector<VesselId> members;
  // The most vessels that a query has found. A scene that has shrunk in a crowd counts as large.
  size_t contact_count = 0;
  // A query or a confirmation has had many candidates, whether or not they became members.
  bool is_large = false;
  // A passed barrier for which Confirming has yet to begin, or zero.
  uint64_t next_barrier_id = 0;
};

}  // namespace subspace
