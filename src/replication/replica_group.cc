// The consensus half of ReplicaGroup; replica_group_storage.cc has the rest.
#include "replication/replica_group.h"

#include "common/log.h"
#include "common/overloaded.h"
#include "common/path_counter.h"
#include "replication/snapshot_sender.h"

namespace subspace {
namespace {

// The term of entry 1, which has no leader.
constexpr Term kBootstrapTerm{1};
constexpr ClusterTime kBeforeAllEntries{-1};

RaftOptions make_raft_options(const ReplicaHostContext& host) {
  return {.heartbeat_ticks = host.convert_to_ticks(host.options.heartbeat_interval),
          .election_ticks = host.convert_to_ticks(host.options.election_timeout),
          .max_inflight_bytes = host.options.max_inflight_bytes,
          .max_uncommitted_bytes = host.options.max_uncommitted_bytes};
}

ReplicaRole get_replica_role(const Raft& raft, NodeId local_node) {
  if (raft.is_recovering()) return ReplicaRole::kRecovering;
  if (raft.get_role() == RaftRole::kLeader) return ReplicaRole::kLeader;
  if (raft.get_role() != RaftRole::kFollower) return ReplicaRole::kCandidate;
  const bool is_voter = raft.get_log().get_configuration().is_voter(local_node);
  return is_voter ? ReplicaRole::kFollower : ReplicaRole::kLearner;
}

// Commit indexes, heartbeats and reads do not justify a frame of their own.
bool is_urgent(const RaftMessage& message, bool follows_sync) {
  const Overloaded rules{[](const AppendRequest& request) { return !request.entries.empty(); },
                         [&](const AppendResponse&) { return follows_sync; },
                         [](const ReadIndexRequest&) { return false; },
                         [](const ReadIndexResponse&) { return false; },
                         [](const auto&) { return true; }};
  return std::visit(rules, message.body);
}

}  // namespace

ReplicaGroup::ReplicaGroup(ReplicaHostContext& host, SnapshotSender& snapshot_sender, ShardId shard,
                           StoredReplica stored, Origin origin)
    : host_(host),
      snapshot_sender_(snapshot_sender),
      shard_(shard),
      record_(std::move(stored.record)),
      hard_state_(stored.hard_state),
      raft_(make_raft_options(host),
            {.local_node = host.network.get_local_node(),
             .incarnation = host.loop.generate_random(),
             .member_hint = record_.member_hint,
             .is_bootstrap_member = origin == Origin::kBootstrap,
             .hard_state = hard_state_,
             .snapshot = record_.checkpoint,
             .entries = std::move(stored.entries),
             .defers_recovery_alone = static_cast<bool>(host.may_recover_alone)}),
      log_writer_(*host.log, shard),
      scope_(host.loop) {
  const RaftLog& log = raft_.get_log();
  host_.clock.raise_to(log.get_last_time());
  if (origin == Origin::kBootstrap) {
    is_preferred_bootstrap_member_ = record_.member_hint.front() == host_.network.get_local_node();
    // A restored backup is in no entry, so an empty replica must never replay from entry 1.
    record_.checkpoint = log.get_snapshot_metadata(log.get_last_index());
    raft_.on_snapshot_installed(record_.checkpoint);
  }
  if (!stored.has_base || log.get_last_index() == get_checkpoint_index()) {
    rewrite_log_after(get_checkpoint_index());
  }
  is_created_ = origin == Origin::kDisk;
  if (is_created_) {
    load_at_startup();
  } else {
    create_record();
  }
}

void ReplicaGroup::on_tick() {
  if (!is_created_) return;
  if (raft_.can_recover_alone() && host_.may_recover_alone()) raft_.recover_alone();
  raft_.tick(host_.clock.get_time());
  // Repeated, because the other bootstrap members may not have created the group yet.
  if (is_preferred_bootstrap_member_ && raft_.get_term() == kBootstrapTerm) raft_.start_election();
  if (driver_) driver_->on_tick();
  if (!spill_.is_empty()) spill_.read_ahead(raft_.list_sent_indexes());
  if (host_.tick_count % host_.convert_to_ticks(host_.options.election_timeout) == 0) {
    if (is_damaged_ || is_disk_slow()) give_up_leadership();
    if (is_damaged_ && has_remote_leader()) request_snapshot();
  }
  host_.schedule_group(shard_);
}

void ReplicaGroup::on_message(RaftMessage message) {
  // What remains is a heartbeat, and the leader resends the entries as after any message loss.
  auto* append = std::get_if<AppendRequest>(&message.body);
  if (append && !append->entries.empty() && !can_append_entries(append->entries)) {
    append->entries.clear();
  }
  raft_.step(std::move(message), host_.clock.get_time());
  host_.schedule_group(shard_);
}

bool ReplicaGroup::can_append_entries(std::span<const RaftEntry> entries) {
  if (host_.is_log_full()) return false;
  size_t byte_count = 0;
  for (const RaftEntry& entry : entries) byte_count += entry.get_data().size();
  if (host_.log_budget.can_append(log_usage_, byte_count, driver_ && !is_damaged_)) return true;
  ++host_.counters.log_budget_waits;
  return false;
}

void ReplicaGroup::propose_entry() {
  if (!driver_ || !driver_->can_propose_entry()) return;
  driver_->propose_entry();
  execute_output();
}

size_t ReplicaGroup::apply_entries(size_t max_bytes) {
  if (!driver_) return 0;
  // A group that waits for the budget tries again at the next tick.
  const std::optional<ClusterTime> max_time =
      host_.log_budget.can_apply(log_usage_) ? capture_time_ : kBeforeAllEntries;
  const size_t applied_bytes = driver_->apply_entries(max_bytes, max_time);
  if (driver_->get_applied_index() < raft_.get_applicable_index() &&
      !(max_time && driver_->is_next_entry_after(*max_time))) {
    host_.schedule_group(shard_);
  }
  if (driver_->can_propose_entry()) host_.request_round(RoundCause::kOther);
  // The state machine may just have removed its own replica.
  if (host_.find_group(shard_) != this) return applied_bytes;
  driver_->complete_read_barriers();
  if (capture_time_) advance_capture();
  if (!is_store_busy_ && !is_damaged_ && driver_->needs_checkpoint()) start_checkpoint();
  return applied_bytes;
}

void ReplicaGroup::execute_output() {
  // The state machine may just have removed its own replica, and a successor owns the shard's log.
  if (!is_created_ || host_.find_group(shard_) != this) return;
  raft_.take_output(output_);
  update_log_usage();
  if (output_.write_id != 0) {
    host_.clock.raise_to(raft_.get_log().get_last_time());
    if (output_.log_reset_index)
      log_writer_.append_base(record_.replica_id, *output_.log_reset_index);
    for (const RaftEntry& entry : output_.entries) log_writer_.append_entry(entry);
    if (output_.hard_state) {
      hard_state_ = *output_.hard_state;
      log_writer_.append_hard_state(hard_state_);
    }
    // A sole voter has no peer that would notice if the end of its log were lost.
    if (raft_.get_log().get_configuration().voters.size() == 1) host_.log->request_end_marker();
    host_.log->commit(scope_.guard([this, write_id = output_.write_id] {
      raft_.on_persisted(write_id);
      has_unreported_sync_ = true;
      host_.schedule_synced_group(shard_);
    }));
  }
  for (const RaftMessage& message : output_.messages) {
    host_.outbox.add_message(shard_, message, is_urgent(message, has_unreported_sync_));
  }
  has_unreported_sync_ = false;
  for (const NodeId peer : output_.snapshot_recipients) {
    snapshot_recipients_[peer] = get_checkpoint_index();
    snapshot_sender_.send_snapshot(
        shard_, peer, scope_.guard([this, peer] { raft_.on_snapshot_finished(peer); }));
  }
  if (driver_) driver_->record_read_results(output_.reads);
}

// If no follower has stored more than this replica, their disks are as slow and resigning is
// futile.
bool ReplicaGroup::is_disk_slow() const {
  const LogIndex durable_index = raft_.get_match_index(host_.network.get_local_node());
  return host_.log->get_sync_age() > host_.options.slow_disk_timeout &&
         std::ranges::any_of(list_followers(), [&](NodeId node) {
           return raft_.get_match_index(node) > durable_index;
         });
}

// Tries a transfer first, which costs no election timeout. A sole voter has nobody to yield to.
void ReplicaGroup::give_up_leadership() {
  std::vector<NodeId> voters = raft_.get_log().get_configuration().voters;
  std::erase(voters, host_.network.get_local_node());
  if (raft_.get_role() != RaftRole::kLeader || voters.empty()) return;
  SUBSPACE_COUNT_PATH("leader_resigned_for_disk");
  log_warning("shard {}: giving up leadership because {}", shard_,
              is_damaged_ ? "the replica is damaged" : "a sync has exceeded slow_disk_timeout");
  if (is_damaged_) {
    // With a fixed successor, two damaged replicas would exchange the leadership for ever.
    const auto offset = static_cast<ptrdiff_t>(host_.loop.generate_random() % voters.size());
    std::ranges::rotate(voters, voters.begin() + offset);
  } else {
    voters = {
        std::ranges::max(voters, {}, [this](NodeId node) { return raft_.get_match_index(node); })};
  }
  const auto start_transfer = [this](NodeId node) { return transfer_leadership(node).ok(); };
  const bool has_tried_transfer =
      std::exchange(resignation_term_, raft_.get_term()) == raft_.get_term();
  if (has_tried_transfer || std::ranges::none_of(voters, start_transfer)) raft_.step_down();
}

bool ReplicaGroup::has_remote_leader() const {
  return raft_.get_leader() != NodeId() && raft_.get_role() != RaftRole::kLeader;
}

std::vector<NodeId> ReplicaGroup::list_followers() const {
  if (raft_.get_role() != RaftRole::kLeader) return {};
  std::vector<NodeId> members = raft_.get_log().get_configuration().get_members();
  std::erase(members, host_.network.get_local_node());
  return members;
}

void ReplicaGroup::set_member_hint(std::vector<NodeId> nodes) {
  record_.member_hint = nodes;
  raft_.set_member_hint(std::move(nodes));
}

bool ReplicaGroup::reconfigure(std::span<const NodeId> voters, uint64_t placement_version) {
  // A leader that departs starts a transfer. Any other must keep its entries within the rounds.
  const bool is_departing = std::ranges::count(voters, host_.network.get_local_node()) == 0;
  if (driver_ && is_departing) driver_->propose_entry();
  if (raft_.reconfigure(voters, placement_version, host_.clock.get_time())) return true;
  if (is_leader()) host_.schedule_group(shard_);
  return false;
}

void ReplicaGroup::suspend_voters(absl::FunctionRef<bool(NodeId)> is_absent) {
  for (const NodeId node : list_followers()) {
    if (!raft_.get_log().get_configuration().can_suspend(node) || !is_absent(node)) continue;
    raft_.suspend_voter(node, host_.clock.get_time());
    host_.schedule_group(shard_);
  }
}

Status ReplicaGroup::transfer_leadership(NodeId node) {
  if (raft_.get_role() != RaftRole::kLeader) {
    return absl::FailedPreconditionError(
        fmt::format("node {} does not lead shard {}", host_.network.get_local_node(), shard_));
  }
  if (driver_) driver_->propose_entry();
  host_.schedule_group(shard_);
  if (node == raft_.get_leader() || raft_.transfer_leadership(node)) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("node {} is not an up-to-date voter of shard {}", node, shard_));
}

