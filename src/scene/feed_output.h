#pragma once

#include <span>

#include "cluster/paced_send_queue.h"
#include "feed/run_format.h"
#include "scene/server_context.h"

namespace subspace {

// Collects the next FeedUpdate of one feed.
class FeedOutput {
 public:
  // `on_flush_due` completes the update and calls send(). It never runs within a log entry.
  FeedOutput(FeedServerContext& context, NodeId gateway, uint64_t feed_id, Task on_flush_due);

  // The reference is valid until the next call of add_run() or send().
  internal::FeedUpdate& get_update();
  void add_run(const RunHeader& header, std::span<const VersionPtr> versions,
               bool has_attributes = true);

  // At the end of this loop iteration, for what a landing may be waiting for.
  void request_flush();
  // Within a few milliseconds, so that writes share a send.
  void request_batched_flush();

  bool is_empty() const { return runs_.empty() && message_.updates().empty(); }
  // While true, bulk work should wait.
  bool is_congested() const;
  void run_when_uncongested(Task task) { paced_tasks_.run_when_uncongested(std::move(task)); }
  void send();

 private:
  FeedServerContext& context_;
  NodeId gateway_;
  uint64_t feed_id_;
  Task on_flush_due_;
  internal::FeedClientMessage message_;
  // Those of `message_`, until it is sent.
  std::string runs_;
  bool is_flush_posted_ = false;
  Timer batch_timer_;
  PacedSendQueue paced_tasks_;
  TaskScope scope_;
};

}  // namespace subspace
