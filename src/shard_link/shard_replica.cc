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
  if (is_serving_) context_.observer.on_entry_applied(get_shard_id());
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
  shard_->set_observer(is_serving ? &context_.observer : nullptr);
  if (is_serving) {
    context_.observer.on_shard_opened(get_shard_id(), *this);
  } else {
    context_.observer.on_shard_closed(get_shard_id());
  }
}

Checkpoint ShardReplica::begin_checkpoint() {
  Checkpoint checkpoint = shard_->begin_checkpoint();
  checkpoint.on_written = [this, on_written = std::move(checkpoint.on_written),
                           redaction_count = shard_->get_chat().get_redaction_count()]() mutable {
    on_written();
    purger_->set_stored_redaction_count(redaction_count);
  };
  return checkpoint;
}

ClusterTime ShardReplica::get_resolved_time() const {
  return shard_->get_locks().get_resolved_time();
}

bool ShardReplica::has_intents() const { return shard_->get_locks().get_lock_count() > 0; }

bool ShardReplica::has_intent(VesselId vessel) const {
  return shard_->get_locks().is_locked(vessel);
}

void ShardReplica::pass_read_barrier(Callback<void(bool)> on_done) {
  replica_->pass_read_barrier(std::move(on_done));
}

}  // namespace subspace
