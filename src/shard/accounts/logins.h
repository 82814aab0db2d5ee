#pragma once

#include "shard/clocks/floor_promise.h"
#include "shard/clocks/reference_time.h"

namespace subspace {

// Why a connection of `client_id` is no longer the player's current one. `account` may be null.
v1::Error explain_fence(const Account* account, uint64_t client_id, const v1::Settings& settings);

// Begins, resumes and ends logins.
class Logins {
 public:
  // Distinct client ids of one player within request_retention_ms.
  static constexpr size_t kMaxClientCount = 1000;

  Logins(const ShardContext& context, RecordSet& records, PlayerTables& players,
         PlayerClocks& clocks, const FloorPromise& floor, const ReferenceTime& reference,
         Mailboxes& mailboxes, uint64_t epoch);

  void log_in(const Origin& origin, const LoginCommand& command);
  // Does nothing for an offline player.
  void end_login(PlayerId player, const v1::Error& reason);
  // Also ends any warp, and refuses the client's automatic reconnection.
  void revoke_login(PlayerId player);
  // Ends the controls for which the player's current groups no longer give them the right.
  void revoke_group_controls(PlayerId player);

  void erase_expired_sessions();

 private:
  bool is_reconnection(const LoginCommand& command) const;
  // Every login id of this epoch is above the result, and every one of another epoch at most it.
  uint64_t get_epoch_base_id() const {
    return context_.rules.separates_login_ids_by_epoch ? epoch_base_id_ : 0;
  }
  uint64_t allocate_login_id();
  // Whether `login_id` was allocated after the login that `command` continues, if it continues one.
  bool is_after_previous_login(uint64_t login_id, const LoginCommand& command) const;
  Refusal check_erasure(const LoginCommand& command) const;
  Refusal check_login(const Origin& origin, const LoginCommand& command, const Account& account,
                      const SessionState& session) const;
  Account& find_or_create_account(const LoginCommand& command);
  Refusal begin_connection(const Origin& origin, const LoginCommand& command, Account& account,
                           SessionState& session);
  void switch_client(PlayerId player, Account& account, SessionState& session, uint64_t client_id);
  void store_former_client(PlayerId player, const Account& account);
  void erase_past_clients(PlayerId player, SessionState& session, bool only_expired);
  bool has_expired(ClusterTime end_time) const;

  const ShardContext& context_;
  PlayerTables& players_;
  PlayerClocks& clocks_;
  const FloorPromise& floor_;
  const ReferenceTime& reference_;
  Mailboxes& mailboxes_;
  const uint64_t epoch_base_id_;
  // Login ids are unique within the shard, so they also rise across the erasure of an account.
  RecordValue<uint64_t> last_login_id_;
};

}  // namespace subspace
