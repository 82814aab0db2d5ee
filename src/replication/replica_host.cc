#include "replication/replica_host.h"

#include <algorithm>
#include <functional>
#include <map>

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>

#include "common/hash_map.h"
#include "common/log.h"
#include "common/path_counter.h"
#include "replication/absence_tracker.h"
#include "replication/checkpoint_scheduler.h"
#include "replication/disk_recovery.h"
#include "replication/replica_group.h"
#include "replication/round_scheduler.h"
#include "replication/snapshot_installer.h"
#include "replication/snapshot_receiver.h"
#include "replication/snapshot_sender.h"
#include "subspace/internal/replication.pb.h"

namespace subspace {
namespace {

// A group may apply this fraction of apply_slice_bytes even after others have used up the slice, so
// a replaying group cannot stall the ones that serve.
constexpr size_t kGuaranteedSliceDivisor = 32;

class MultiRaftHost final : public ReplicaHost, ReplicaHostContext, PeerHandler {
 public:
  MultiRaftHost(ReplicaHostDependencies dependencies, const ReplicationOptions& host_options)
      : ReplicaHostContext(std::move(dependencies), host_options),
        rounds_(loop, clock, options, [this] { run_round(); }),
        checkpoints_(*this),
        snapshot_sender_(*this),
        snapshot_receiver_(*this),
        group_timer_(loop, [this] { run_scheduled_groups(); }),
        tick_timer_(loop, [this] { on_tick(); }),
        scope_(loop) {}

  ~MultiRaftHost() override { network.set_handler(Service::kReplication, nullptr); }

  Status open_groups() {
    SUBSPACE_ASSIGN_OR_RETURN(auto disk,
                              recover_disk(files, store, network.get_local_node(), fenced_nodes));
    const auto on_failure = [this](const Status& error) { report_fatal_error(error); };
    SUBSPACE_ASSIGN_OR_RETURN(log,
                              WriteAheadLog::open(loop, files, options.log, disk.log, on_failure));
    for (auto& [shard, replica] : disk.replicas) {
      create_group(shard, std::move(replica), ReplicaGroup::Origin::kDisk);
    }
    network.set_handler(Service::kReplication, this);
    tick_timer_.start_periodic(options.tick_interval);
    return absl::OkStatus();
  }

  void add_founding_group(ShardId shard, std::vector<NodeId> voters) override {
    add_group(shard, std::move(voters), ReplicaGroup::Origin::kBootstrap);
  }

  void resume_founding(ShardId shard, std::vector<NodeId> founding_voters) override {
    const std::optional<GroupStatus> status = get_group_status(shard);
    if (!status || !status->is_recovering || status->last_index != LogIndex()) return;
    remove_group(shard);
    std::ranges::sort(founding_voters);
    const SnapshotMetadata checkpoint{
        .position = {Term(1), LogIndex(1)},
        .configuration = {.index = LogIndex(1), .voters = founding_voters}};
    create_group(shard,
                 {.record = {.replica_id = loop.generate_random(),
                             .checkpoint = checkpoint,
                             .member_hint = std::move(founding_voters)}},
                 ReplicaGroup::Origin::kJoining);
  }

  void add_recovering_group(ShardId shard, std::vector<NodeId> voter_hint) override {
    if (ReplicaGroup* group = find_group(shard))
      return group->set_member_hint(std::move(voter_hint));
    add_group(shard, std::move(voter_hint), ReplicaGroup::Origin::kJoining);
  }

  void remove_group(ShardId shard) override {
    if (!has_group(shard)) return;
    snapshot_receiver_.cancel_transfer(shard);
    detach_group(shard);
    scope_.run_in_background(
        BackgroundQueue::kStore,
        [&files = files, &store = store, shard] {
          // It exists only if an installation was in progress.
          files.remove_file(make_staged_snapshot_name(shard)).IgnoreError();
          WriteBatch batch;
          erase_shard_records(batch, store, shard);
          SUBSPACE_RETURN_IF_ERROR(store.write(batch));
          return store.flush();
        },
        [this](const Status& status) {
          if (!status.ok()) report_fatal_error(status);
        });
  }

