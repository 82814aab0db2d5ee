#include "replication/state_machine_driver.h"

#include "common/check.h"
#include "common/log.h"
#include "common/prefetch.h"
#include "replication/replica_group.h"

namespace subspace {
namespace {

constexpr Duration kDefaultIdleInterval = 1s;
// A replica lags once its last applied entry is older than the idle interval plus this.
constexpr Duration kLagMargin = 400ms;
// What applying an entry costs apart from its commands, as a number of command bytes.
constexpr size_t kEntryOverheadBytes = 128;

}  // namespace

StateMachineDriver::StateMachineDriver(ReplicaHostContext& host, ShardId shard, Raft& raft,
                                       const LogUsage& log_usage,
                                       std::unique_ptr<StateMachine> state_machine,
                                       const SnapshotMetadata& checkpoint)
    : host_(host),
      shard_(shard),
      raft_(raft),
      log_usage_(log_usage),
      applied_position_(checkpoint.position),
      applied_time_(checkpoint.time),
      min_serving_index_(raft.get_log().get_commit_index()),
      idle_ticks_(host.convert_to_ticks(kDefaultIdleInterval)),
      state_machine_(std::move(state_machine)),
      scope_(host.loop) {}

void StateMachineDriver::start(bool is_after_snapshot) {
  constexpr Duration kRestartLoadTimeout = 10s;
  if (!is_after_snapshot)
    load_deadline_tick_ = host_.tick_count + host_.convert_to_ticks(kRestartLoadTimeout);
  state_machine_->start(*this, applied_position_.index, applied_time_);
}

void StateMachineDriver::stop() { set_role(std::nullopt, false); }

bool StateMachineDriver::add_command(std::string_view command, RoundCause cause) {
  if (pending_commands_.size() + command.size() > host_.options.max_entry_bytes) {
    propose_full_entry();
  }
  if (!is_term_current() || !raft_.can_propose() || host_.is_log_full() ||
      command.size() > kMaxCommandBytes) {
    return false;
  }
  if (!host_.log_budget.can_propose(log_usage_, pending_commands_.size() + command.size(),
                                    command.size())) {
    ++host_.counters.log_budget_waits;
    return false;
  }
  if (pending_commands_.empty() || cause == RoundCause::kCommand) host_.request_round(cause);
  append_length_prefixed(pending_commands_, command);
  ++host_.counters.proposed_commands;
  is_entry_due_ = true;
  if (pending_commands_.size() >= host_.options.max_entry_bytes) propose_full_entry();
  return true;
}

void StateMachineDriver::propose_full_entry() {
  propose_entry();
  if (ReplicaGroup* group = host_.find_group(shard_)) group->update_log_usage();
  host_.schedule_group(shard_);
}

void StateMachineDriver::set_idle_interval(Duration interval) {
  idle_ticks_ = host_.convert_to_ticks(interval);
}

void StateMachineDriver::pass_read_barrier(Callback<void(bool)> on_done) {
  if (read_barriers_.get_size() >= host_.options.max_read_barriers) {
    scope_.post([on_done = std::move(on_done)]() mutable { on_done(false); });
    return;
  }
  const uint32_t timeout_ticks = host_.convert_to_ticks(host_.options.read_barrier_timeout);
  read_barriers_.add_barrier(raft_.request_read(), host_.tick_count + timeout_ticks,
                             std::move(on_done));
  host_.schedule_group(shard_);
}

void StateMachineDriver::request_rebuild(const Status& cause) {
  if (ReplicaGroup* group = host_.find_group(shard_)) group->mark_damaged(cause);
}

// Idle entries fall on multiples of the interval, so that all groups propose in the same round.
void StateMachineDriver::on_tick() {
  if (is_leader() && host_.tick_count % idle_ticks_ == 0 &&
      host_.tick_count - last_entry_tick_ > idle_ticks_ / 2) {
    is_entry_due_ = true;
  }
  update_lag();
}

// The limit halves while the replica lags, so that the announcement does not change at every tick.
void StateMachineDriver::update_lag() {
  const bool was_lagging = host_.router.is_lagging(shard_, host_.network.get_local_node());
  const Duration max_age = host_.options.tick_interval * idle_ticks_ + kLagMargin;
  const bool is_lagging =
      host_.clock.get_time() - applied_time_ > max_age / (was_lagging ? 2 : 1) ||
      (host_.tick_count >= load_deadline_tick_ && state_machine_->is_loading());
  if (is_lagging != was_lagging) host_.router.announce_lag(shard_, is_lagging);
}

bool StateMachineDriver::can_propose_entry() const {
  return is_entry_due_ && is_term_current() && raft_.can_propose();
}

// Commands that Raft cannot take now stay pending until the term ends. Dropping them earlier would
// let later commands of the same term commit without them.
void StateMachineDriver::propose_entry() {
  if (!can_propose_entry()) return;
  std::shared_ptr<const std::string> data;
  // The copy has no spare capacity, which the log would retain for many seconds.
  if (!pending_commands_.empty()) data = std::make_shared<const std::string>(pending_commands_);
  SUBSPACE_CHECK(raft_.propose(std::move(data), host_.clock.get_time()));
  trimmer_.record_use(pending_commands_);
  pending_commands_.clear();
  if (pending_commands_.capacity() > host_.options.max_entry_bytes / 4) {
    pending_commands_.shrink_to_fit();
  }
  is_entry_due_ = false;
  last_entry_tick_ = host_.tick_count;
  ++host_.counters.proposed_entries;
}

size_t StateMachineDriver::apply_entries(size_t max_bytes, std::optional<ClusterTime> max_time) {
  // A deposed leader must learn that before it applies its successor's entries.
  update_role();
  size_t applied_bytes = 0;
  while (applied_position_.index < raft_.get_applicable_index() && applied_bytes <= max_bytes) {
    if (max_time && is_next_entry_after(*max_time)) break;
    // A copy, because the state machine may append to the log.
    const RaftEntry entry(raft_.get_log().get_entry(applied_position_.index + 1));
    if (const Status status = apply_entry(entry); !status.ok()) {
      host_.report_fatal_error(
          {status.code(), fmt::format("shard {} cannot apply log entry {}: {}", shard_, entry.index,
                                      std::string(status.message()))});
      break;
    }
    applied_bytes += kEntryOverheadBytes + entry.get_data().size();
    update_role();
  }
  return applied_bytes;
}

bool StateMachineDriver::is_next_entry_after(ClusterTime time) const {
  return applied_position_.index < raft_.get_applicable_index() &&
         raft_.get_log().get_entry(applied_position_.index + 1).time > time;
}

void StateMachineDriver::record_read_results(std::span<const RaftReadResult> results) {
  for (const RaftReadResult& result : results) read_barriers_.record_result(result);
}

void StateMachineDriver::complete_read_barriers() {
  read_barriers_.complete_barriers(applied_position_.index, host_.tick_count);
}

Checkpoint StateMachineDriver::begin_checkpoint() {
  Checkpoint checkpoint = state_machine_->begin_checkpoint();
  if (checkpoint.on_written) checkpoint.on_written = scope_.guard(std::move(checkpoint.on_written));
  return checkpoint;
}

// Raft changes its role at any time, while the state machine is told only by apply_entries().
bool StateMachineDriver::is_term_current() const {
  return raft_.get_role() == RaftRole::kLeader && leader_term_ == raft_.get_term();
}

Status StateMachineDriver::apply_entry(const RaftEntry& entry) {
  decoded_commands_.clear();
  if (entry.type == RaftEntryType::kCommand) {
    // The entry arrived a round ago, and each length would be a cache miss of its own.
    prefetch_bytes(entry.get_data().data(), entry.get_data().size());
    for (ByteReader reader(entry.get_data()); !reader.is_empty();) {
      decoded_commands_.push_back(reader.read_length_prefixed());
    }
  }
  SUBSPACE_RETURN_IF_ERROR(state_machine_->apply(entry.index, entry.time, decoded_commands_));
  applied_position_ = entry.get_position();
  applied_time_ = entry.time;
  ++host_.counters.applied_entries;
  return absl::OkStatus();
}

void StateMachineDriver::update_role() {
  if (is_leader() && !is_term_current()) set_role(std::nullopt, is_serving_);
  const std::optional<LogIndex> catch_up_index = raft_.get_catch_up_index();
  if (raft_.get_role() == RaftRole::kLeader && applied_position_.term == raft_.get_term() &&
      applied_position_.index >= min_serving_index_) {
    set_role(raft_.get_term(), true);
  } else {
    // A departing replica is demoted just before it stops getting entries, and its readers must
    // move in between.
    const bool is_voter =
        raft_.get_log().get_configuration().is_voter(host_.network.get_local_node());
    set_role(std::nullopt,
             is_voter && can_serve_as_follower_ && catch_up_index &&
                 applied_position_.index >= std::max(*catch_up_index, min_serving_index_));
  }
}

void StateMachineDriver::set_role(std::optional<Term> leader_term, bool is_serving) {
  if (leader_term == leader_term_ && is_serving == is_serving_) return;
  log_debug("shard {}: term {}, is_leader {}, is_serving {}", shard_, raft_.get_term(),
            leader_term.has_value(), is_serving);
  if (leader_term) ++host_.counters.elections_won;
  leader_term_ = leader_term;
  is_serving_ = is_serving;
  pending_commands_.clear();
  is_entry_due_ = false;
  state_machine_->on_role_change();
  host_.router.announce_replica(shard_, raft_.get_term(), is_leader(), is_serving_);
}

}  // namespace subspace
