#include "storage/log_recovery.h"

#include <algorithm>
#include <charconv>
#include <optional>

namespace subspace {
namespace {

constexpr std::string_view kSegmentPrefix = "log-";

std::optional<SegmentNumber> parse_segment_name(std::string_view name) {
  if (!name.starts_with(kSegmentPrefix)) return std::nullopt;
  SegmentNumber segment;
  std::from_chars(name.data() + kSegmentPrefix.size(), name.data() + name.size(), segment.value);
  if (name != make_segment_name(segment)) return std::nullopt;
  return segment;
}

Status check_continuity(const LogRecovery& recovery, SegmentNumber segment,
                        const SegmentHeader& header) {
  if (header.number != segment) {
    return absl::DataLossError(fmt::format("header names segment {}", header.number));
  }
  if (recovery.segments.empty()) return absl::OkStatus();
  if (recovery.segments.back().value + 1 != segment.value) {
    return absl::DataLossError("the preceding segment is missing");
  }
  if (header.previous_end_offset != recovery.end_offset) {
    return absl::DataLossError(
        fmt::format("the preceding segment's valid records end at offset {}, expected {}",
                    recovery.end_offset, header.previous_end_offset));
  }
  return absl::OkStatus();
}

// Adds the segment to `recovery` if it continues the log. Returns kDataLoss for corruption.
Status read_segment(FileSystem& files, SegmentNumber segment, bool is_last, LogRecovery& recovery,
                    Callback<Status(std::string_view)>& on_record) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto file, files.open_file(make_segment_name(segment)));
  SUBSPACE_ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
  SUBSPACE_ASSIGN_OR_RETURN(const std::string bytes, file->read(0, size));
  SUBSPACE_ASSIGN_OR_RETURN(const SegmentHeader header, decode_segment_header(bytes));
  SUBSPACE_RETURN_IF_ERROR(check_continuity(recovery, segment, header));

  const SegmentRecords records = decode_log_records(header.salt, bytes);
  recovery.segments.push_back(segment);
  recovery.last_record_offset = recovery.end_offset = records.end_offset;
  for (const std::string_view payload : records.payloads) {
    recovery.last_record_offset =
        (payload.data() - bytes.data()) / kLogSectorBytes * kLogSectorBytes;
    SUBSPACE_RETURN_IF_ERROR(on_record(payload));
  }
  // The end of any other segment is checked against its successor's header.
  if (is_last && records.has_record_after_end) {
    return absl::DataLossError(
        fmt::format("the synced record at offset {} fails its checksum", records.end_offset));
  }
  return absl::OkStatus();
}

}  // namespace

std::string make_segment_name(SegmentNumber segment) {
  return fmt::format("{}{:012}", kSegmentPrefix, segment.value);
}

StatusOr<LogRecovery> read_log(FileSystem& files, Callback<Status(std::string_view)> on_record) {
  SUBSPACE_ASSIGN_OR_RETURN(std::vector<std::string> names, files.list_files());
  std::ranges::sort(names);
  LogRecovery recovery;
  std::vector<SegmentNumber> segments;
  for (const std::string& name : names) {
    if (const auto segment = parse_segment_name(name)) segments.push_back(*segment);
    if (name.starts_with(kSpareSegmentPrefix)) recovery.spare_files.push_back(name);
  }

  for (const SegmentNumber segment : segments) {
    Status status = read_segment(files, segment, segment == segments.back(), recovery, on_record);
    if (status.ok()) continue;
    status =
        Status(status.code(), make_segment_name(segment) + ": " + std::string(status.message()));
    if (!absl::IsDataLoss(status)) return status;
    recovery.corruption = status;
    recovery.unread_segments.assign(segments.begin() + std::ssize(recovery.segments),
                                    segments.end());
    break;
  }
  return recovery;
}

}  // namespace subspace