void ReplicaGroup::stop_serving() {
  if (driver_) driver_->stop_serving();
  host_.schedule_group(shard_);
}

void ReplicaGroup::override_restart_rule() {
  for (const NodeId node : raft_.get_awaited_nodes()) {
    log_warning("shard {}: recovering without node {} on the operator's command", shard_, node);
    raft_.recover_without(node);
  }
}

GroupStatus ReplicaGroup::get_status() const {
  const RaftLog& log = raft_.get_log();
  const RaftConfiguration& configuration = log.get_configuration();
  GroupStatus status{.shard = shard_,
                     .is_damaged = is_damaged_,
                     .is_recovering = raft_.is_recovering(),
                     .is_recovering_voter = raft_.is_recovering_voter(),
                     .term = raft_.get_term(),
                     .voters = configuration.voters,
                     .learners = configuration.learners,
                     .placement_version = configuration.placement_version,
                     .is_membership_change_pending = configuration.index > log.get_commit_index(),
                     .last_index = log.get_last_index(),
                     .commit_index = log.get_commit_index(),
                     .checkpoint_index = get_checkpoint_index(),
                     .awaited_nodes = raft_.get_awaited_nodes()};
  if (raft_.get_leader() != NodeId()) status.leader = raft_.get_leader();
  if (driver_) {
    status.role = get_replica_role(raft_, host_.network.get_local_node());
    status.is_serving = driver_->is_serving();
    status.applied_index = driver_->get_applied_index();
    status.applied_time = driver_->get_applied_time();
  }
  for (const NodeId node : list_followers()) {
    const LogIndex match_index = raft_.get_match_index(node);
    status.followers.push_back(
        {.node = node,
         .match_index = match_index,
         .lag_entries = std::max(status.commit_index, match_index).value - match_index.value,
         .is_receiving_snapshot = snapshot_sender_.is_sending(shard_, node)});
  }
  return status;
}

}  // namespace subspace
