#include "shard/accounts/account_sample.h"

#include <algorithm>

namespace subspace {

v1::SubspacePage sample_accounts(const ShardContext& context, const PlayerTables& players,
                                 bool includes_inactive) {
  const Milliseconds window(context.settings.reference_window_ms());
  std::vector<SubspaceId> subspaces;
  players.accounts.visit_records([&](PlayerId, const Account& account) {
    const bool is_recent = account.login_id != 0 && !account.awaits_first_login &&
                           context.now - account.logout_time <= window;
    if (includes_inactive || account.is_online || is_recent) {
      subspaces.push_back(account.clock.get_subspace(context.now));
    }
  });
  std::ranges::sort(subspaces);
  const size_t quantile_count = std::min(subspaces.size(), kAccountSampleSize);
  v1::SubspacePage sample;
  for (size_t index = 0; index < quantile_count; ++index) {
    const size_t first_rank = index * subspaces.size() / quantile_count;
    const size_t end_rank = (index + 1) * subspaces.size() / quantile_count;
    v1::Subspace& quantile = *sample.add_subspaces();
    // The earliest of its range, so that the error never favors the accounts that are ahead.
    quantile.set_subspace_id(subspaces[first_rank].value);
    quantile.set_online_count(end_rank - first_rank);
  }
  return sample;
}

std::optional<SubspaceId> find_lower_median(std::vector<v1::Subspace> quantiles) {
  std::ranges::sort(quantiles, {}, &v1::Subspace::subspace_id);
  uint64_t total_count = 0;
  for (const v1::Subspace& quantile : quantiles) total_count += quantile.online_count();
  uint64_t count = 0;
  for (const v1::Subspace& quantile : quantiles) {
    count += quantile.online_count();
    if (2 * count >= total_count) return SubspaceId(quantile.subspace_id());
  }
  return std::nullopt;
}

}  // namespace subspace
