#include "shard_link/login_monitor.h"

#include "common/path_counter.h"

namespace subspace {

size_t LoginMonitor::scan_logins() {
  const ClusterTime now = shard_.get_context().now;
  const ClusterTime new_deadline =
      now + Milliseconds(shard_.get_context().settings.login_timeout_ms());
  const PlayerTables& players = shard_.get_players();
  HashMap<uint64_t, ClusterTime> previous_deadlines = std::exchange(deadlines_, {});
  link::Population population;
  size_t online_count = 0;
  players.sessions.visit_records([&](PlayerId player, const SessionState& session) {
    if (!session.login) return;
    ++online_count;
    const Clock& clock = players.accounts.get(player).clock;
    if (!clock.is_warping(now)) ++population[clock.get_final_subspace(now)];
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
  attachments_.publish_population(std::move(population));
  return online_count;
}

}  // namespace subspace
