#include "storage/segment_writer.h"

#include <algorithm>

#include <boost/align/align_up.hpp>

namespace subspace {

Status SegmentWriter::resume_log(const LogRecovery& recovery) {
  for (const std::string& name : recovery.spare_files) {
    SUBSPACE_RETURN_IF_ERROR(files_.remove_file(name));
  }
  if (!recovery.corruption.ok()) SUBSPACE_RETURN_IF_ERROR(quarantine_segments(recovery));
  if (!recovery.segments.empty()) {
    first_segment_ = recovery.segments.front();
    header_.number = recovery.segments.back();
    end_offset_ = recovery.last_record_offset;
  }
  // The last record may be acknowledged, so its blocks must not be written again. It may also exist
  // only in the page cache, in pages that a failed sync has marked clean. It moves to a new
  // segment.
  if (!recovery.last_payload.empty())
    SUBSPACE_RETURN_IF_ERROR(start_segment(recovery.last_payload));
  return purge_segments();
}

Status SegmentWriter::purge_segments() {
  while (status_.ok() && !spare_files_.empty()) status_ = remove_last_spare_file();
  if (status_.ok()) status_ = start_segment();
  first_reusable_segment_ = header_.number;
  return status_;
}

Status SegmentWriter::append_record(std::string_view payload) {
  if (status_.ok() && end_offset_ >= options_.segment_bytes) status_ = start_segment();
  if (status_.ok()) status_ = write_record(payload);
  return status_;
}

Status SegmentWriter::record_end() {
  if (status_.ok()) status_ = write_end_marker();
  return status_;
}

Status SegmentWriter::write_end_marker() {
  if (end_marker_ == nullptr) {
    SUBSPACE_ASSIGN_OR_RETURN(end_marker_, files_.open_file(kEndMarkerName));
    SUBSPACE_RETURN_IF_ERROR(files_.sync_directory());
  }
  SUBSPACE_RETURN_IF_ERROR(end_marker_->write(0, encode_end_marker(header_.number, end_offset_)));
  return end_marker_->sync();
}

// With too few spare files, each interval would remove some, and allocate and zero-fill others.
void SegmentWriter::begin_release(SegmentNumber segment) {
  constexpr size_t kExtraSpareFileCount = 2;
  first_needed_segment_ = std::min(segment, header_.number);
  spare_file_limit_ = std::min(std::exchange(started_segment_count_, 0) + kExtraSpareFileCount,
                               options_.max_spare_segments);
}

StatusOr<bool> SegmentWriter::release_next_file() {
  SUBSPACE_RETURN_IF_ERROR(status_);
  if (first_segment_ < first_needed_segment_) {
    status_ = release_first_segment();
  } else if (spare_files_.size() > spare_file_limit_) {
    status_ = remove_last_spare_file();
  } else {
    return false;
  }
  SUBSPACE_RETURN_IF_ERROR(status_);
  return true;
}

Status SegmentWriter::remove_last_spare_file() {
  const std::string name = std::move(spare_files_.back());
  spare_files_.pop_back();
  return files_.remove_file(name);
}

// Keeps every byte after the damage for manual salvage.
Status SegmentWriter::quarantine_segments(const LogRecovery& recovery) {
  const std::string prefix = fmt::format("damaged-{:016x}-", header_.salt);
  if (!recovery.segments.empty()) {
    const std::string name = make_segment_name(recovery.segments.back());
    SUBSPACE_ASSIGN_OR_RETURN(const auto original, files_.open_file(name));
    SUBSPACE_ASSIGN_OR_RETURN(const auto contents, original->map());
    SUBSPACE_ASSIGN_OR_RETURN(const auto copy, files_.open_file(prefix + name));
    SUBSPACE_RETURN_IF_ERROR(copy->write(0, contents->get_bytes()));
    SUBSPACE_RETURN_IF_ERROR(copy->sync());
  }
  for (const SegmentNumber segment : recovery.unread_segments) {
    const std::string name = make_segment_name(segment);
    SUBSPACE_RETURN_IF_ERROR(files_.rename_file(name, prefix + name));
  }
  // The log continues from an earlier position than the marker's.
  const Status status = files_.remove_file(kEndMarkerName);
  if (!absl::IsNotFound(status)) SUBSPACE_RETURN_IF_ERROR(status);
  return files_.sync_directory();
}

// The header is synced before the rename, so a file with a segment's name has a valid header.
Status SegmentWriter::start_segment(std::string_view first_payload) {
  if (spare_files_.empty()) spare_files_.push_back(fmt::format("{}new", kSpareSegmentPrefix));
  const std::string spare_name = std::move(spare_files_.back());
  spare_files_.pop_back();
  header_ = {.number = SegmentNumber(header_.number.value + 1),
             .salt = header_.salt + 1,
             .previous_end_offset = end_offset_};
  end_offset_ = kDiskBlockBytes;
  ++started_segment_count_;

  SUBSPACE_ASSIGN_OR_RETURN(file_, files_.open_file(spare_name));
  SUBSPACE_RETURN_IF_ERROR(file_->write(0, encode_segment_header(header_)));
  SUBSPACE_ASSIGN_OR_RETURN(file_size_, file_->get_size());
  SUBSPACE_RETURN_IF_ERROR(first_payload.empty() ? file_->sync() : write_record(first_payload));
  SUBSPACE_RETURN_IF_ERROR(files_.rename_file(spare_name, make_segment_name(header_.number)));
  return files_.sync_directory();
}

Status SegmentWriter::write_record(std::string_view payload) {
  const uint64_t write_start = end_offset_;
  const std::string header = encode_log_record_header(header_.salt, end_offset_, payload);
  end_offset_ += get_log_record_size(payload.size());
  uint64_t write_end = end_offset_;
  if (end_offset_ > file_size_ && end_offset_ < options_.segment_bytes) {
    write_end = std::min(end_offset_ + options_.prewrite_bytes, options_.segment_bytes);
  }
  write_end = boost::alignment::align_up(write_end, kDiskBlockBytes);
  file_size_ = std::max(file_size_, write_end);

  buffer_.resize(write_end - write_start);
  auto position = std::copy_n(header.data(), header.size(), buffer_.begin());
  position = std::copy_n(payload.data(), payload.size(), position);
  std::fill(position, buffer_.end(), '\0');
  SUBSPACE_RETURN_IF_ERROR(file_->write(write_start, {buffer_.data(), buffer_.size()}));
  SUBSPACE_RETURN_IF_ERROR(file_->sync());

  trimmer_.record_use(buffer_);
  return absl::OkStatus();
}

// The directory is synced for each segment, so that a power loss leaves no gap in their numbers.
Status SegmentWriter::release_first_segment() {
  const std::string name = make_segment_name(first_segment_);
  if (first_segment_ >= first_reusable_segment_ && spare_files_.size() < spare_file_limit_) {
    spare_files_.push_back(
        fmt::format("{}{:016x}-{}", kSpareSegmentPrefix, header_.salt, first_segment_));
    SUBSPACE_RETURN_IF_ERROR(files_.rename_file(name, spare_files_.back()));
  } else {
    SUBSPACE_RETURN_IF_ERROR(files_.remove_file(name));
  }
  ++first_segment_.value;
  return files_.sync_directory();
}

}  // namespace subspace
