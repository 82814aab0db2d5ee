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
  Status release_segments_before(SegmentNumber segment);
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

  FileSystem& files_;
  const WriteAheadLogOptions options_;
  Status status_;
  SegmentNumber first_segment_{1};
  SegmentNumber first_reusable_segment_;
  std::vector<std::string> spare_files_;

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
