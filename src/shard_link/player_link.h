#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/prefetch.h"
#include "common/task_scope.h"
#include "model/clock.h"
#include "model/log_time_source.h"
#include "model/vessel_update.h"
#include "shard/records/command.h"
#include "shard_link/listeners.h"
#include "shard_link/payload_patcher.h"

namespace subspace {

class DirectoryBarrier;
class ShardClient;
class ShardConnection;

struct LoginParameters {
  PlayerId player;
  uint64_t client_id = 0;
  uint64_t previous_login_id = 0;
  // Where a new account starts, within the bounds that its shard knows; by default at the latest.
  std::optional<SubspaceId> initial_subspace;
  // The gateway is overloaded, and admits only a client that the shard knows to be reconnecting.
  bool requires_reconnection = false;
  // If this player has an account, a new account starts at their time instead.
  PlayerId start_beside;
  // If set, its directory supplies initial_subspace, after the barrier. It outlives the link.
  DirectoryBarrier* directory_barrier = nullptr;
};

// One connection's login at its player's shard. Destroying it releases the player: requests already
// submitted go on, and the login ends after login_timeout_ms unless another connection resumes it.
// It must not outlive its ShardClient. Methods other than get_shard() require on_login_granted().
class PlayerLink {
 public:
  PlayerLink(ShardClient& client, ShardConnection& connection, const LoginParameters& login,
             PlayerListener& listener);
  PlayerLink(const PlayerLink&) = delete;
  PlayerLink& operator=(const PlayerLink&) = delete;
  ~PlayerLink();

  ShardId get_shard() const;
  // Unlike get_log_time(), it is never frozen.
  const LogTimeSource& get_log_time_source() const;
  const Clock& get_clock() const { return clock_; }
  // The shard's committed log time, frozen once the login has ended.
  ClusterTime get_log_time() const { return *log_time_; }
  // Always safe to state: no later login of the player has a lower time.
  UniverseTime get_time() const { return clock_.get_time(*log_time_); }
  void prefetch_time() const {
    prefetch_object(&clock_);
    prefetch_object(&log_time_);
  }
  // Sorted.
  std::span<const GroupId> get_groups() const { return groups_; }
  // As they were just before this login.
  const BudgetState& get_initial_budgets() const { return initial_budgets_; }

  // Submits a validated update that arrived at `now`. Requests of all kinds reach the shard's log
  // in submission order.
  void submit_update(const UpdateRequest& request, MonotonicTime now);
  void prefetch_updates(std::span<const UpdateRequest> requests) const {
    patcher_.prefetch_bases(requests);
  }
  void prefetch_last_update() const { patcher_.prefetch_last_base(); }
  // Submits any other validated vessel write, TakeControl, ReleaseControl, Warp, StopWarp,
  // SetOfflineClock, SendChat, BlockPlayer or Logout. `upload_wait` becomes
  // RequestCommand::upload_wait_ms.
  CallId submit(const v1::Request& request, Duration upload_wait = {});
  // Submits a Sync. The shard checks `target` for TARGET_IN_PAST, _TOO_LATE and _WARPING.
  CallId submit_sync(const v1::Request& request, const Clock& target);
  // Records `error` as the outcome of `request`, unless an earlier attempt already has one.
  CallId submit_refusal(const v1::Request& request, const v1::Error& error);
  // Whether the request with `request_id` is unanswered, and so is an earlier one to `vessel`.
  bool has_earlier_write(uint64_t request_id, VesselId vessel) const;
  // Lets the submitted Detach with `request_id` start.
  void submit_host_reading(uint64_t request_id, const HostReading& reading) const;
  // Stops resending a request and drops its reply. It may still take effect.
  void abandon(CallId call);

  // It takes effect even after the login has ended.
  void report_budgets(const BudgetState& state) const;
  // Call for every client frame. Extends an open-ended warp, at most about once a second.
  void report_activity();
  // Ends the login now, for a client that has timed out. The listener gets no further call.
  void end_login();

 private:
  friend class PlayerRegistry;

  void submit_login(AccountStart account_start, SubspaceId subspace);
  void submit_default_login();
  void handle_login_refusal(const v1::Error& error);

  ShardClient& client_;
  ShardConnection& connection_;
  PlayerListener& listener_;
  LoginParameters login_;
  CallId login_call_;
  uint64_t login_id_ = 0;
  Clock clock_;
  std::vector<GroupId> groups_;
  ClusterTime frozen_log_time_;
  const ClusterTime* log_time_ = &frozen_log_time_;
  ClusterTime next_keepalive_time_;
  PayloadPatcher patcher_;
  BudgetState initial_budgets_;
  // Guards the read of the clock of login_.start_beside, and login_.directory_barrier.
  std::optional<TaskScope> tasks_;
};

}  // namespace subspace
