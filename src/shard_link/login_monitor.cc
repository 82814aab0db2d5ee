#include "shard_link/login_monitor.h"

#include "common/path_counter.h"

namespace subspace {

void LoginMonitor::end_unclaimed_logins() {
  const ClusterTime now = shard_.get_context().now;
  const ClusterTime new_deadline =
      now + Milliseconds(shard_.get_context().settings.login_timeout_ms());
  const PlayerTables& players = shard_.get_players();
  if (attachments_.take_lost_claims()) {
    players.sessions.visit_records([&](PlayerId player, const SessionState& session) {
      if (session.login && !attachments_.is_claimed(*session.login))
        unclaimed_logins_.emplace(session.login->login_id, UnclaimedLogin{player, new_deadline});
    });
  }
  for (auto next = unclaimed_logins_.begin(); next != unclaimed_logins_.end();) {
    auto& [login_id, login] = *next;
    if (!players.has_connection(login.player, login_id) ||
        attachments_.is_claimed(*players.sessions.get(login.player).login)) {
      unclaimed_logins_.erase(next++);
      continue;
    }
    if (now >= login.deadline && proposals_.propose_command(encode_command(
                                     {}, LoginTimeoutCommand{login.player, login_id}))) {
      SUBSPACE_COUNT_PATH("unclaimed_login_ended");
      login.deadline = new_deadline;
    }
    ++next;
  }
}

}  // namespace subspace
