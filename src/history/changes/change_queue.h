#pragma once

#include <atomic>
#include <deque>
#include <string>
#include <vector>

#include "common/task_scope.h"
#include "history/heads/head_table.h"
#include "history/reads/store_state.h"

namespace subspace {

class HistoryReader;
class ReadableShard;

// The patch of `update` is in the batch, and only the size of its view is valid.
struct QueuedUpdate {
  ReadableShard* shard;
  HeadUpdate update;
  // The reader sets these two. Whether a later update of the entry has the same vessel and stamp,
  // so that this one is never in effect, and whether an earlier one has.
  bool is_overwritten = false;
  bool overwrites = false;
};

// What the writer of a node's history did in one iteration of its loop. It ends between entries.
struct ChangeBatch {
  struct Change {
    // How many of the batch's updates precede it.
    size_t update_count;
    Task apply;
  };

  // Updates are nearly all changes, so they take no allocation and share no pointer.
  std::vector<QueuedUpdate> updates;
  std::string patches;
  std::vector<Change> changes;
  // As of the end of the batch.
  StoreState store_state;
};

// The ordered queue from the loop that writes the history to one HistoryReader. It belongs to the
// former, and never makes it wait.
class ChangeQueue {
 public:
  // `on_overflow` runs between entries, whenever over `max_bytes` are queued.
  ChangeQueue(EventLoop& loop, HistoryReader& reader, size_t max_bytes,
              Callback<StoreState()> get_store_state, Task on_overflow);

  HistoryReader& get_reader() const { return reader_; }
  // Whether the reader has applied everything.
  bool is_drained() const { return !is_flush_posted_ && applied_count_ == submitted_count_; }
  // For how long the oldest batch that the reader has not applied has waited.
  Duration measure_delay() const;

  void push_update(ReadableShard& shard, const HeadUpdate& update);
  // `apply` runs on the reader's loop, and keeps about `byte_count` bytes alive until then.
  void push_change(Task apply, size_t byte_count = 0);
  // Sends at least the store's state.
  void schedule_flush();

 private:
  struct SubmittedBatch {
    MonotonicTime time;
    size_t byte_count;
  };

  void pace_reader();
  void flush_batch();

  EventLoop& loop_;
  HistoryReader& reader_;
  const size_t max_bytes_;
  Callback<StoreState()> get_store_state_;
  Task on_overflow_;
  ChangeBatch batch_;
  size_t change_bytes_ = 0;
  // The largest of the recent batches.
  size_t expected_update_count_ = 0;
  size_t expected_patch_bytes_ = 0;
  // When a batch last had updates.
  MonotonicTime update_time_;
  bool is_flush_posted_ = false;
  // The newest batches, which include all that the reader has not applied, and their total size.
  std::deque<SubmittedBatch> submitted_batches_;
  size_t submitted_bytes_ = 0;
  uint64_t submitted_count_ = 0;
  // The reader increments it.
  std::atomic<uint64_t> applied_count_ = 0;
  TaskScope scope_;
  TaskScope reader_scope_;
};

}  // namespace subspace
