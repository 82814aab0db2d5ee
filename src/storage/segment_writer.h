#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include <boost/align/aligned_allocator.hpp>
#include <boost/core/noinit_adaptor.hpp>

#include "common/buffer_trimmer.h"
#include "storage/write_ahead_log.h"

namespace subspace {

// The blocking half of WriteAheadLog. After the first error every call returns that error: the
// kernel may have dropped the dirty pages, so a later successful sync would prove nothing.
class SegmentWriter {
 public:
  // `salt` is random.
  SegmentWriter(FileSystem& files, const WriteAheadLogOptions& options, uint64_t salt)
      : files_(files), options_(options), header_{.salt = salt} {}

  // Makes what `recovery` read durable, and calls purge_segments().
  Status resume_log(const LogRecovery& recovery);
  // Writes and syncs one record.
  Status append_record(std::string_view payload);
  // Writes and syncs the marker of the log's current end.
  Status record_end();
  // Selects the segments before `segment` for release_next_file(). The spare files are then limited
  // to about the number of segments that were started since the previous call.
  void begin_release(SegmentNumber segment);
  // Renames or removes one segment or excess spare file. Returns false if there was none.
  StatusOr<bool> release_next_file();
  // Removes the spare files and starts a segment in a new file. No earlier segment is reused, so
  // every byte written so far leaves the disk when those are released.
  Status purge_segments();

  SegmentNumber get_current_segment() const { return header_.number; }

 private:
  Status quarantine_segments(const LogRecovery& recovery);
  // The segment appears together with a record that holds `first_payload`, unless that is empty.
  Status start_segment(std::string_view first_payload = {});
  Status write_record(std::string_view payload);
  Status write_end_marker();
  Status release_first_segment();
  Status remove_last_spare_file();

  FileSystem& files_;
  const WriteAheadLogOptions options_;
  Status status_;
  SegmentNumber first_segment_{1};
  SegmentNumber first_reusable_segment_;
  SegmentNumber first_needed_segment_;
  std::vector<std::string> spare_files_;
  size_t spare_file_limit_ = 0;
  // Since begin_release().
  size_t started_segment_count_ = 0;

  SegmentHeader header_;
  std::unique_ptr<File> file_;
  std::unique_ptr<File> end_marker_;
  uint64_t end_offset_ = 0;
  uint64_t file_size_ = 0;
  // Aligned, so that writes bypass the page cache.
  std::vector<char,
              boost::noinit_adaptor<boost::alignment::aligned_allocator<char, kDiskBlockBytes>>>
      buffer_;
  BufferTrimmer trimmer_;
};

}  // namespace subspace
