#pragma once

#include <deque>

#include "common/timer.h"

namespace subspace {

// Runs tasks that send bulk data to one peer, in order, and only while its link is not congested.
// The caller bounds the number of tasks.
class PacedSendQueue {
 public:
  PacedSendQueue(EventLoop& loop, Callback<bool()> is_congested);

  // May run `task` within this call. A task must not destroy the queue.
  void run_when_uncongested(Task task);

 private:
  void run_tasks();

  Callback<bool()> is_congested_;
  std::deque<Task> tasks_;
  Timer poll_timer_;
};

}  // namespace subspace
