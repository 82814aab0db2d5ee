#include "shard/operator/shard_status.h"

#include <algorithm>

#include "shard/accounts/account_sample.h"

namespace subspace {
namespace {

constexpr size_t kMaxFloorHolderCount = 20;

void add_floor_holders(const PlayerTables& players, ClusterTime now, v1::UniverseStatus& status) {
  std::vector<std::pair<UniverseTime, PlayerId>> times;
  players.accounts.visit_records([&](PlayerId player, const Account& account) {
    times.emplace_back(account.clock.get_time(now), player);
  });
  const size_t count = std::min(times.size(), kMaxFloorHolderCount);
  std::ranges::partial_sort(times, times.begin() + count);
  for (const auto& [time, player] : std::span(times).first(count)) {
    *status.add_floor_holders() = describe_account(player, players.accounts.get(player), now);
  }
}

v1::UniverseStatus describe_reference(const Shard& shard) {
  const ClusterTime now = shard.get_context().now;
  const SubspaceId reference = shard.get_reference().get_subspace();
  v1::UniverseStatus status;
  status.set_cluster_time(now.value);
  status.set_account_count(shard.get_players().accounts.get_size());
  status.set_reference_subspace_id(reference.value);
  status.set_reference_time(get_subspace_time(reference, now).value);
  if (const std::optional<SubspaceId> median = shard.get_reference().find_median()) {
    status.set_median_subspace_id(median->value);
  }
  return status;
}

}  // namespace

v1::UniverseStatus describe_shard(const Shard& shard, const v1::GetUniverseStatus& request) {
  const PlayerTables& players = shard.get_players();
  const auto is_online = [](PlayerId, const SessionState& session) {
    return session.login.has_value();
  };
  v1::UniverseStatus status = describe_reference(shard);
  const std::vector<PlayerId> online_players = players.sessions.select_keys(is_online);
  status.set_online_count(online_players.size());
  if (request.includes_warping_times()) {
    const ClusterTime now = shard.get_context().now;
    for (const PlayerId player : online_players) {
      const Clock& clock = players.accounts.get(player).clock;
      if (clock.is_warping(now)) status.add_warping_times(clock.get_time(now).value);
    }
  }
  status.set_vessel_count(shard.get_history().get_live_vessel_count());
  status.set_piloted_vessel_count(shard.get_controls().get_piloted_vessel_count());
  status.set_intent_count(shard.get_locks().get_lock_count());
  status.set_unconfirmed_message_count(shard.get_mailboxes().count_unconfirmed_messages());
  status.set_cleanup_floor(shard.get_history().get_cleanup_floor().value);
  add_floor_holders(players, shard.get_context().now, status);
  return status;
}

v1::OperatorResult describe_account_sample(const Shard& shard, bool includes_inactive) {
  v1::OperatorResult result;
  *result.mutable_subspaces() =
      sample_accounts(shard.get_context(), shard.get_players(), includes_inactive);
  *result.mutable_universe_status() = describe_reference(shard);
  return result;
}

}  // namespace subspace
