#pragma once

#include <list>
#include <optional>

#include "gateway/admission/account_budgets.h"

namespace subspace {

// Runs one player's syncs, one at a time: resolve the target to a clock, assemble the landing
// there, and only then ask the player's shard to grant it. Refusals go through the shard too,
// because an earlier attempt of the same request may have succeeded.
class SyncQueue {
 public:
  using ReplySink = Callback<void(uint64_t request_id, MonotonicTime start_time, const v1::Reply&)>;

  SyncQueue(GatewayContext& context, PlayerLink& link, Viewer& viewer, AccountBudgets& budgets,
            ReplySink on_done);

  void add_request(const v1::Request& request);
  size_t get_unanswered_count() const { return syncs_.size(); }

  // A later SetFocus wins over the focus of every sync that is still unanswered.
  void discard_focuses();

  bool is_awaiting(CallId call) const { return call == call_; }
  void accept_reply(const v1::Reply& reply);

 private:
  struct PendingSync {
    v1::Request request;
    MonotonicTime start_time;
  };

  const v1::Sync& get_sync() const { return syncs_.front().request.sync(); }

  void start_sync();
  void resolve_target();
  std::optional<SubspaceId> find_target_subspace() const;
  void accept_target_clock(const v1::Reply& reply);
  void assemble_landing(const Clock& target);
  void refuse_sync(const v1::Error& error);
  void await_reply(CallId call);

  GatewayContext& context_;
  PlayerLink& link_;
  Viewer& viewer_;
  AccountBudgets& budgets_;
  ReplySink on_done_;
  // The first one is running; the members below are its state.
  std::list<PendingSync> syncs_;
  int failed_lookup_count_ = 0;
  bool is_landing_prepared_ = false;
  bool has_timed_out_ = false;
  CallId call_;
  // Exists until the sync is submitted; resetting it drops the callbacks of the earlier steps.
  std::optional<TaskScope> preparation_;
  Timer lookup_timer_;
  Timer timeout_timer_;
  // Cancels the landing that a sync has left behind, unless another sync takes it over.
  Timer retention_timer_;
};

}  // namespace subspace
