#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "common/task_scope.h"
#include "common/timer.h"

namespace subspace {

// How long output may wait for other output to share its frame.
enum class Urgency {
  kImmediate,  // replies and landings: the end of this loop iteration
  kEarlyChat,  // chat messages with so many readers that the sends themselves take a while
  kChat,       // chat messages, which have already passed two logs
  kDelivery,   // clock changes and other output without a deadline of its own
  kKeepalive,  // a sign of life while a request is unanswered
  kBroadcast,  // messages of very large channels
};

class FrameScheduler;

// A connection as the scheduler sees it. Destroying it unschedules it.
class FrameSender {
 public:
  explicit FrameSender(FrameScheduler& scheduler);
  FrameSender(const FrameSender&) = delete;
  FrameSender& operator=(const FrameSender&) = delete;
  virtual ~FrameSender();

  virtual void send_frame() = 0;
  // Each is called for a whole batch before the next, so that the cache misses of its senders
  // overlap: first for what the sender points to, then for what that points to.
  virtual void prefetch_direct_state() const {}
  virtual void prefetch_indirect_state() const {}
  // Then once for each level of Viewer::prefetch_output().
  virtual void prefetch_view_state(int /*level*/) const {}

 private:
  friend class FrameScheduler;

  FrameScheduler& scheduler_;
  uint32_t index_;
};

// Decides when each connection writes. Sends are the server's largest cost, so a connection has one
// deadline, the earliest that its pending output allows, and one frame carries all of it. The
// deadlines are an array that is scanned, because a queue's links would each be a cache miss.
class FrameScheduler {
 public:
  FrameScheduler(EventLoop& loop, Duration delivery_delay, Duration broadcast_delay);

  void schedule_frame(const FrameSender& sender, Urgency urgency);
  // For output that has already used `age` of the delivery delay on its way to this gateway. A
  // negative `age` is the time until its wait starts.
  void schedule_delivery(const FrameSender& sender, Duration age);

 private:
  friend class FrameSender;

  // Deadlines below any other, of the senders in the queues of the same name.
  static constexpr MonotonicTime kImmediate = MonotonicTime::min();
  static constexpr MonotonicTime kDue = kImmediate + 1ns;
  static constexpr MonotonicTime kUnscheduled = MonotonicTime::max();

  void lower_deadline(uint32_t index, Duration delay);
  void send_immediate_frames();
  void send_due_frames();
  void collect_due_senders(MonotonicTime now);
  // Skips the entries whose deadline is no longer `deadline`.
  void send_batch(std::deque<uint32_t>& queue, MonotonicTime deadline);
  void start_timer(MonotonicTime now);

  EventLoop& loop_;
  const Duration delivery_delay_;
  const Duration broadcast_delay_;
  // Parallel.
  std::vector<FrameSender*> senders_;
  std::vector<MonotonicTime> deadlines_;
  std::vector<uint32_t> free_indexes_;
  std::deque<uint32_t> immediate_queue_;
  std::deque<uint32_t> due_queue_;
  bool is_flush_posted_ = false;
  // No sender outside the queues has an earlier deadline.
  MonotonicTime scan_time_ = kUnscheduled;
  MonotonicTime expected_slice_time_;
  Timer timer_;
  TaskScope tasks_;
};

}  // namespace subspace
