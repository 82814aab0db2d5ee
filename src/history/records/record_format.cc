#include "history/records/record_format.h"

namespace subspace {
namespace {

constexpr uint8_t kFormatVersion = 4;

}  // namespace

std::string begin_record() { return std::string(1, static_cast<char>(kFormatVersion)); }

StatusOr<ByteReader> open_record(std::string_view record, std::string_view record_name) {
  ByteReader reader(record);
  const auto format_version = reader.read_big_endian<uint8_t>();
  if (format_version == kFormatVersion) return reader;
  return absl::DataLossError(
      fmt::format("history {} has format version {}, but this program reads only version {}",
                  record_name, format_version, kFormatVersion));
}

Status make_malformed_error(std::string_view record_name, VesselId vessel) {
  return absl::DataLossError(
      fmt::format("history {} of vessel {} is malformed or missing", record_name, vessel));
}

void append_time(std::string& output, UniverseTime time) { append_varint(output, time.value); }

UniverseTime read_time(ByteReader& reader) {
  return UniverseTime(static_cast<int64_t>(reader.read_varint()));
}

void append_position(std::string& output, VersionPosition position, VersionPosition base) {
  append_varint(output, (position.stamp - base.stamp).count());
  append_varint(output, position.sequence - base.sequence);
}

VersionPosition read_position(ByteReader& reader, VersionPosition base) {
  return {base.stamp + Milliseconds(reader.read_varint()), base.sequence + reader.read_varint()};
}

}  // namespace subspace