  void rebuild_group(ShardId shard) override {
    if (ReplicaGroup* group = find_group(shard))
      group->mark_damaged(absl::DataLossError("a read failed its checksum"));
  }

  bool has_group(ShardId shard) const override { return groups_.contains(shard); }

  std::vector<ShardId> list_groups() const override {
    std::vector<ShardId> shards;
    for (const auto& [shard, group] : groups_) shards.push_back(shard);
    return shards;
  }

  std::optional<GroupStatus> get_group_status(ShardId shard) const override {
    const ReplicaGroup* group = find_group(shard);
    return group ? std::optional(group->get_status()) : std::nullopt;
  }

  ReplicationCounters get_counters() const override {
    ReplicationCounters totals = counters;
    totals.sent_batches = outbox.get_sent_batch_count();
    totals.log_syncs = log->get_sync_count();
    totals.log_bytes = log->get_synced_bytes();
    totals.log_sync_time = log->get_total_sync_time();
    return totals;
  }

  Duration get_log_sync_age() const override { return log->get_sync_age(); }
  size_t get_log_memory_bytes() const override { return log_budget.get_used_bytes(); }
  size_t get_max_log_memory_bytes() const override { return log_budget.get_max_used_bytes(); }

  bool reconfigure_group(ShardId shard, std::span<const NodeId> voters,
                         uint64_t placement_version) override {
    ReplicaGroup* group = find_group(shard);
    return group && group->reconfigure(voters, placement_version);
  }

  Status transfer_leadership(ShardId shard, NodeId node) override {
    SUBSPACE_ASSIGN_OR_RETURN(ReplicaGroup * group, get_group(shard));
    return group->transfer_leadership(node);
  }

  void stop_serving(ShardId shard) override {
    if (ReplicaGroup* group = find_group(shard)) group->stop_serving();
  }

  Status override_restart_rule(ShardId shard) override {
    SUBSPACE_ASSIGN_OR_RETURN(ReplicaGroup * group, get_group(shard));
    group->override_restart_rule();
    return absl::OkStatus();
  }

  void replace_lost_voter(NodeId node) override {
    for (const auto& [shard, group] : groups_) group->replace_lost_voter(node);
  }

  void prepare_restart(NodeId stopping_node) override {
    for (const auto& [shard, group] : groups_) {
      if (std::ranges::count(group->get_status().voters, stopping_node) == 0) continue;
      group->suspend_voters([this](NodeId node) { return !network.is_link_up(node); });
    }
  }

  void checkpoint_groups(Task on_done) override { checkpoints_.request_cycle(std::move(on_done)); }

  Status capture_state(ShardId shard, ClusterTime time, CaptureCallback on_done) override {
    SUBSPACE_ASSIGN_OR_RETURN(ReplicaGroup * group, get_group(shard));
    group->request_capture(time, std::move(on_done));
    return absl::OkStatus();
  }

 private:
  ReplicaGroup* find_group(ShardId shard) const override {
    const auto found = groups_.find(shard);
    return found == groups_.end() ? nullptr : found->second.get();
  }

  StatusOr<ReplicaGroup*> get_group(ShardId shard) const {
    if (ReplicaGroup* group = find_group(shard)) return group;
    return absl::NotFoundError(
        fmt::format("node {} has no replica of shard {}", network.get_local_node(), shard));
  }

  void add_group(ShardId shard, std::vector<NodeId> members, ReplicaGroup::Origin origin) {
    if (has_failed || has_group(shard)) return;
    // A node that has held a replica may have voted, so the restart rule applies to its next one.
    if (removed_shards_.contains(shard)) origin = ReplicaGroup::Origin::kJoining;
    create_group(
        shard,
        {.record = {.replica_id = loop.generate_random(), .member_hint = std::move(members)}},
        origin);
  }

  void create_group(ShardId shard, StoredReplica replica, ReplicaGroup::Origin origin) {
    ReplicaHostContext& context = *this;
    groups_.emplace(shard, std::make_unique<ReplicaGroup>(context, snapshot_sender_, shard,
                                                          std::move(replica), origin));
    log_budget.set_group_count(groups_.size());
  }

