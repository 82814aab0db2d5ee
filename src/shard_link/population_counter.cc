#include "shard_link/population_counter.h"

namespace subspace {

void PopulationCounter::set_clock(uint64_t login_id, const Clock& clock) {
  CountedLogin& login = logins_[login_id];
  login.clock = clock;
  schedule_login(login_id, login, ClusterTime());
}

void PopulationCounter::erase_login(uint64_t login_id) {
  CountedLogin& login = logins_[login_id];
  login.clock.reset();
  schedule_login(login_id, login, ClusterTime());
}

void PopulationCounter::schedule_login(uint64_t login_id, CountedLogin& login,
                                       ClusterTime due_time) {
  due_logins_.erase({std::exchange(login.due_time, due_time), login_id});
  due_logins_.emplace(due_time, login_id);
}

link::PopulationChange PopulationCounter::update_counts(ClusterTime now) {
  std::map<SubspaceId, int64_t> differences;
  while (!due_logins_.empty() && due_logins_.begin()->first <= now) {
    const uint64_t login_id = due_logins_.begin()->second;
    due_logins_.erase(due_logins_.begin());
    CountedLogin& login = logins_.at(login_id);
    if (login.subspace) --differences[*std::exchange(login.subspace, std::nullopt)];
    if (!login.clock) {
      logins_.erase(login_id);
    } else if (login.clock->is_warping(now)) {
      schedule_login(login_id, login, login.clock->get_warp_end());
    } else {
      ++differences[login.subspace.emplace(login.clock->get_final_subspace(now))];
      // A stopped clock is in another subspace at each log time.
      if (login.clock->rate == 0) schedule_login(login_id, login, now + 1ms);
    }
  }
  login_count_ = logins_.size();

  link::PopulationChange change;
  for (const auto& [subspace, difference] : differences) {
    if (difference == 0) continue;
    const uint32_t count = population_[subspace] += difference;
    change.counts[subspace] = count;
    if (count == 0) population_.erase(subspace);
  }
  return change;
}

}  // namespace subspace
