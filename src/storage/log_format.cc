#include "storage/log_format.h"

#include <limits>
#include <optional>

#include <xxhash.h>

#include "common/bytes.h"
#include "common/check.h"

namespace subspace {
namespace {

constexpr std::string_view kMagic = "SUBSPLOG";
constexpr size_t kRecordHeaderBytes = 16;
// The header's checksum ends its sector in every format version, so that an unknown version can be
// told from a damaged version field.
constexpr size_t kHeaderChecksumOffset = kLogSectorBytes - sizeof(uint64_t);

uint64_t compute_checksum(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

// Its low half is stored, so a scan rejects a sector without hashing a payload of arbitrary size.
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
  std::string sector(kMagic);
  append_big_endian(sector, kLogFormatVersion);
  append_big_endian(sector, header.number.value);
  append_big_endian(sector, header.salt);
  append_big_endian(sector, header.previous_end_offset);
  sector.resize(kHeaderChecksumOffset);
  append_big_endian(sector, compute_checksum(sector, 0));
  return sector;
}

StatusOr<SegmentHeader> decode_segment_header(std::string_view segment) {
  ByteReader sector(segment);
  const std::string_view fields = sector.read_bytes(kHeaderChecksumOffset);
  ByteReader reader(fields);
  if (sector.read_big_endian<uint64_t>() != compute_checksum(fields, 0) ||
      reader.read_bytes(kMagic.size()) != kMagic) {
    return absl::DataLossError("segment header is truncated or fails its checksum");
  }
  if (const auto version = reader.read_big_endian<uint32_t>(); version != kLogFormatVersion) {
    return absl::FailedPreconditionError(
        fmt::format("log format version {} is not supported; this build reads version {}", version,
                    kLogFormatVersion));
  }
  return SegmentHeader{.number = SegmentNumber(reader.read_big_endian<uint64_t>()),
                       .salt = reader.read_big_endian<uint64_t>(),
                       .previous_end_offset = reader.read_big_endian<uint64_t>()};
}

size_t get_log_record_size(size_t payload_size) {
  const size_t size = kRecordHeaderBytes + payload_size;
  return (size + kLogSectorBytes - 1) / kLogSectorBytes * kLogSectorBytes;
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

SegmentRecords decode_log_records(uint64_t salt, std::string_view segment) {
  SegmentRecords records;
  while (const auto payload = decode_log_record(salt, records.end_offset, segment)) {
    records.payloads.push_back(*payload);
    records.end_offset += get_log_record_size(payload->size());
  }
  for (uint64_t offset = records.end_offset + kLogSectorBytes;
       offset < segment.size() && !records.has_record_after_end; offset += kLogSectorBytes) {
    records.has_record_after_end = decode_log_record(salt, offset, segment).has_value();
  }
  return records;
}

}  // namespace subspace
