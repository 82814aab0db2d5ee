#include "storage/log_format.h"

#include <limits>
#include <optional>

#include <xxhash.h>
#include <boost/align/align_up.hpp>

#include "common/bytes.h"
#include "common/check.h"

namespace subspace {
namespace {

constexpr std::string_view kMagic = "SUBSPLOG";
constexpr size_t kRecordHeaderBytes = 16;
// The header's checksum has this offset in every format version, so that an unknown version can be
// told from a damaged version field.
constexpr size_t kHeaderChecksumOffset = kSegmentHeaderBytes - sizeof(uint64_t);
constexpr size_t kVersion1RecordAlignment = 512;

uint64_t compute_checksum(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

// Its low half is stored, so a scan rejects a block without hashing a payload of arbitrary size.
uint64_t compute_record_seed(uint64_t salt, uint64_t offset, uint32_t payload_size) {
  std::string position;
  append_big_endian(position, offset);
  append_big_endian(position, payload_size);
  return compute_checksum(position, salt);
}

std::optional<std::string_view> decode_log_record(uint64_t salt, uint64_t offset,
                                                  std::string_view segment) {
  if (offset >= segment.size()) return std::nullopt;
  ByteReader reader(segment.substr(offset));
  const auto payload_size = reader.read_big_endian<uint32_t>();
  const uint64_t seed = compute_record_seed(salt, offset, payload_size);
  if (reader.read_big_endian<uint32_t>() != static_cast<uint32_t>(seed)) return std::nullopt;
  const auto checksum = reader.read_big_endian<uint64_t>();
  const std::string_view payload = reader.read_bytes(payload_size);
  if (reader.has_failed() || compute_checksum(payload, seed) != checksum) return std::nullopt;
  return payload;
}

}  // namespace

std::string encode_segment_header(const SegmentHeader& header) {
  std::string block(kMagic);
  append_big_endian(block, header.format_version);
  append_big_endian(block, header.number.value);
  append_big_endian(block, header.salt);
  append_big_endian(block, header.previous_end_offset);
  block.resize(kHeaderChecksumOffset);
  append_big_endian(block, compute_checksum(block, 0));
  block.resize(kDiskBlockBytes);
  return block;
}

StatusOr<SegmentHeader> decode_segment_header(std::string_view segment) {
  ByteReader block(segment);
  const std::string_view fields = block.read_bytes(kHeaderChecksumOffset);
  ByteReader reader(fields);
  if (block.read_big_endian<uint64_t>() != compute_checksum(fields, 0) ||
      reader.read_bytes(kMagic.size()) != kMagic) {
    return absl::DataLossError("segment header is truncated or fails its checksum");
  }
  const auto version = reader.read_big_endian<uint32_t>();
  if (version < 1 || version > kLogFormatVersion) {
    return absl::FailedPreconditionError(
        fmt::format("log format version {} is not supported; this build reads versions 1 to {}",
                    version, kLogFormatVersion));
  }
  return SegmentHeader{.number = SegmentNumber(reader.read_big_endian<uint64_t>()),
                       .salt = reader.read_big_endian<uint64_t>(),
                       .previous_end_offset = reader.read_big_endian<uint64_t>(),
                       .format_version = version};
}

size_t get_log_record_size(size_t payload_size) {
  return boost::alignment::align_up(kRecordHeaderBytes + payload_size, kDiskBlockBytes);
}

std::string encode_log_record_header(uint64_t salt, uint64_t offset, std::string_view payload) {
  SUBSPACE_CHECK(payload.size() <= std::numeric_limits<uint32_t>::max());
  const auto payload_size = static_cast<uint32_t>(payload.size());
  const uint64_t seed = compute_record_seed(salt, offset, payload_size);
  std::string header;
  append_big_endian(header, payload_size);
  append_big_endian(header, static_cast<uint32_t>(seed));
  append_big_endian(header, compute_checksum(payload, seed));
  return header;
}

std::string encode_log_record(uint64_t salt, uint64_t offset, std::string_view payload) {
  std::string record = encode_log_record_header(salt, offset, payload).append(payload);
  record.resize(get_log_record_size(payload.size()));
  return record;
}

SegmentRecords decode_log_records(const SegmentHeader& header, std::string_view segment) {
  const size_t alignment = header.format_version == 1 ? kVersion1RecordAlignment : kDiskBlockBytes;
  SegmentRecords records{.last_record_offset = alignment, .end_offset = alignment};
  while (const auto payload = decode_log_record(header.salt, records.end_offset, segment)) {
    records.payloads.push_back(*payload);
    records.last_record_offset = records.end_offset;
    records.end_offset +=
        boost::alignment::align_up(kRecordHeaderBytes + payload->size(), alignment);
  }
  for (uint64_t offset = records.end_offset + alignment;
       offset < segment.size() && !records.has_record_after_end; offset += alignment) {
    records.has_record_after_end = decode_log_record(header.salt, offset, segment).has_value();
  }
  return records;
}

}  // namespace subspace
