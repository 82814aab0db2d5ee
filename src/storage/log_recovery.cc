#include "storage/log_recovery.h"

#include <algorithm>
#include <charconv>
#include <optional>
#include <span>

#include "storage/checked_block.h"
#include "storage/whole_file.h"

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

// Empty if the header of `segment` is damaged, which read_segment() reports when it gets there.
StatusOr<std::optional<uint64_t>> read_previous_end_offset(FileSystem& files,
                                                           SegmentNumber segment) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto file, files.open_file(make_segment_name(segment)));
  SUBSPACE_ASSIGN_OR_RETURN(const std::string bytes, file->read(0, kSegmentHeaderBytes));
  const StatusOr<SegmentHeader> header = decode_segment_header(bytes);
  if (!header.ok() || header->number != segment) return std::nullopt;
  return header->previous_end_offset;
}

// Adds the first of `segments` to `recovery` if it continues the log. Returns kDataLoss for
// corruption.
Status read_segment(FileSystem& files, std::span<const SegmentNumber> segments,
                    LogRecovery& recovery, Callback<Status(std::string_view)>& on_record) {
  const SegmentNumber segment = segments.front();
  const bool is_last = segments.size() == 1;
  SUBSPACE_ASSIGN_OR_RETURN(const auto file, files.open_file(make_segment_name(segment)));
  SUBSPACE_ASSIGN_OR_RETURN(uint64_t size, file->get_size());
  if (!is_last && segments[1].value == segment.value + 1) {
    SUBSPACE_ASSIGN_OR_RETURN(const auto end_offset, read_previous_end_offset(files, segments[1]));
    size = std::min(size, end_offset.value_or(size));
  }
  SUBSPACE_ASSIGN_OR_RETURN(const std::string bytes, file->read(0, size));
  SUBSPACE_ASSIGN_OR_RETURN(const SegmentHeader header, decode_segment_header(bytes));
  SUBSPACE_RETURN_IF_ERROR(check_continuity(recovery, segment, header));

  const SegmentRecords records = decode_log_records(header, bytes);
  recovery.segments.push_back(segment);
  recovery.last_payload = records.payloads.empty() ? "" : records.payloads.back();
  recovery.last_record_offset = records.last_record_offset;
  recovery.end_offset = records.end_offset;
  for (const std::string_view payload : records.payloads) {
    SUBSPACE_RETURN_IF_ERROR(on_record(payload));
  }
  // The end of any other segment is checked against its successor's header.
  if (is_last && records.has_record_after_end) {
    return absl::DataLossError(
        fmt::format("the synced record at offset {} fails its checksum", records.end_offset));
  }
  return absl::OkStatus();
}

// Returns kDataLoss if the log ends before its marker. A power loss may tear the marker itself.
Status check_end_marker(FileSystem& files, const LogRecovery& recovery) {
  const StatusOr<std::string> bytes = read_whole_file(files, kEndMarkerName);
  if (!bytes.ok()) return absl::IsNotFound(bytes.status()) ? absl::OkStatus() : bytes.status();
  ByteReader block(*bytes);
  const std::optional<std::string_view> payload = decode_checked_block(block);
  if (!payload) return absl::OkStatus();
  ByteReader reader(*payload);
  const SegmentNumber segment(reader.read_big_endian<uint64_t>());
  const auto end_offset = reader.read_big_endian<uint64_t>();
  if (recovery.segments.empty() || recovery.segments.back() < segment) {
    return absl::DataLossError(fmt::format("{} is missing", make_segment_name(segment)));
  }
  if (recovery.segments.back() > segment || recovery.end_offset >= end_offset) {
    return absl::OkStatus();
  }
  return absl::DataLossError(
      fmt::format("{}: its valid records end at offset {}, but {} records offset {}",
                  make_segment_name(segment), recovery.end_offset, kEndMarkerName, end_offset));
}

}  // namespace

std::string encode_end_marker(SegmentNumber segment, uint64_t end_offset) {
  std::string payload;
  append_big_endian(payload, segment.value);
  append_big_endian(payload, end_offset);
  return encode_checked_block(payload);
}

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
    const auto unread_segments = std::span(segments).subspan(recovery.segments.size());
    Status status = read_segment(files, unread_segments, recovery, on_record);
    if (status.ok()) continue;
    status =
        Status(status.code(), make_segment_name(segment) + ": " + std::string(status.message()));
    if (!absl::IsDataLoss(status)) return status;
    recovery.corruption = status;
    recovery.unread_segments.assign(segments.begin() + std::ssize(recovery.segments),
                                    segments.end());
    return recovery;
  }
  recovery.corruption = check_end_marker(files, recovery);
  if (!recovery.corruption.ok() && !absl::IsDataLoss(recovery.corruption)) {
    return recovery.corruption;
  }
  return recovery;
}

}  // namespace subspace
