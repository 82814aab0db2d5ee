#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "common/strong_type.h"
#include "storage/file_system.h"

// The segment format of docs/storage-formats.md, as pure functions. Decoders accept any bytes.
// No two records share a disk block, so an interrupted write cannot damage a synced record.

namespace subspace {

using SegmentNumber = StrongType<struct SegmentNumberTag, uint64_t>;

inline constexpr uint32_t kLogFormatVersion = 2;
inline constexpr size_t kSegmentHeaderBytes = 512;

struct SegmentHeader {
  SegmentNumber number;
  // Seeds the record checksums. It changes when a file is reused, which invalidates stale records.
  uint64_t salt = 0;
  // Where the records of the preceding segment end. Anything after that is not part of the log.
  uint64_t previous_end_offset = 0;
  uint32_t format_version = kLogFormatVersion;
};

// Returns one block.
std::string encode_segment_header(const SegmentHeader& header);
// Fails with kDataLoss if the header is damaged, and kFailedPrecondition for an unknown version.
StatusOr<SegmentHeader> decode_segment_header(std::string_view segment);

// Returns whole blocks, which are valid only at `offset` of a segment with `salt`.
std::string encode_log_record(uint64_t salt, uint64_t offset, std::string_view payload);

// The same record is this header, the payload, and zeros up to get_log_record_size().
std::string encode_log_record_header(uint64_t salt, uint64_t offset, std::string_view payload);
size_t get_log_record_size(size_t payload_size);

struct SegmentRecords {
  // The payloads before the first invalid record. They point into the segment.
  std::vector<std::string_view> payloads;
  // Equal if there is no payload.
  uint64_t last_record_offset = 0;
  uint64_t end_offset = 0;
  // A record is written only after its predecessor is synced, so a valid record after an invalid
  // one proves corruption rather than a torn write.
  bool has_record_after_end = false;
};

SegmentRecords decode_log_records(const SegmentHeader& header, std::string_view segment);

}  // namespace subspace