  // The query workers are idle until a replica serves.
  void load_at_startup(ShardId shard, LoadCallback on_loaded) override {
    ++startup_load_count_;
    scope_.run_in_background(
        BackgroundQueue::kRead,
        [load = load_state_machine, &store = store, shard] { return load(shard, store); },
        [this, on_loaded = std::move(on_loaded)](auto result) mutable {
          finished_startup_loads_.emplace_back(
              [on_loaded = std::move(on_loaded), result = std::move(result)]() mutable {
                on_loaded(std::move(result));
              });
          if (finished_startup_loads_.size() < startup_load_count_) return;
          for (Task& task : std::exchange(finished_startup_loads_, {})) task();
        });
  }

  // The group is destroyed later, because its state machine may be the caller.
  void detach_group(ShardId shard) {
    detached_groups_.push_back(std::move(groups_.at(shard)));
    groups_.erase(shard);
    log_budget.set_group_count(groups_.size());
    removed_shards_.insert(shard);
    scope_.post([this] {
      for (const auto& group : std::exchange(detached_groups_, {})) group->unload_state_machine();
    });
  }

  void report_fatal_error(const Status& error) override {
    if (std::exchange(has_failed, true)) return;
    SUBSPACE_COUNT_PATH("disk_failure_stopped_replicas");
    log_error("stopping all replicas: {}", error.ToString());
    network.set_handler(Service::kReplication, nullptr);
    tick_timer_.stop();
    for (const ShardId shard : list_groups()) detach_group(shard);
    scope_.post([error, on_error = std::move(on_fatal_error)]() mutable {
      if (on_error) on_error(error);
    });
  }

  void request_round(RoundCause cause) override { rounds_.request_round(cause); }

  void run_round() {
    const uint64_t entry_count = counters.proposed_entries;
    for (const auto& [shard, group] : groups_) group->propose_entry();
    if (counters.proposed_entries > entry_count)
      rounds_.record_entries(network.get_local_node(), /*is_local=*/true);
    outbox.send_batches();
    log->delay_syncs(rounds_.get_sync_delay());
  }

  void schedule_group(ShardId shard) override {
    if (scheduled_shards_.empty()) group_timer_.start(Duration::zero());
    scheduled_shards_.insert(shard);
  }

  void schedule_synced_group(ShardId shard) override {
    schedule_group(shard);
    if (std::exchange(is_group_run_posted_, true)) return;
    scope_.post([this] {
      is_group_run_posted_ = false;
      group_timer_.stop();
      run_scheduled_groups();
    });
  }

  // All output comes first, because other nodes are waiting for it.
  void run_scheduled_groups() {
    running_shards_.swap(scheduled_shards_);
    scheduled_shards_.clear();
    for (const ShardId shard : running_shards_) {
      if (ReplicaGroup* group = find_group(shard)) group->execute_output();
    }
    if (outbox.send_urgent_batches()) {
      if (rounds_.admit_early_send()) outbox.send_batches();
      request_round(RoundCause::kOther);
    }
    log->delay_syncs(rounds_.get_sync_delay());
    if (rounds_.is_round_open()) {
      const auto is_awaiting_commit = [](const auto& entry) {
        return entry.second->is_awaiting_commit();
      };
      rounds_.record_progress(std::ranges::any_of(groups_, is_awaiting_commit),
                              log->get_unsynced_bytes() > 0);
    }

    // The sync awaits other leaders' entries, which must not find the loop applying as a follower.
    const Duration sync_delay = rounds_.get_sync_delay();
    const bool is_sync_delayed = sync_delay > Duration();
    if (!is_sync_delayed) {
      running_shards_.merge(postponed_shards_);
      postponed_shards_.clear();
      apply_timer_.stop();
    } else if (!apply_timer_.is_running()) {
      apply_timer_.start(sync_delay);
    }
    const size_t guaranteed_bytes = options.apply_slice_bytes / kGuaranteedSliceDivisor;
    size_t remaining_bytes = options.apply_slice_bytes;
    for (const ShardId shard : running_shards_) {
      ReplicaGroup* group = find_group(shard);
      if (!group) continue;
      if (is_sync_delayed && !group->is_leader()) {
        postponed_shards_.insert(shard);
        continue;
      }
      const size_t applied_bytes =
          group->apply_entries(std::max(remaining_bytes, guaranteed_bytes));
      remaining_bytes -= std::min(remaining_bytes, applied_bytes);
    }
  }

