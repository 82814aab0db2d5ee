#include "fuzz_target.h"
#include "support/random_updates.h"

// An input is a length-prefixed VesselVersion, the base, and then bytes that are tried both as a
// record and as the next VesselVersion.

namespace subspace {
namespace {

// The result's payload points into `payload`.
std::optional<VersionFields> decode_record(VersionFields fields, ByteReader& reader,
                                           std::vector<char>& payload) {
  const std::optional<VersionDifference> difference = read_difference(reader);
  if (!difference) return std::nullopt;
  payload.assign(fields.payload.begin(), fields.payload.end());
  payload.resize(difference->payload_size.value_or(payload.size()));
  payload.shrink_to_fit();
  if (!apply_payload_runs(*difference, payload)) return std::nullopt;
  apply_difference(*difference, fields);
  fields.vessel = difference->vessel;
  fields.payload = {payload.data(), payload.size()};
  return fields;
}

}  // namespace

std::vector<std::string> make_seed_inputs() {
  SeededRandom random(1);
  std::vector<std::string> inputs;
  for (v1::VesselVersion next; inputs.size() < 40;) {
    const v1::VesselVersion base = std::exchange(next, generate_update(next, random));
    std::string prefix;
    append_length_prefixed(prefix, base.SerializeAsString());
    inputs.push_back(prefix + next.SerializeAsString());
    inputs.push_back(prefix + make_difference(base, next));
  }
  return inputs;
}

void check_input(std::string_view input) {
  ByteReader reader(input);
  v1::VesselVersion base;
  v1::VesselVersion next;
  // A message that is parsed in part serves as well.
  base.ParseFromString(std::string(reader.read_length_prefixed()));
  next.ParseFromString(std::string(reader.get_remainder()));
  std::vector<char> payload;
  decode_record(get_version_fields(base), reader, payload);

  const std::string record = make_difference(base, next);
  reader = ByteReader(record);
  SUBSPACE_CHECK(decode_record(get_version_fields(base), reader, payload) ==
                 get_version_fields(next));
  SUBSPACE_CHECK(reader.is_empty());
}

}  // namespace subspace
