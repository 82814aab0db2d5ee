#pragma once

#include <map>
#include <memory>
#include <optional>

#include "shard_link/shard_leader.h"
#include "shard_link/store_purger.h"

namespace subspace {

// The shards that one node leads.
using ShardLeaders = std::map<ShardId, std::unique_ptr<ShardLeader>>;

// Adapts a Shard to the replication host and to its history, and follows the replica's role. It is
// constructed in the background, so it touches `context` and `leaders` only from start() on.
class ShardReplica final : public StateMachine, private ServingReplica {
 public:
  ShardReplica(const ShardServerContext& context, ShardLeaders& leaders,
               std::unique_ptr<Shard> shard)
      : context_(context), leaders_(leaders), shard_(std::move(shard)) {}
  ~ShardReplica() override;

  void start(Replica& replica, LogIndex index, ClusterTime time) override;
  Status apply(LogIndex index, ClusterTime time,
               std::span<const std::string_view> commands) override;
  void on_role_change() override;
  bool is_loading() const override { return shard_->get_history().are_reads_delayed(); }
  bool needs_checkpoint() const override { return shard_->get_history().needs_checkpoint(); }
  Checkpoint begin_checkpoint() override;

 private:
  ClusterTime get_resolved_time() const override;
  std::vector<VesselIntent> list_intents() const override;
  void pass_read_barrier(Callback<void(bool)> on_done) override;

  ShardId get_shard_id() const { return shard_->get_context().shard; }
  void set_leading(bool is_leading);
  void set_serving(bool is_serving);

  const ShardServerContext& context_;
  ShardLeaders& leaders_;
  std::unique_ptr<Shard> shard_;
  Replica* replica_ = nullptr;
  link::Progress progress_;
  bool is_serving_ = false;
  // Owned by `leaders_`.
  ShardLeader* leader_ = nullptr;
  std::optional<StorePurger> purger_;
};

}  // namespace subspace
