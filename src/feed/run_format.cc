#include "feed/run_format.h"

#include <bit>
#include <type_traits>

namespace subspace {
namespace {

static_assert(std::endian::native == std::endian::little);

// The first byte of a RunHeader is its cause, and never this.
constexpr char kDifferenceRunTag = 0x7f;

template <typename Fields>
concept Unpadded = std::has_unique_object_representations_v<Fields>;

void append_fields(const Unpadded auto& fields, std::string& output) {
  output.append(reinterpret_cast<const char*>(&fields), sizeof(fields));
}

void read_fields(ByteReader& reader, Unpadded auto& fields) {
  const std::string_view bytes = reader.read_bytes(sizeof(fields));
  if (!bytes.empty()) std::memcpy(&fields, bytes.data(), sizeof(fields));
}

bool has_difference_from(const Version& base, const Version& next) {
  return !next.is_event() && next.pair_time == base.pair_time &&
         next.attributes->get_encoded() == base.attributes->get_encoded();
}

void append_difference(const VersionFields& base, const Version& update, std::string& output) {
  const size_t start = output.size();
  output.resize(start + get_max_difference_bytes(update.payload.size()));
  output.resize(start + encode_difference(base, get_version_fields(update), &output[start]));
}

}  // namespace

void append_run(RunHeader header, std::span<const VersionPtr> versions, bool has_attributes,
                std::string& output) {
  const size_t start = output.size();
  append_fields(header, output);
  for (size_t index = 0; index < versions.size(); ++index) {
    const Version& version = *versions[index];
    const bool is_difference = index > 0 && has_difference_from(*versions[index - 1], version);
    if (index > 0) append_big_endian(output, uint8_t{is_difference});
    if (is_difference) {
      append_difference(get_version_fields(*versions[index - 1]), version, output);
    } else {
      append_version_record(version, has_attributes, output);
    }
  }
  header.record_bytes = output.size() - start - sizeof(header);
  std::memcpy(&output[start], &header, sizeof(header));
}

// The sequence and the stamp are absolute, so that a gateway without `base` still learns of the
// write.
void append_difference_run(const VersionFields& base, const Version& update, ClusterTime log_time,
                           std::string& output) {
  output.push_back(kDifferenceRunTag);
  append_varint(output, update.sequence);
  append_fields(update.stamp, output);
  append_fields(log_time, output);
  append_difference(base, update, output);
}

void append_version_record(const Version& version, bool has_attributes, std::string& output) {
  const Motion& motion = version.motion;
  const std::string_view payload = version.payload;
  append_fields(VersionHeader{.vessel = version.vessel,
                              .sequence = version.sequence,
                              .stamp = version.stamp,
                              .pair_time = version.pair_time,
                              .attitude = version.attitude,
                              .epoch = motion.epoch,
                              .position_mm = motion.position_mm,
                              .velocity_um_s = motion.velocity_um_s,
                              .thrust_um_s2 = motion.thrust_um_s2,
                              .body = motion.body,
                              .payload_size = static_cast<uint32_t>(payload.size()),
                              .write_kind = static_cast<uint16_t>(version.write_kind),
                              .is_landed = motion.is_landed,
                              .has_attributes = has_attributes},
                output);
  if (version.is_event()) {
    append_fields(
        EventFields{version.actor, version.cluster_time, version.partner, version.partner_sequence},
        output);
  }
  output.append(payload);
  if (has_attributes) append_length_prefixed(output, version.attributes->get_encoded());
}

bool read_run(ByteReader& reader, FeedRun& run) {
  if (!reader.get_remainder().starts_with(kDifferenceRunTag)) {
    read_fields(reader, run.header);
    run.records = reader.read_bytes(run.header.record_bytes);
    return !reader.has_failed();
  }
  reader.read_bytes(1);
  run.header.first_sequence = reader.read_varint();
  read_fields(reader, run.header.time);
  read_fields(reader, run.header.log_time);
  run.difference = read_difference(reader);
  if (run.difference) run.header.vessel = run.difference->vessel;
  return run.difference && !reader.has_failed();
}

VersionRecord read_version_record(ByteReader& reader) {
  VersionRecord record;
  read_fields(reader, record.header);
  if (record.header.write_kind != v1::WRITE_KIND_UPDATE) read_fields(reader, record.event);
  record.payload = reader.read_bytes(record.header.payload_size);
  if (record.header.has_attributes != 0) record.attributes = reader.read_length_prefixed();
  return record;
}

}  // namespace subspace
