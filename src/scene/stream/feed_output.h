#pragma once

#include <array>
#include <deque>
#include <span>

#include "feed/flow_control.h"
#include "feed/run_format.h"
#include "scene/server_context.h"

namespace subspace {

// A kind of traffic. All lanes share one ordered stream, but each has its own credit, so that none
// can use up another's.
enum class Lane : uint8_t {
  kEvents,   // events
  kUpdates,  // updates, corrections, and the contacts of written vessels
  kLoads,    // scene loads, fetches, and what a barrier flushes
};

// Batches the output of one feed into FeedUpdates, and accounts for the credit that they use.
class FeedOutput {
 public:
  // `on_flush_due` completes the update and calls send_update(). It never runs within a log entry.
  FeedOutput(FeedServerContext& context, Endpoint gateway, uint64_t feed_id, Task on_flush_due);

  // Whether `lane` has used less than `window_count` windows. Without credit, a producer keeps its
  // work as state, and resumes after accept_credit().
  bool has_credit(Lane lane, size_t window_count = 1) const {
    // A landing would otherwise take a round trip per window on a feed that is idle.
    if (lane == Lane::kLoads &&
        get_unapplied_bytes(Lane::kEvents) + get_unapplied_bytes(Lane::kUpdates) <
            window_bytes_ / 2)
      window_count *= unapplied_bytes_.size();
    return get_unapplied_bytes(lane) < window_count * window_bytes_;
  }
  // Returns false if `credit` is malformed.
  bool accept_credit(const internal::FeedCredit& credit);
  // Whether output that needs no credit has filled the backlog. The feed must then end.
  bool has_overflowed() const;

  // The reference is valid until the next call of add_run() or send_update().
  internal::FeedUpdate& get_update();
  // The run is flushed within a few milliseconds, so that writes share a send.
  void add_run(Lane lane, const RunHeader& header, std::span<const VersionPtr> versions,
               bool has_attributes = true);
  void add_difference_run(Lane lane, std::string_view run);

  // At the end of this loop iteration, for what a landing may be waiting for.
  void request_flush();
  void request_batched_flush();

  bool is_empty() const { return runs_.empty() && message_.updates().empty(); }
  void send_update();
  // Overtakes the updates that wait.
  void send_lost_shard(ShardId shard);

 private:
  using LaneBytes = std::array<size_t, 3>;

  struct UnappliedUpdate {
    LaneBytes run_bytes{};
    size_t total_run_bytes = 0;
    // Empty once the update has been sent.
    std::string encoded;
  };

  size_t get_unapplied_bytes(Lane lane) const {
    return unapplied_bytes_[static_cast<size_t>(lane)];
  }
  // Returns the offset of the run in `runs_`.
  size_t begin_run();
  void end_run(Lane lane, size_t start, size_t version_count);
  void run_flush();
  bool can_send() const;
  void send_backlog();

  FeedServerContext& context_;
  Endpoint gateway_;
  uint64_t feed_id_;
  Task on_flush_due_;

  internal::FeedClientMessage message_;
  // Those of `message_`, until it is sent.
  std::string runs_;
  LaneBytes run_bytes_{};

  size_t window_bytes_ = kMinFeedWindowBytes;
  // In `runs_` and `unapplied_updates_`.
  LaneBytes unapplied_bytes_{};
  // The first `in_flight_count_` have been sent, and the rest are the backlog.
  std::deque<UnappliedUpdate> unapplied_updates_;
  size_t in_flight_count_ = 0;
  size_t in_flight_bytes_ = 0;
  size_t backlog_bytes_ = 0;

  bool is_flush_posted_ = false;
  Timer batch_timer_;
  Timer backlog_timer_;
  TaskScope scope_;
};

}  // namespace subspace
