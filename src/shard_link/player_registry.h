#pragma once

#include <vector>

#include "common/hash_map.h"
#include "shard_link/link_messages.h"
#include "shard_link/player_link.h"

namespace subspace {

// The PlayerLinks of one shard, and the log time that they share.
class PlayerRegistry final : public LogTimeSource {
 public:
  static constexpr size_t kPrefetchBatchSize = 32;

  ClusterTime get_log_time() const override { return progress_.time; }
  const link::Progress& get_progress() const { return progress_; }
  void set_progress(const link::Progress& progress) { progress_ = progress; }

  void add_pending_login(PlayerLink& player);
  // Freezes the link's time. Returns true if its login was granted and not yet fenced.
  bool remove_player(PlayerLink& player);
  bool has_player(uint64_t login_id) const { return players_by_login_id_.contains(login_id); }
  std::vector<link::Claim> list_claims() const;
  // Both pass the outcome of an update to the PayloadPatcher of its link.
  void confirm_payload(uint64_t login_id, VesselId vessel, CallId call);
  void forget_payload(uint64_t login_id, VesselId vessel);
  // Loads into the CPU cache what replies to these logins read.
  void prefetch_players(std::span<const uint64_t> login_ids) const;

  // These call the players' listeners.

  // Returns false if no link has this login any more.
  bool grant_login(const link::LoginGranted& grant);
  void refuse_login(CallId call, const v1::Error& error);
  void update_player(const link::PlayerState& state);
  void fence_player(const link::Fence& fence);
  void deliver_reply(uint64_t login_id, CallId call, const v1::Reply& reply);
  void deliver_update_reply(uint64_t login_id, const v1::Reply& reply, Duration wait);
  // Changes the log time, the clocks and the fences together, before it calls any listener.
  void apply_snapshot(const link::Attached& snapshot);

 private:
  struct StateChange {
    uint64_t login_id = 0;
    bool has_new_clock = false;
    bool has_new_groups = false;
  };

  PlayerLink* find_player(uint64_t login_id) const;
  static void freeze_time(PlayerLink& player);
  StateChange store_state(const link::PlayerState& state);
  void report_change(const StateChange& change);

  link::Progress progress_;
  HashMap<CallId, PlayerLink*> pending_logins_;
  HashMap<uint64_t, PlayerLink*> players_by_login_id_;
};

}  // namespace subspace
