#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/callback.h"
#include "storage/file_system.h"
#include "storage/log_format.h"

namespace subspace {

inline constexpr std::string_view kSpareSegmentPrefix = "spare-";

// The file that says how far the log reaches at least. Without it, a newest segment that has lost
// its end, or is missing, looks like an interrupted write.
inline constexpr std::string_view kEndMarkerName = "synced-log-end";

std::string make_segment_name(SegmentNumber segment);
std::string encode_end_marker(SegmentNumber segment, uint64_t end_offset);

// The state in which read_log() found the log's files.
struct LogRecovery {
  // The segments whose records were read: consecutive and ascending.
  std::vector<SegmentNumber> segments;
  // The payload and extent of the last valid record of the last segment; empty if it has none.
  std::string last_payload;
  uint64_t last_record_offset = 0;
  uint64_t end_offset = 0;
  std::vector<std::string> spare_files;

  // Not OK if synced records are lost. The records that were read are then an older state of the
  // log, and `unread_segments` follow the damage.
  Status corruption;
  std::vector<SegmentNumber> unread_segments;
};

// Passes each record's payload to `on_record`, oldest first, and stops at its first error. Blocks,
// and changes no file.
StatusOr<LogRecovery> read_log(FileSystem& files, Callback<Status(std::string_view)> on_record);

}  // namespace subspace
