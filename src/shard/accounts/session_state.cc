#include "shard/accounts/session_state.h"

#include "common/prefetch.h"

namespace subspace {

UpdateWindow* SessionState::find_update_window(uint64_t window_client_id) {
  if (window_client_id == client_id) return &updates;
  const auto past = past_clients.find(window_client_id);
  return past == past_clients.end() ? nullptr : &past->second.updates;
}

bool PlayerTables::has_connection(PlayerId player, uint64_t login_id) const {
  const SessionState* session = sessions.find(player);
  return session != nullptr && session->has_connection(login_id);
}

bool PlayerTables::is_idle(PlayerId player) const {
  const SessionState* session = sessions.find(player);
  return session == nullptr || (!session->login && session->pending_requests.empty());
}

PlayerTables::PlayerTables(RecordSet& records)
    : accounts(records, RecordKind::kAccount),
      sessions(records, RecordKind::kSession),
      erased_accounts(records, RecordKind::kErasedAccount),
      former_clients(records) {}

Account& PlayerTables::create_account(PlayerId player, Account account) {
  if (const Account* erased = erased_accounts.find(player)) {
    copy_permanent_fields(*erased, account);
    erased_accounts.erase(player);
  }
  return accounts.get_mutable(player) = std::move(account);
}

void PlayerTables::prefetch_player(PlayerId player, PrefetchStage stage) const {
  if (stage == 0) {
    sessions.prefetch_record(player);
    accounts.prefetch_record(player);
  } else if (stage == 1) {
    accounts.prefetch_large_record(player);
  } else if (stage == 2) {
    sessions.prefetch_large_record(player);
  } else if (const SessionState* session = sessions.find(player)) {
    prefetch_object(session->past_clocks.data());
  }
}

}  // namespace subspace
