#include "history/record_format.h"

namespace subspace {
namespace {

constexpr uint8_t kFormatVersion = 2;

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

void append_motion(std::string& output, const Motion& motion) {
  append_varint(output, uint64_t{motion.body.value} << 1 | (motion.is_landed ? 1 : 0));
  append_time(output, motion.epoch);
  for (const int64_t component : motion.position_mm) append_signed_varint(output, component);
  for (const int64_t component : motion.velocity_um_s) append_signed_varint(output, component);
  for (const int32_t component : motion.thrust_um_s2) append_signed_varint(output, component);
}

Motion read_motion(ByteReader& reader) {
  const uint64_t frame = reader.read_varint();
  Motion motion{
      .epoch = read_time(reader), .body = BodyId(frame >> 1), .is_landed = (frame & 1) != 0};
  for (int64_t& component : motion.position_mm) component = reader.read_signed_varint();
  for (int64_t& component : motion.velocity_um_s) component = reader.read_signed_varint();
  for (int32_t& component : motion.thrust_um_s2) {
    component = static_cast<int32_t>(reader.read_signed_varint());
  }
  return motion;
}

}  // namespace subspace
