// The half of ReplicaGroup that loads, checkpoints and replaces the replica's records.
#include "common/check.h"
#include "common/log.h"
#include "common/path_counter.h"
#include "replication/replica_group.h"
#include "replication/snapshot_installer.h"
#include "replication/snapshot_sender.h"
#include "subspace/internal/replication.pb.h"

namespace subspace {
namespace {

constexpr std::string_view kSpillFullReason = "the spill is at its limit of bytes or entries";

}  // namespace

void ReplicaGroup::create_record() {
  run_store_work(
      BackgroundQueue::kStore,
      [&store = host_.store, shard = shard_, record = record_] {
        WriteBatch batch;
        const bool is_empty = record.checkpoint.position.index == LogIndex();
        if (is_empty) erase_shard_records(batch, store, shard);
        put_replica_record(batch, shard, record);
        return store.write(batch);
      },
      [this](const Status& status) {
        if (!status.ok()) return host_.report_fatal_error(status);
        flush_new_record();
      });
}

// A separate task, so that the first flush covers all groups that were created together.
void ReplicaGroup::flush_new_record() {
  run_store_work(
      BackgroundQueue::kStore, [&store = host_.store] { return store.flush(); },
      [this](const Status& status) {
        if (!status.ok()) return host_.report_fatal_error(status);
        is_created_ = true;
        host_.schedule_group(shard_);
        load_state_machine();
      });
}

void ReplicaGroup::load_at_startup() {
  is_store_busy_ = true;
  host_.load_at_startup(shard_, scope_.guard([this](auto state_machine) {
    is_store_busy_ = false;
    if (host_.find_group(shard_) == this)
      start_state_machine(std::move(state_machine), /*is_after_snapshot=*/false);
  }));
}

void ReplicaGroup::load_state_machine(bool is_after_snapshot) {
  run_store_work(
      BackgroundQueue::kMaintenance,
      [load = host_.load_state_machine, &store = host_.store, shard = shard_] {
        return load(shard, store);
      },
      [this, is_after_snapshot](StatusOr<std::unique_ptr<StateMachine>> state_machine) {
        start_state_machine(std::move(state_machine), is_after_snapshot);
      });
}

void ReplicaGroup::start_state_machine(StatusOr<std::unique_ptr<StateMachine>> state_machine,
                                       bool is_after_snapshot) {
  // A snapshot leaves a corrupt block in its file, so no further one would help.
  if (absl::IsDataLoss(state_machine.status()) && !is_after_snapshot) {
    return mark_damaged(state_machine.status());
  }
  if (absl::IsDataLoss(state_machine.status())) host_.store.invalidate_if_corrupt();
  if (!state_machine.ok()) return host_.report_fatal_error(state_machine.status());
  driver_ = std::make_unique<StateMachineDriver>(host_, shard_, raft_, log_usage_,
                                                 *std::move(state_machine), record_.checkpoint);
  driver_->start(is_after_snapshot);
  host_.schedule_group(shard_);
}

void ReplicaGroup::unload_state_machine() {
  if (!driver_) return;
  // The next state machine must not lead a term in which this one has proposed.
  if (raft_.get_role() == RaftRole::kLeader) raft_.step_down();
  driver_->stop();
  driver_.reset();
}

// A damaged replica's checkpoint must not overtake the snapshot that it is receiving.
bool ReplicaGroup::can_start_checkpoint() const {
  return driver_ && !is_store_busy_ && !(is_damaged_ && has_remote_leader());
}

size_t ReplicaGroup::get_checkpointable_bytes() const {
  if (!can_start_checkpoint()) return 0;
  return raft_.get_log().count_bytes(get_checkpoint_index(), driver_->get_applied_index());
}

bool ReplicaGroup::checkpoint_and_rewrite_log(size_t max_retained_bytes) {
  // The rewritten log must not run ahead of hard_state_.
  if (is_created_) execute_output();
  const RaftLog& log = raft_.get_log();
  const LogIndex index =
      can_start_checkpoint() ? driver_->get_applied_index() : get_checkpoint_index();
  const bool can_rewrite =
      log.count_bytes(index, log.get_last_index()) <= host_.options.max_unsynced_bytes;
  const LogIndex retention_index = get_retention_index(index);
  const bool can_retain = retention_index >= spill_.get_last_index() &&
                          log.count_bytes(retention_index, index) <= max_retained_bytes;
  if (can_rewrite) rewrite_log_after(can_retain ? retention_index : index);
  start_checkpoint();
  return can_rewrite;
}

void ReplicaGroup::start_checkpoint() {
  if (!can_start_checkpoint()) return;
  ReplicaRecord record = record_;
  record.checkpoint = raft_.get_log().get_snapshot_metadata(driver_->get_applied_index());
  checkpointing_bytes_ = get_checkpointable_bytes();
  update_log_usage();
  Checkpoint changes = driver_->begin_checkpoint();
  run_store_work(
      BackgroundQueue::kStore,
      [&store = host_.store, shard = shard_, record, encode = std::move(changes.encode),
       needs_flush = host_.log_budget.record_checkpoint(checkpointing_bytes_)]() mutable {
        WriteBatch batch;
        if (encode) SUBSPACE_RETURN_IF_ERROR(encode(store, batch));
        put_replica_record(batch, shard, record);
        SUBSPACE_RETURN_IF_ERROR(store.write(batch));
        return needs_flush ? store.flush() : absl::OkStatus();
      },
      [this, checkpoint = record.checkpoint,
       on_written = std::move(changes.on_written)](const Status& status) mutable {
        finish_checkpoint(status, checkpoint, std::move(on_written));
      });
}

void ReplicaGroup::finish_checkpoint(const Status& status, const SnapshotMetadata& checkpoint,
                                     Task on_written) {
  checkpointing_bytes_ = 0;
  if (status.ok()) {
    record_.checkpoint = checkpoint;
    compact_log();
    if (on_written) on_written();
  } else if (absl::IsDataLoss(status)) {
    // The captured changes are lost, so the state machine restarts from the previous checkpoint.
    mark_damaged(status);
    unload_state_machine();
    execute_output();
    rewrite_log_after(get_checkpoint_index());
    load_state_machine();
  } else {
    host_.report_fatal_error(status);
  }
}

void ReplicaGroup::request_capture(ClusterTime time, CaptureCallback on_done) {
  capture_time_ = time;
  on_captured_ = std::move(on_done);
}

void ReplicaGroup::advance_capture() {
  if (!driver_ || is_store_busy_ || !driver_->is_next_entry_after(*capture_time_)) return;
  const ClusterTime time = *std::exchange(capture_time_, std::nullopt);
  start_checkpoint();
  scope_.run_in_background(
      BackgroundQueue::kStore,
      [&store = host_.store, shard = shard_, time,
       index = driver_->get_applied_index()]() -> StatusOr<std::unique_ptr<KeyValueReader>> {
        std::unique_ptr<KeyValueReader> view = store.create_snapshot();
        SUBSPACE_ASSIGN_OR_RETURN(const ReplicaRecord record, read_replica_record(*view, shard));
        if (record.checkpoint.position.index == index && record.checkpoint.time <= time)
          return view;
        return absl::AbortedError(fmt::format(
            "the replica of shard {} is damaged or was already past cluster time {}", shard, time));
      },
      std::move(on_captured_));
}

void ReplicaGroup::rewrite_log_after(LogIndex index) {
  const RaftLog& log = raft_.get_log();
  log_writer_.append_base(record_.replica_id, index);
  for (index = index + 1; index <= log.get_last_index(); index = index + 1) {
    log_writer_.append_entry(log.get_entry(index));
  }
  log_writer_.append_hard_state(hard_state_);
}

// Every replica keeps what the slowest member lacks, in case it comes to lead. A restored log loses
// its first entry, so that member's last entry is kept too.
LogIndex ReplicaGroup::get_retention_index(LogIndex checkpoint_index) const {
  const LogIndex replicated_index = raft_.get_replicated_index();
  const LogIndex base_index = raft_.get_log().get_base_index();
  if (replicated_index >= checkpoint_index) return checkpoint_index;
  return replicated_index > base_index ? LogIndex(replicated_index.value - 1) : base_index;
}

// A recipient whose later entries are dropped needs the next snapshot, perhaps for ever. Its match
// index rises only with the first heartbeat after the transfer.
void ReplicaGroup::update_snapshot_recipients() {
  const LogIndex base_index = raft_.get_log().get_base_index();
  const std::vector<NodeId> followers = list_followers();
  std::erase_if(snapshot_recipients_, [&](const auto& recipient) {
    const LogIndex match_index = raft_.get_match_index(recipient.first);
    return std::ranges::count(followers, recipient.first) == 0 ||
           match_index >= get_checkpoint_index() ||
           std::max(match_index, recipient.second) < base_index;
  });
  for (const NodeId follower : followers) {
    if (snapshot_sender_.is_sending(shard_, follower))
      snapshot_recipients_.try_emplace(follower, base_index);
  }
}

bool ReplicaGroup::has_snapshot_recipient() const {
  return std::ranges::any_of(snapshot_recipients_, [this](const auto& recipient) {
    return !snapshot_sender_.is_waiting(shard_, recipient.first);
  });
}

void ReplicaGroup::compact_log() {
  update_snapshot_recipients();
  const RaftLog& log = raft_.get_log();
  const LogIndex checkpoint_index = get_checkpoint_index();
  LogIndex index = get_retention_index(checkpoint_index);
  const bool is_lag_brief =
      index < checkpoint_index && raft_.get_replicated_index() >= log.get_base_index() &&
      log.get_last_time() - log.get_time(index + 1) < host_.options.link_failover_time;
  const size_t max_bytes = !snapshot_recipients_.empty() || is_lag_brief
                               ? host_.options.snapshot_retained_log_bytes
                               : host_.options.retained_log_bytes;
  if (raft_.get_replicated_index() >= log.get_base_index()) has_dropped_needed_entries_ = false;
  drop_entries_through(index, "every member has stored them");

  index = spill_.get_last_index();
  if (!spill_.is_empty() && !is_spill_useful()) {
    SUBSPACE_COUNT_PATH("spilled_log_expired");
    drop_spilled_entries("the spill has expired");
  }
  const auto exceeds_limit = [&] { return log.count_bytes(index, checkpoint_index) > max_bytes; };
  if (!exceeds_limit() || try_spill_retained_entries()) return;
  while (exceeds_limit()) index = index + 1;
  drop_entries_through(index, kSpillFullReason);
}

void ReplicaGroup::evict_retained_entries() {
  if (!try_spill_retained_entries()) drop_entries_through(get_checkpoint_index(), kSpillFullReason);
}

// A snapshot's recipient needs the later entries however long the transfer takes.
bool ReplicaGroup::is_spill_useful() const {
  const RaftLog& log = raft_.get_log();
  return has_snapshot_recipient() ||
         (!has_dropped_needed_entries_ &&
          host_.clock.get_time() - log.get_time(log.get_base_index() + 1) <
              host_.options.max_spilled_log_age);
}

ReplicaGroup::SpillPriority ReplicaGroup::get_spill_priority() const {
  if (has_snapshot_recipient()) return SpillPriority::kSnapshotRecipient;
  return is_leader() ? SpillPriority::kLeader : SpillPriority::kFollower;
}

// Drops the spills of lower priority, lowest first, until the retained entries fit the node's
// bounds. Returns whether they fit.
bool ReplicaGroup::reclaim_spill_capacity() {
  while (!spill_.can_spill_through(get_checkpoint_index())) {
    ReplicaGroup* lowest = this;
    for (const ShardId shard : host_.list_groups()) {
      ReplicaGroup* group = host_.find_group(shard);
      if (!group->spill_.is_empty() && group->get_spill_priority() < lowest->get_spill_priority())
        lowest = group;
    }
    if (lowest == this) return false;
    SUBSPACE_COUNT_PATH("spilled_log_preempted");
    lowest->drop_spilled_entries("a group of higher priority needs the spill's capacity");
  }
  return true;
}

bool ReplicaGroup::try_spill_retained_entries() {
  if (!is_spill_useful() || !reclaim_spill_capacity()) return false;
  spill_.spill_through(get_checkpoint_index());
  update_log_usage();
  return true;
}

void ReplicaGroup::drop_spilled_entries(std::string_view reason) {
  drop_entries_through(spill_.get_last_index(), reason);
}

void ReplicaGroup::drop_entries_through(LogIndex index, std::string_view reason) {
  if (index > raft_.get_log().get_base_index()) {
    for (const auto& [peer, snapshot_index] : snapshot_recipients_) {
      if (!is_leader() || snapshot_sender_.is_waiting(shard_, peer) ||
          std::max(raft_.get_match_index(peer), snapshot_index) >= index)
        continue;
      SUBSPACE_COUNT_PATH("snapshot_recipient_entries_dropped");
      log_warning(
          "shard {}: dropping the entries through index {}, which node {} needs after its "
          "snapshot, because {} ({} entries and {} bytes spilled, max_spilled_log_bytes is {})",
          shard_, index, peer, reason, host_.spill_usage.entry_count, host_.spill_usage.file_bytes,
          host_.options.max_spilled_log_bytes);
    }
    has_dropped_needed_entries_ |= index > raft_.get_replicated_index();
    raft_.compact_log(index);
  }
  spill_.discard_compacted_blocks();
  update_log_usage();
}

void ReplicaGroup::update_log_usage() {
  const RaftLog& log = raft_.get_log();
  const size_t uncommitted_bytes = log.count_bytes(log.get_commit_index(), log.get_last_index());
  host_.log_budget.update_usage(
      log_usage_,
      {.retained_bytes = log.count_bytes(spill_.get_last_index(), get_checkpoint_index()),
       .committed_bytes = log.count_bytes(get_checkpoint_index(), log.get_commit_index()),
       .checkpointing_bytes = checkpointing_bytes_,
       .uncommitted_bytes = uncommitted_bytes,
       .proposed_bytes = raft_.get_role() == RaftRole::kLeader ? uncommitted_bytes : 0});
}

bool ReplicaGroup::needs_snapshot(const SnapshotMetadata& snapshot) const {
  if (is_damaged_) return snapshot.position.index >= get_checkpoint_index();
  return snapshot.position.index > raft_.get_log().get_commit_index();
}

void ReplicaGroup::install_snapshot(const SnapshotMetadata& snapshot, Task on_installed) {
  SUBSPACE_CHECK(needs_snapshot(snapshot) && is_store_idle());
  unload_state_machine();
  ReplicaRecord record = record_;
  record.checkpoint = snapshot;
  continue_installation(
      std::make_shared<SnapshotInstaller>(host_.files, host_.store, shard_, record), snapshot,
      std::move(on_installed));
}

// A long history takes minutes to install, so the checkpoints of other groups run between slices.
void ReplicaGroup::continue_installation(const std::shared_ptr<SnapshotInstaller>& installer,
                                         const SnapshotMetadata& snapshot, Task on_installed) {
  constexpr size_t kChunksPerSlice = 32;
  run_store_work(
      BackgroundQueue::kStore,
      [installer, max_bytes = kChunksPerSlice * host_.options.snapshot_chunk_bytes] {
        return installer->install_slice(max_bytes);
      },
      [this, installer, snapshot,
       on_installed = std::move(on_installed)](const StatusOr<bool>& is_complete) mutable {
        if (!is_complete.ok()) return host_.report_fatal_error(is_complete.status());
        if (!*is_complete)
          return continue_installation(installer, snapshot, std::move(on_installed));
        SUBSPACE_COUNT_PATH("snapshot_installed");
        log_info("shard {}: installed a snapshot at index {}", shard_, snapshot.position.index);
        ++host_.counters.snapshots_installed;
        is_damaged_ = false;
        record_.checkpoint = snapshot;
        host_.clock.raise_to(snapshot.time);
        raft_.on_snapshot_installed(snapshot);
        spill_.discard_compacted_blocks();
        // The leader should learn the new match index before it ends the transfer.
        execute_output();
        host_.schedule_group(shard_);
        host_.log->commit(std::move(on_installed));
        load_state_machine(/*is_after_snapshot=*/true);
      });
}

void ReplicaGroup::mark_damaged(const Status& cause) {
  if (std::exchange(is_damaged_, true)) return;
  // The second report may come from a read that began before the first snapshot was installed.
  constexpr uint32_t kMaxRepairCount = 2;
  if (++damage_count_ > kMaxRepairCount && host_.store.invalidate_if_corrupt()) {
    return scope_.post([this, cause] { host_.report_fatal_error(cause); });
  }
  SUBSPACE_COUNT_PATH("replica_damaged");
  ++host_.counters.replicas_damaged;
  log_error("shard {}: the replica is damaged and needs a snapshot from a peer: {}", shard_,
            cause.ToString());
}

void ReplicaGroup::request_snapshot() {
  internal::SnapshotMessage message;
  message.set_shard(shard_.value);
  message.mutable_request();
  host_.outbox.send_snapshot_message(raft_.get_leader(), message);
}

}  // namespace subspace
