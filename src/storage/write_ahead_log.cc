#include "storage/write_ahead_log.h"

#include <utility>

#include "storage/segment_writer.h"

namespace subspace {

StatusOr<std::unique_ptr<WriteAheadLog>> WriteAheadLog::open(EventLoop& loop, FileSystem& files,
                                                             const WriteAheadLogOptions& options,
                                                             const LogRecovery& recovery,
                                                             Callback<void(Status)> on_failure) {
  auto writer = std::make_shared<SegmentWriter>(files, options, loop.generate_random());
  SUBSPACE_RETURN_IF_ERROR(writer->resume_log(recovery));
  return std::unique_ptr<WriteAheadLog>(
      new WriteAheadLog(loop, std::move(writer), options.purge_interval, std::move(on_failure)));
}

WriteAheadLog::WriteAheadLog(EventLoop& loop, std::shared_ptr<SegmentWriter> writer,
                             Duration purge_interval, Callback<void(Status)> on_failure)
    : loop_(loop),
      writer_(std::move(writer)),
      on_failure_(std::move(on_failure)),
      current_segment_(writer_->get_current_segment()),
      sync_timer_(loop, [this] { start_sync(); }),
      purge_timer_(loop, [this] { purge_segments(); }),
      scope_(loop) {
  purge_timer_.start_periodic(purge_interval);
}

void WriteAheadLog::commit(Task on_durable) {
  if (has_failed_) return;
  next_callbacks_.push_back(std::move(on_durable));
  schedule_sync();
}

void WriteAheadLog::release_segments_before(SegmentNumber segment, Task on_done) {
  loop_.run_in_background(
      BackgroundQueue::kLog, [writer = writer_, segment] { writer->begin_release(segment); },
      nullptr);
  release_next_file(std::move(on_done));
}

void WriteAheadLog::release_next_file(Task on_done) {
  scope_.run_in_background(
      BackgroundQueue::kLog, [writer = writer_] { return writer->release_next_file(); },
      [this, on_done = std::move(on_done)](const StatusOr<bool>& has_released_file) mutable {
        if (!has_released_file.ok()) return report_failure(has_released_file.status());
        if (*has_released_file) return release_next_file(std::move(on_done));
        if (on_done) on_done();
      });
}

void WriteAheadLog::purge_segments() {
  scope_.run_in_background(
      BackgroundQueue::kLog, [writer = writer_] { return writer->purge_segments(); },
      [this](const Status& status) {
        if (!status.ok()) report_failure(status);
      });
}

Duration WriteAheadLog::get_sync_age() const {
  return sync_start_time_ ? loop_.get_time() - *sync_start_time_ : Duration::zero();
}

void WriteAheadLog::delay_syncs(Duration delay) {
  earliest_sync_time_ = loop_.get_time() + delay;
  if (!sync_timer_.is_running()) return;
  if (delay > Duration::zero()) return sync_timer_.start(delay);
  sync_timer_.stop();
  start_sync();
}

void WriteAheadLog::schedule_sync() {
  if (sync_start_time_ || sync_timer_.is_running() || next_callbacks_.empty()) return;
  sync_timer_.start(std::max(earliest_sync_time_ - loop_.get_time(), Duration::zero()));
}

void WriteAheadLog::start_sync() {
  sync_start_time_ = loop_.get_time();
  syncing_bytes_ = next_record_.size();
  trimmer_.record_use(next_record_);
  syncing_record_->swap(next_record_);
  next_record_.clear();
  scope_.run_in_background(
      BackgroundQueue::kLog,
      [writer = writer_, record = syncing_record_,
       needs_end_marker = std::exchange(needs_end_marker_, false)]() -> StatusOr<SegmentNumber> {
        if (!record->empty()) SUBSPACE_RETURN_IF_ERROR(writer->append_record(*record));
        if (needs_end_marker) SUBSPACE_RETURN_IF_ERROR(writer->record_end());
        return writer->get_current_segment();
      },
      [this, callbacks = std::exchange(next_callbacks_, {})](
          const StatusOr<SegmentNumber>& segment) mutable {
        finish_sync(segment, std::move(callbacks));
      });
}

void WriteAheadLog::finish_sync(const StatusOr<SegmentNumber>& segment,
                                std::vector<Task> callbacks) {
  if (!segment.ok()) return report_failure(segment.status());
  if (has_failed_) return;
  if (syncing_bytes_ > 0) {
    ++sync_count_;
    synced_bytes_ += std::exchange(syncing_bytes_, 0);
    total_sync_time_ += get_sync_age();
  }
  current_segment_ = *segment;
  sync_start_time_.reset();
  for (Task& on_durable : callbacks) on_durable();
  schedule_sync();
}

void WriteAheadLog::report_failure(const Status& status) {
  if (!std::exchange(has_failed_, true)) on_failure_(status);
}

}  // namespace subspace
