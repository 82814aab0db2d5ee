#pragma once

#include <cstdint>
#include <optional>

#include <boost/container/flat_map.hpp>

#include "cluster/cluster_clock.h"
#include "common/ids.h"
#include "common/timer.h"
#include "common/token_bucket.h"
#include "replication/replication_options.h"

namespace subspace {

// kOther covers idle entries, commit indexes and reads.
enum class RoundCause { kCommand, kUpdate, kOther };

// Times a node's rounds and syncs, which cost the same whatever they carry. Cluster time is divided
// into slots of round_interval. A token bucket lets a quiet node start a round at once. Otherwise
// the round starts with a slot, so busy nodes send together and one sync covers all leaders.
//
// With a steady flow of updates, the loop coalesces its wake-ups between rounds. If commits are
// quick too, the node is at half rate: only a command starts a round in an odd slot. See
// journal/measurements/cost-per-node.md.
class RoundScheduler {
 public:
  RoundScheduler(EventLoop& loop, const ClusterClock& clock, const ReplicationOptions& options,
                 Task run_round);

  void request_round(RoundCause cause);
  // Whether messages without entries, as those of a read barrier, may leave now instead of with the
  // next round. They cost no sync, so a quiet node sends them at a higher rate.
  bool admit_early_send();

  // `leader`, which may be the local node, has sent entries.
  void record_entries(NodeId leader, bool is_local);
  // How long a sync should wait for the busy leaders whose entries of this round have not arrived.
  Duration get_sync_delay() const;

  // Whether record_progress() has any effect.
  bool is_round_open() const { return is_round_open_; }
  // The arguments cover all groups that the node leads, and its whole log.
  void record_progress(bool has_uncommitted_entry, bool has_unsynced_entry);

 private:
  // In which of the last 64 slots something happened.
  class SlotHistory {
   public:
    void mark_slot(int64_t slot) {
      bits_ = get_bits(slot) | 1;
      newest_slot_ = slot;
    }
    // Bit n stands for `slot` - n. `slot` is not before any marked one.
    uint64_t get_bits(int64_t slot) const {
      return slot - newest_slot_ < 64 ? bits_ << (slot - newest_slot_) : 0;
    }

   private:
    int64_t newest_slot_ = 0;
    uint64_t bits_ = 0;
  };

  struct SlotPosition {
    int64_t slot;
    Duration phase;
  };

  SlotPosition get_position() const;
  Duration get_delay_to_next_slot(SlotPosition position, bool skips_odd_slot) const;
  bool has_steady_updates(int64_t slot) const;
  bool is_at_half_rate(int64_t slot, MonotonicTime now) const;
  bool expects_entries(int64_t slot) const;
  void start_round();
  void finish_commit_measurement();
  void sample_utilization(MonotonicTime now);
  void set_coalescing_end_time(std::optional<MonotonicTime> time);

  EventLoop& loop_;
  const ClusterClock& clock_;
  const ReplicationOptions& options_;
  Task run_round_;
  MonotonicTime next_token_time_;
  TokenBucket<MonotonicTime> early_send_budget_;
  // When the pending round, or else the last one, was to start.
  MonotonicTime due_time_;
  boost::container::flat_map<NodeId, SlotHistory> entry_slots_by_leader_;
  SlotHistory update_slots_;

  MonotonicTime sample_time_;
  Duration sampled_busy_time_{};
  double utilization_ = 0;

  std::optional<MonotonicTime> coalescing_end_time_;
  bool is_round_open_ = false;
  // The due time of the local entries that are not committed yet.
  std::optional<MonotonicTime> commit_start_time_;
  // Pays for the time during which an arriving update would miss update_commit_target at half rate.
  TokenBucket<MonotonicTime> lateness_budget_;
  Timer timer_;
};

}  // namespace subspace
