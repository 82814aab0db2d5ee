#pragma once

#include <optional>

#include <absl/container/btree_set.h>

#include "common/hash_map.h"
#include "shard_link/population.h"

namespace subspace {

// Counts the logins of one shard that are not warping, by subspace. The work follows the number of
// clock changes, and not that of logins.
class PopulationCounter {
 public:
  // Both take effect in the next update_counts(). The first adds the login if it is absent.
  void set_clock(uint64_t login_id, const Clock& clock);
  void erase_login(uint64_t login_id);

  // Returns the counts that differ from those after the previous call.
  link::PopulationChange update_counts(ClusterTime now);

  // Both as of the last update_counts().
  const link::PopulationMap& get_population() const { return population_; }
  size_t get_login_count() const { return login_count_; }

 private:
  struct CountedLogin {
    // Empty once the login has ended.
    std::optional<Clock> clock;
    // The subspace whose count includes it.
    std::optional<SubspaceId> subspace;
    // Its key in due_logins_, if it is there.
    ClusterTime due_time;
  };

  void schedule_login(uint64_t login_id, CountedLogin& login, ClusterTime due_time);

  HashMap<uint64_t, CountedLogin> logins_;
  // The logins whose subspace may change, with the log time from which it may.
  absl::btree_set<std::pair<ClusterTime, uint64_t>> due_logins_;
  link::PopulationMap population_;
  size_t login_count_ = 0;
};

}  // namespace subspace