  void on_tick() {
    ++tick_count;
    for (const auto& [shard, group] : groups_) group->on_tick();
    if (tick_count % convert_to_ticks(options.heartbeat_interval) == 0) suspend_absent_voters();
    snapshot_sender_.on_tick();
    snapshot_receiver_.on_tick();
    if (!groups_.empty()) enforce_log_budget();
  }

  void suspend_absent_voters() {
    const auto is_due = [this, now = loop.get_time()](NodeId node) {
      return absences_.is_suspension_due(node, now);
    };
    for (const auto& [shard, group] : groups_) group->suspend_voters(is_due);
  }

  void enforce_log_budget() {
    while (log_budget.has_excess_retention()) {
      // A snapshot whose later entries are dropped was sent in vain.
      ReplicaGroup& group = find_highest_group([](const ReplicaGroup& candidate) {
        const size_t byte_count = candidate.get_log_usage().retained_bytes;
        return std::pair(byte_count > 0 && !candidate.has_snapshot_recipient(), byte_count);
      });
      if (group.get_log_usage().retained_bytes == 0) break;
      SUBSPACE_COUNT_PATH("retained_log_evicted_for_budget");
      group.evict_retained_entries();
    }
    if (!log_budget.may_need_early_checkpoint()) return;
    ReplicaGroup& group = find_highest_group(&ReplicaGroup::get_checkpointable_bytes);
    if (!log_budget.needs_early_checkpoint(group.get_checkpointable_bytes())) return;
    SUBSPACE_COUNT_PATH("checkpoint_started_for_budget");
    group.start_checkpoint();
  }

  ReplicaGroup& find_highest_group(auto get_rank) const {
    return *std::ranges::max_element(groups_, {}, [&](const auto& entry) {
              return std::invoke(get_rank, *entry.second);
            })->second;
  }

  bool on_message(Endpoint sender, std::string_view message) override {
    const Status status = dispatch_message(sender.node, ByteReader(message));
    if (!status.ok())
      log_warning("invalid replication message from node {}: {}", sender.node, status.ToString());
    return status.ok();
  }

  void on_link_down(NodeId peer) override {
    absences_.on_link_down(peer, loop.get_time());
    // Groups with the same voters alternate in who campaigns first, or one node would win them all.
    std::map<std::vector<NodeId>, size_t> group_counts;
    for (const auto& [shard, group] : groups_) {
      group->on_link_down(peer, group_counts[group->get_status().voters]++);
    }
    snapshot_sender_.on_link_down(peer);
    snapshot_receiver_.on_link_down(peer);
  }

  void on_process_replaced(NodeId node) override {
    for (const auto& [shard, group] : groups_) group->on_process_replaced(node);
  }

  Status dispatch_message(NodeId sender, ByteReader reader) {
    const auto format = reader.read_big_endian<uint8_t>();
    switch (ReplicationMessageFormat{format}) {
      case ReplicationMessageFormat::kRaftBatch:
        return dispatch_raft_batch(sender, reader);
      case ReplicationMessageFormat::kSnapshot:
        return dispatch_snapshot_message(sender, reader.get_remainder());
    }
    return absl::InvalidArgumentError(fmt::format("message format {} is not supported", format));
  }

