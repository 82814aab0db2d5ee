#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "common/deadline_table.h"
#include "common/task_scope.h"
#include "common/timer.h"
#include "view/viewer.h"

namespace subspace {

// How long output may wait for other output to share its frame.
enum class Urgency {
  kImmediate,  // replies and landings: the end of this loop iteration
  kDelivery,   // clock changes and other output without a deadline of its own
  kKeepalive,  // a sign of life while a request is unanswered
};

struct DeadlineSeries {
  MonotonicTime get_deadline(size_t index) const {
    return latest - static_cast<int64_t>(index) * spacing;
  }

  MonotonicTime latest;
  Duration spacing;
};

class FrameScheduler;

// A connection as the scheduler sees it. Destroying it unschedules it.
class FrameSender {
 public:
  explicit FrameSender(FrameScheduler& scheduler);
  FrameSender(const FrameSender&) = delete;
  FrameSender& operator=(const FrameSender&) = delete;
  virtual ~FrameSender();

  uint32_t get_sender_index() const { return index_; }

  // A batch assembles all its frames before it sends any, because a system call evicts the code and
  // the data of an assembly from the cache. `buffer` belongs to the sender until send_frame().
  virtual void assemble_frame(MonotonicTime /*now*/, std::string& /*buffer*/) {}
  virtual void send_frame(MonotonicTime now) = 0;
  // Each is called for a whole batch before the next, so that the cache misses of its senders
  // overlap: first for what the sender points to, then for what that points to.
  virtual void prefetch_direct_state() const {}
  virtual void prefetch_indirect_state() const {}
  // Then once for each level of Viewer::prefetch_output().
  virtual void prefetch_view_state(int /*level*/) const {}

 private:
  friend class FrameScheduler;

  FrameScheduler& scheduler_;
  const uint32_t index_;
};

// Decides when each connection writes. Sends are the server's largest cost, so a connection has one
// deadline, the earliest that its pending output allows, and one frame carries all of it.
class FrameScheduler {
 public:
  // `on_deadline_served` gets the time since each deadline but those of kFarUpdate, when its turn
  // comes.
  FrameScheduler(
      EventLoop& loop, Duration delivery_delay, Duration broadcast_delay,
      Callback<void(Duration)> on_deadline_served = [](Duration) {});

  void schedule_frame(const FrameSender& sender, Urgency urgency);
  void schedule_frame(const FrameSender& sender, MonotonicTime deadline);
  // A negative age is the time until the wait starts. Deliveries of kFarUpdate queue apart, so that
  // they delay no others.
  void schedule_delivery(uint32_t sender_index, const FrameRequest& request);
  // A hint that schedule_frame() follows.
  void prefetch_deadline(uint32_t sender_index) {
    near_queue_.get_senders().prefetch_deadline(sender_index);
  }
  DeadlineSeries spread_chat_deadlines(bool is_broadcast, size_t reader_count) const;

 private:
  friend class FrameSender;

  // The deadlines of one scheduling class. A sender has the same index in each.
  class DeadlineQueue {
   public:
    DeadlineQueue(FrameScheduler& scheduler, SchedulingClass scheduling_class);

    DeadlineTable<FrameSender>& get_senders() { return senders_; }
    void lower_deadline(uint32_t index, MonotonicTime deadline);

   private:
    std::vector<uint32_t>& get_bucket(MonotonicTime time);
    void collect_due_senders(MonotonicTime limit);
    void send_due_frames();
    void send_next_batch(MonotonicTime now);
    void start_timer();

    FrameScheduler& scheduler_;
    DeadlineTable<FrameSender> senders_;
    // Indexes and deadlines.
    std::deque<std::pair<uint32_t, MonotonicTime>> due_senders_;
    // A timing wheel with the indexes of the other senders, and a bucket per millisecond. The
    // viewers of one write stay adjacent. An entry is obsolete once its sender's deadline belongs
    // to another bucket.
    std::array<std::vector<uint32_t>, 512> buckets_;
    // No deadline in `buckets_` is earlier. MonotonicTime::max() if they are empty.
    MonotonicTime first_bucket_time_ = MonotonicTime::max();
    Timer timer_;
  };

  void send_immediate_frames();
  void send_batch(std::span<const uint32_t> indexes);

  EventLoop& loop_;
  const Duration delivery_delay_;
  const Duration broadcast_delay_;
  Callback<void(Duration)> on_deadline_served_;
  DeadlineQueue near_queue_{*this, SchedulingClass::kNearUpdate};
  DeadlineQueue far_queue_{*this, SchedulingClass::kFarUpdate};
  std::deque<uint32_t> immediate_queue_;
  // One for each sender of a batch.
  std::vector<std::string> frame_buffers_;
  bool is_flush_posted_ = false;
  TaskScope tasks_;
};

}  // namespace subspace
