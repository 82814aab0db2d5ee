#pragma once

#include <array>
#include <map>

#include <boost/intrusive/list.hpp>

#include "common/task_scope.h"
#include "common/timer.h"

namespace subspace {

// How long output may wait for other output to share its frame.
enum class Urgency {
  kImmediate,  // replies and landings: the end of this loop iteration
  kChat,       // chat messages, which have already passed two logs
  kDelivery,   // clock changes and other output without a deadline of its own
  kKeepalive,  // a sign of life while a request is unanswered
  kBroadcast,  // messages of very large channels
};

// A connection as the scheduler sees it. Destroying it unschedules it.
class FrameSender : public boost::intrusive::list_base_hook<
                        boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  virtual ~FrameSender() = default;
  virtual void send_frame() = 0;
  // Each is called for a whole batch before the next, so that the cache misses of its senders
  // overlap: first for what the sender points to, then for what that points to.
  virtual void prefetch_direct_state() const {}
  virtual void prefetch_indirect_state() const {}
  // Then once for each level of Viewer::prefetch_output().
  virtual void prefetch_view_state(int /*level*/) const {}

 private:
  friend class FrameScheduler;

  MonotonicTime deadline_;
};

// Decides when each connection writes. Sends are the server's largest cost, so a connection has one
// deadline, the earliest that its pending output allows, and one frame carries all of it.
class FrameScheduler {
 public:
  FrameScheduler(EventLoop& loop, Duration delivery_delay, Duration broadcast_delay);

  void schedule_frame(FrameSender& sender, Urgency urgency);
  // For output that has already used `age` of the delivery delay on its way to this gateway. A
  // negative `age` is the time until its wait starts.
  void schedule_delivery(FrameSender& sender, Duration age);

 private:
  using SenderList =
      boost::intrusive::list<FrameSender, boost::intrusive::constant_time_size<false>>;
  // By deadline, in whole milliseconds. A list may be empty.
  using Queue = std::map<MonotonicTime, SenderList>;

  void enqueue_sender(Queue& queue, FrameSender& sender, Duration delay);
  void send_immediate_frames();
  void send_due_frames();
  // Both send at most `max_count` frames, and return their count.
  static int send_frames(Queue& queue, MonotonicTime due_time, int max_count);
  static int send_batch(SenderList& senders, int max_count);
  void wake_at(MonotonicTime deadline, MonotonicTime now);

  EventLoop& loop_;
  // Indexed by Urgency.
  std::array<Duration, 5> delays_;
  SenderList immediate_senders_;
  Queue deliveries_;
  Queue broadcasts_;
  bool is_flush_posted_ = false;
  MonotonicTime wake_time_ = MonotonicTime::max();
  MonotonicTime expected_slice_time_;
  Timer timer_;
  TaskScope tasks_;
};

}  // namespace subspace
