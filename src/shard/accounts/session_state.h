#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "common/prefetch_pipeline.h"
#include "shard/accounts/account.h"
#include "shard/accounts/former_clients.h"
#include "shard/accounts/rate_limiter.h"
#include "shard/records/command.h"
#include "shard/records/record_map.h"
#include "shard/requests/request_kinds.h"
#include "shard/requests/update_window.h"

namespace subspace {

// A login lasts over all connections that resume it.
struct Login {
  // Identifies the login as a whole, and so the controls that it holds.
  uint64_t first_login_id = 0;
  // Identifies the current connection; commands with any other are fenced.
  uint64_t login_id = 0;
  // The LoginCommand of the current connection. Its gateway is told of changes.
  Origin origin;
  bool was_advanced = false;
  // Includes every shard on which this login pilots a vessel, or has asked to.
  std::set<ShardId> control_shards;
};

// An admitted request without an outcome yet.
struct PendingRequest {
  bool is_in_flight() const { return awaited_answer_count > 0; }
  bool awaits_host_reading() const { return needs_host_reading(command.request) && !host_reading; }

  // Names the request in mailbox messages.
  uint64_t correlation_id = 0;
  RequestCommand command;
  size_t request_bytes = 0;
  uint64_t first_login_id = 0;
  // The most recent attempts; each gets the reply.
  std::vector<Origin> origins;
  ClusterTime arrival_time;
  ClusterTime retry_time;
  // No write that results from this request has a lower stamp.
  UniverseTime earliest_stamp;
  uint32_t awaited_answer_count = 0;
  // The outcome of a clock change or logout that awaits confirmations.
  v1::Reply reply;
  FieldsSince<2> since_version_2;
  std::optional<HostReading> host_reading;
};

struct PastClock {
  Clock clock;
  ClusterTime end_time;
};

struct PastClient {
  UpdateWindow updates;
  ClusterTime end_time;
};

// The state of a player who is online, or was within request_retention_ms.
struct SessionState {
  bool has_connection(uint64_t login_id) const { return login && login->login_id == login_id; }
  bool has_login(uint64_t first_login_id) const {
    return login && login->first_login_id == first_login_id;
  }

  // Null if the client's window has expired.
  UpdateWindow* find_update_window(uint64_t window_client_id);

  std::optional<Login> login;
  // The client that `updates` belongs to.
  uint64_t client_id = 0;
  UpdateWindow updates;
  RateLimiter update_limiter;
  // In order of arrival, and so of correlation_id.
  std::vector<PendingRequest> pending_requests;
  // Oldest first; they cover at least the last max_stamp_age_ms.
  std::vector<PastClock> past_clocks;
  RateLimiter command_limiter;
  RateLimiter refusal_limiter;
  uint64_t last_correlation_id = 0;
  std::map<uint64_t, PastClient> past_clients;
  FieldsSince<2> since_version_2;
  // The operator has ended the login during a warp, which stops after the last pending request.
  bool must_stop_warp = false;
};

// A player with a login always has an account. A session may outlast an erased account.
struct PlayerTables {
  explicit PlayerTables(RecordSet& records);

  bool has_connection(PlayerId player, uint64_t login_id) const;
  // True if the player is offline and has no pending request.
  bool is_idle(PlayerId player) const;
  // `player` has no account. The new one inherits what erased_accounts holds for it.
  Account& create_account(PlayerId player, Account account);
  // Covers what an update of `player` accesses.
  void prefetch_player(PlayerId player, PrefetchStage stage) const;

  RecordMap<PlayerId, Account> accounts;
  RecordMap<PlayerId, SessionState> sessions;
  // Of players without an account: only the fields of copy_permanent_fields().
  RecordMap<PlayerId, Account> erased_accounts;
  FormerClients former_clients;
};

}  // namespace subspace