  Status dispatch_raft_batch(NodeId sender, ByteReader reader) {
    absences_.on_message(sender, loop.get_time());
    while (!reader.is_empty()) {
      const ShardId shard(reader.read_big_endian<uint16_t>());
      SUBSPACE_ASSIGN_OR_RETURN(RaftMessage message, decode_raft_message(sender, reader));
      if (ReplicaGroup* group = find_group(shard)) {
        const auto* append = std::get_if<AppendRequest>(&message.body);
        if (append && !append->entries.empty()) rounds_.record_entries(sender, /*is_local=*/false);
        group->on_message(std::move(message));
      } else if (const auto* request = std::get_if<RecoveryRequest>(&message.body)) {
        outbox.add_message(shard, {sender, Term(), RecoveryResponse{request->nonce}},
                           /*is_urgent=*/true);
        schedule_group(shard);
      }
    }
    return absl::OkStatus();
  }

  Status dispatch_snapshot_message(NodeId sender, std::string_view bytes) {
    internal::SnapshotMessage message;
    if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
        message.body_case() == internal::SnapshotMessage::BODY_NOT_SET) {
      return absl::InvalidArgumentError("SnapshotMessage is malformed");
    }
    if (message.has_chunk()) return snapshot_receiver_.on_chunk(sender, message);
    if (message.has_refusal()) snapshot_receiver_.on_refusal(sender, message);
    if (!message.has_request()) {
      snapshot_sender_.on_response(sender, message);
    } else if (const ShardId shard(message.shard()); has_group(shard)) {
      snapshot_sender_.send_snapshot(shard, sender, nullptr);
    }
    return absl::OkStatus();
  }

  RoundScheduler rounds_;
  AbsenceTracker absences_{network, options};
  CheckpointScheduler checkpoints_;
  SnapshotSender snapshot_sender_;
  SnapshotReceiver snapshot_receiver_;
  HashSet<ShardId> removed_shards_;
  boost::container::flat_map<ShardId, std::unique_ptr<ReplicaGroup>> groups_;
  std::vector<std::unique_ptr<ReplicaGroup>> detached_groups_;
  boost::container::flat_set<ShardId> scheduled_shards_;
  boost::container::flat_set<ShardId> running_shards_;
  boost::container::flat_set<ShardId> postponed_shards_;
  bool is_group_run_posted_ = false;
  Timer apply_timer_{loop, [this] { run_scheduled_groups(); }};
  Timer group_timer_;
  Timer tick_timer_;
  size_t startup_load_count_ = 0;
  std::vector<Task> finished_startup_loads_;
  TaskScope scope_;
};

Status validate_options(const ReplicationOptions& options) {
  const std::pair<std::string_view, int64_t> positive_options[] = {
      {"tick_interval", options.tick_interval.count()},
      {"checkpoint_interval", options.checkpoint_interval.count()},
      {"round_interval", options.round_interval.count()},
      {"max_round_burst", options.max_round_burst},
      {"snapshot_bytes_per_second", options.snapshot_bytes_per_second},
      {"max_outgoing_snapshots", options.max_outgoing_snapshots}};
  for (const auto& [name, value] : positive_options) {
    if (value <= 0)
      return absl::InvalidArgumentError(fmt::format("{} is {}, but must be positive", name, value));
  }
  if (options.sync_delay >= options.round_interval ||
      options.round_interval > options.heartbeat_interval) {
    return absl::InvalidArgumentError(fmt::format(
        "round_interval {} ms must exceed sync_delay {} ms and be at most {} ms",
        options.round_interval / 1ms, options.sync_delay / 1ms, options.heartbeat_interval / 1ms));
  }
  const Duration min_timeout = 2 * std::max(options.heartbeat_interval, options.tick_interval);
  if (options.election_timeout < min_timeout) {
    return absl::InvalidArgumentError(
        fmt::format("election_timeout {} ms is below two heartbeat intervals, {} ms",
                    options.election_timeout / 1ms, min_timeout / 1ms));
  }
  return absl::OkStatus();
}

}  // namespace

StatusOr<std::unique_ptr<ReplicaHost>> open_replica_host(ReplicaHostDependencies dependencies,
                                                         const ReplicationOptions& options) {
  SUBSPACE_RETURN_IF_ERROR(validate_options(options));
  auto host = std::make_unique<MultiRaftHost>(std::move(dependencies), options);
  SUBSPACE_RETURN_IF_ERROR(host->open_groups());
  return host;
}

}  // namespace subspace
