#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/buffer_trimmer.h"
#include "common/task_scope.h"
#include "common/timer.h"
#include "storage/file_system.h"
#include "storage/log_recovery.h"

namespace subspace {

class SegmentWriter;

struct WriteAheadLogOptions {
  // A segment is closed by the first record that ends at or after this offset.
  uint64_t segment_bytes = uint64_t{16} << 20;
  // A new file is zero-filled this far ahead of its records, so most syncs change no metadata.
  uint64_t prewrite_bytes = uint64_t{256} << 10;
  // Released segments that are kept for reuse, if the log has recently needed as many.
  size_t max_spare_segments = 64;
  // All files are replaced this often and at each start, because they may hold redacted text.
  Duration purge_interval = 6h;
};

// An append-only byte log with group commit: everything appended while one sync is in progress
// becomes one record, which a crash keeps or drops as a whole. Used on the event loop.
class WriteAheadLog {
 public:
  // Continues after the last record that `recovery` read. Blocks. After a failed write or sync,
  // `on_failure` is called once and no commit ever completes. `files` must outlive the loop's
  // background work.
  static StatusOr<std::unique_ptr<WriteAheadLog>> open(EventLoop& loop, FileSystem& files,
                                                       const WriteAheadLogOptions& options,
                                                       const LogRecovery& recovery,
                                                       Callback<void(Status)> on_failure);

  // Callers encode directly at the end of this buffer, and change nothing before it.
  std::string& get_append_buffer() { return next_record_; }
  // Calls `on_durable` once all bytes appended so far are synced. Callbacks run in order, and never
  // before this returns.
  void commit(Task on_durable);
  // The next record costs a second sync, after which read_log() reports its loss as corruption.
  void request_end_marker() { needs_end_marker_ = true; }
  // No sync starts within the next `delay`, so that it covers more. Replaces any earlier delay;
  // zero starts a waiting sync at once.
  void delay_syncs(Duration delay);

  // Bytes appended from now on go to this segment or a later one.
  SegmentNumber get_current_segment() const { return current_segment_; }
  // Takes one file at a time, so that syncs run in between. `on_done` may be null.
  void release_segments_before(SegmentNumber segment, Task on_done = nullptr);

  // Callers bound the queue by this.
  size_t get_unsynced_bytes() const { return next_record_.size() + syncing_bytes_; }
  // How long the sync in progress has taken; zero if there is none.
  Duration get_sync_age() const;
  uint64_t get_sync_count() const { return sync_count_; }
  uint64_t get_synced_bytes() const { return synced_bytes_; }
  Duration get_total_sync_time() const { return total_sync_time_; }

 private:
  WriteAheadLog(EventLoop& loop, std::shared_ptr<SegmentWriter> writer, Duration purge_interval,
                Callback<void(Status)> on_failure);

  void purge_segments();
  void release_next_file(Task on_done);
  void schedule_sync();
  void start_sync();
  void finish_sync(const StatusOr<SegmentNumber>& segment, std::vector<Task> callbacks);
  void report_failure(const Status& status);

  EventLoop& loop_;
  std::shared_ptr<SegmentWriter> writer_;  // used on BackgroundQueue::kLog
  Callback<void(Status)> on_failure_;
  SegmentNumber current_segment_;

  // The two buffers alternate, so that a record needs no allocation and no fresh pages.
  std::string next_record_;
  BufferTrimmer trimmer_;
  std::shared_ptr<std::string> syncing_record_ = std::make_shared<std::string>();
  std::vector<Task> next_callbacks_;

  MonotonicTime earliest_sync_time_;
  std::optional<MonotonicTime> sync_start_time_;
  size_t syncing_bytes_ = 0;
  bool needs_end_marker_ = false;
  bool has_failed_ = false;

  uint64_t sync_count_ = 0;
  uint64_t synced_bytes_ = 0;
  Duration total_sync_time_{};
  Timer sync_timer_;
  Timer purge_timer_;
  TaskScope scope_;
};

}  // namespace subspace
