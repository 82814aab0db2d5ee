#include "shard_link/shard_replica.h"

namespace subspace {

ShardReplica::~ShardReplica() {
  set_leading(false);
  set_serving(false);
}

void ShardReplica::start(Replica& replica, LogIndex index, ClusterTime time) {
  replica_ = &replica;
  // A follower measures its lag against it.
  replica.set_idle_interval(context_.options.idle_interval);
  progress_ = {index, time};
  shard_->start(context_.history, time);
  purger_.emplace(context_.loop, context_.store, shard_->get_context().shard,
                  context_.options.purge_interval, shard_->get_chat().get_redaction_count());
  on_role_change();
}

Status ShardReplica::apply(LogIndex index, ClusterTime time,
                           std::span<const std::string_view> commands) {
  progress_ = {index, time};
  SUBSPACE_RETURN_IF_ERROR(shard_->apply_entry(time, commands));
  shard_->get_history().finish_entry();
  if (leader_ != nullptr) leader_->schedule_flush();
  return absl::OkStatus();
}

void ShardReplica::on_role_change() {
  // A new term may follow the last one directly, and its commands must not follow lost ones.
  set_leading(false);
  set_serving(replica_->is_serving());
  set_leading(replica_->is_leader());
}

void ShardReplica::set_leading(bool is_leading) {
  if (is_leading == (leader_ != nullptr)) return;
  if (is_leading) {
    auto leader = std::make_unique<ShardLeader>(context_, *shard_, *replica_, progress_);
    leader_ = leader.get();
    leaders_[get_shard_id()] = std::move(leader);
  } else {
    leader_ = nullptr;
    leaders_.erase(get_shard_id());
  }
}

void ShardReplica::set_serving(bool is_serving) {
  if (std::exchange(is_serving_, is_serving) == is_serving) return;
  is_serving ? shard_->get_history().start_serving(*this) : shard_->get_history().stop_serving();
}

Checkpoint ShardReplica::begin_checkpoint() {
  Checkpoint checkpoint = shard_->begin_checkpoint();
  checkpoint.on_written = [this, on_written = std::move(checkpoint.on_written),
                           redaction_count = shard_->get_chat().get_redaction_count()]() mutable {
    on_written();
    purger_->set_stored_redaction_count(redaction_count);
    const ShardContext& context = shard_->get_context();
    if (context.settings_state.get_chat_expiry_time(context.now)) purger_->enable_chat_expiry();
  };
  return checkpoint;
}

ClusterTime ShardReplica::get_resolved_time() const {
  return shard_->get_locks().get_resolved_time();
}

std::vector<VesselIntent> ShardReplica::list_intents() const {
  return shard_->get_locks().list_intents();
}

void ShardReplica::pass_read_barrier(Callback<void(bool)> on_done) {
  replica_->pass_read_barrier(std::move(on_done));
}

}  // namespace subspace
