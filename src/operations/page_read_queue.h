#pragma once

#include "common/task_scope.h"
#include "common/timer.h"
#include "operations/page_admission.h"
#include "shard_link/listeners.h"
#include "subspace/v1/settings.pb.h"

namespace subspace {

// Limits the number of pages that one node reads for operators at a time, because each can take
// megabytes. A read that waits for request_timeout_ms gets UNAVAILABLE.
class PageReadQueue {
 public:
  // Of pages that are large, or of unknown size.
  static constexpr size_t kMaxRunningCount = 8;

  PageReadQueue(EventLoop& loop, const v1::Settings& settings)
      : loop_(loop), settings_(settings), timer_(loop, [this] { start_reads(); }), tasks_(loop) {}

  // May call `start` before it returns.
  void add_read(Callback<void(ReplyCallback)> start, ReplyCallback on_reply);

 private:
  struct Read {
    Callback<void(ReplyCallback)> start;
    ReplyCallback on_reply;
  };

  void start_reads();

  EventLoop& loop_;
  const v1::Settings& settings_;
  PageAdmission<Read> reads_{kMaxRunningCount};
  Timer timer_;
  TaskScope tasks_;
};

}  // namespace subspace
