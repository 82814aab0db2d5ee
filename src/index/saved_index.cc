#include "index/saved_index.h"

#include <algorithm>
#include <set>

#include <fmt/core.h>

#include "storage/checked_block.h"
#include "storage/whole_file.h"

namespace subspace {
namespace {

constexpr std::string_view kSegmentFilePrefix = "orbit-index-";
constexpr std::string_view kManifestName = "orbit-index";
// It covers the segment files too.
constexpr uint64_t kIndexFormatVersion = 3;

void append_range(std::string& output, VesselRange range) {
  append_big_endian(output, range.first.value);
  append_big_endian(output, range.last.value);
}

VesselRange read_range(ByteReader& reader) {
  return {VesselId(reader.read_big_endian<uint64_t>()),
          VesselId(reader.read_big_endian<uint64_t>())};
}

std::string encode_manifest(const SavedIndex& index) {
  std::string payload;
  append_varint(payload, kIndexFormatVersion);
  append_varint(payload, index.positions.size());
  for (const auto& [range, position] : index.positions) {
    append_range(payload, range);
    append_varint(payload, position.sequence);
    append_varint(payload, position.writer_id);
  }
  for (const SavedSegment& segment : index.segments) {
    append_length_prefixed(payload, segment.file->get_name());
    append_varint(payload, segment.erased_ranges.size());
    for (const VesselRange range : segment.erased_ranges) append_range(payload, range);
  }
  return encode_checked_block(payload);
}

StatusOr<std::set<std::string>> list_segment_files(FileSystem& files) {
  SUBSPACE_ASSIGN_OR_RETURN(std::vector<std::string> names, files.list_files());
  std::erase_if(names,
                [](const std::string& name) { return !name.starts_with(kSegmentFilePrefix); });
  return std::set<std::string>(names.begin(), names.end());
}

}  // namespace

void SavedIndex::erase_range(VesselRange range) {
  positions.erase(range);
  for (SavedSegment& segment : segments) {
    if (std::ranges::count(segment.erased_ranges, range) == 0)
      segment.erased_ranges.push_back(range);
  }
}

std::string make_segment_file_name(uint64_t file_id) {
  return fmt::format("{}{:016x}", kSegmentFilePrefix, file_id);
}

StatusOr<SavedIndex> read_saved_index(FileSystem& files) {
  const StatusOr<std::string> manifest = read_whole_file(files, kManifestName);
  if (absl::IsNotFound(manifest.status())) return SavedIndex();
  SUBSPACE_RETURN_IF_ERROR(manifest.status());
  ByteReader block(*manifest);
  ByteReader reader(decode_checked_block(block).value_or(""));
  if (reader.read_varint() != kIndexFormatVersion) {
    return absl::DataLossError(fmt::format("{} fails its checksum or lacks format version {}",
                                           kManifestName, kIndexFormatVersion));
  }
  SavedIndex index;
  for (uint64_t count = reader.read_varint(); count > 0; --count) {
    const VesselRange range = read_range(reader);
    index.positions[range] = {reader.read_varint(), reader.read_varint()};
  }
  while (!reader.is_empty()) {
    SavedSegment& segment = index.segments.emplace_back();
    SUBSPACE_ASSIGN_OR_RETURN(segment.file,
                              SegmentFile::open(files, std::string(reader.read_length_prefixed())));
    for (uint64_t count = reader.read_varint(); count > 0; --count) {
      segment.erased_ranges.push_back(read_range(reader));
    }
  }
  return index;
}

Status commit_saved_index(FileSystem& files, const SavedIndex& index) {
  SUBSPACE_RETURN_IF_ERROR(files.sync_directory());
  SUBSPACE_RETURN_IF_ERROR(replace_whole_file(files, kManifestName, encode_manifest(index)));
  SUBSPACE_ASSIGN_OR_RETURN(std::set<std::string> obsolete_names, list_segment_files(files));
  for (const SavedSegment& segment : index.segments) obsolete_names.erase(segment.file->get_name());
  for (const std::string& name : obsolete_names) SUBSPACE_RETURN_IF_ERROR(files.remove_file(name));
  return absl::OkStatus();
}

uint64_t measure_index_files(FileSystem& files) {
  uint64_t byte_count = 0;
  for (const std::string& name : list_segment_files(files).value_or(std::set<std::string>())) {
    const StatusOr<std::unique_ptr<File>> file = files.open_file(name);
    if (file.ok()) byte_count += (*file)->get_size().value_or(0);
  }
  return byte_count;
}

}  // namespace subspace
