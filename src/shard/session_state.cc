#include "shard/session_state.h"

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
    : accounts(records, RecordKind::kAccount), sessions(records, RecordKind::kSession) {}

}  // namespace subspace
