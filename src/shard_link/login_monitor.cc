#include "shard_link/login_monitor.h"

#include "common/path_counter.h"

namespace subspace {

namespace {

link::FlatPopulation count_population(const PlayerTables& tables, std::span<const PlayerId> players,
                                      ClusterTime now) {
  for (const PlayerId player : players) prefetch_object(&tables.accounts.get(player).clock);
  std::vector<SubspaceId> subspaces;
  for (const PlayerId player : players) {
    const Clock& clock = tables.accounts.get(player).clock;
    if (!clock.is_warping(now)) subspaces.push_back(clock.get_final_subspace(now));
  }
  std::ranges::sort(subspaces);
  link::FlatPopulation population;
  for (const SubspaceId subspace : subspaces)
    ++population.try_emplace(population.end(), subspace)->second;
  return population;
}

}  // namespace

size_t LoginMonitor::scan_logins() {
  const ClusterTime now = shard_.get_context().now;
  const ClusterTime new_deadline =
      now + Milliseconds(shard_.get_context().settings.login_timeout_ms());
  const PlayerTables& players = shard_.get_players();
  HashMap<uint64_t, ClusterTime> previous_deadlines = std::exchange(deadlines_, {});
  std::vector<PlayerId> online_players;
  players.sessions.visit_records([&](PlayerId player, const SessionState& session) {
    if (!session.login) return;
    online_players.push_back(player);
    if (attachments_.is_claimed(*session.login)) return;

    const uint64_t login_id = session.login->login_id;
    const ClusterTime deadline =
        previous_deadlines.try_emplace(login_id, new_deadline).first->second;
    if (now >= deadline &&
        proposals_.propose_command(encode_command({}, LoginTimeoutCommand{player, login_id}))) {
      SUBSPACE_COUNT_PATH("unclaimed_login_ended");
    } else {
      deadlines_[login_id] = deadline;
    }
  });
  attachments_.publish_population(count_population(players, online_players, now));
  return online_players.size();
}

}  // namespace subspace
