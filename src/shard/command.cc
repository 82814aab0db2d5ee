#include "shard/command.h"

#include <boost/container_hash/hash.hpp>

#include "model/version.h"
#include "shard/record_codec.h"
#include "shard/update_codec.h"

namespace subspace {
namespace {

// An update with a typical payload fits, so encoding it allocates once.
constexpr size_t kInitialCommandCapacity = 300;
constexpr size_t kUpdateIndex = 0;

}  // namespace

size_t hash_value(const RequestKey& key) {
  size_t hash = key.client_id;
  boost::hash_combine(hash, key.player.value);
  boost::hash_combine(hash, key.request_id);
  return hash;
}

VesselUpdate decode_update(const v1::Update& message) {
  return {.vessel = VesselId(message.vessel_id()),
          .update_number = message.update_number(),
          .expected_sequence = message.expected_sequence(),
          .motion = decode_motion(message.state().motion(), UniverseTime(message.stamp())),
          .attitude = message.state().attitude(),
          .payload = message.state().payload()};
}

void encode_update(const VesselUpdate& update, v1::Update& message) {
  message.set_vessel_id(update.vessel.value);
  message.set_stamp(update.motion.epoch.value);
  message.set_update_number(update.update_number);
  message.set_expected_sequence(update.expected_sequence);
  v1::VesselState& state = *message.mutable_state();
  encode_motion(update.motion, *state.mutable_motion());
  state.set_attitude(update.attitude);
  state.set_payload(std::string(update.payload));
}

std::string encode_command(const Origin& origin, const Command& command) {
  std::string output;
  output.reserve(kInitialCommandCapacity);
  append_record(output, kShardFormatVersion);
  append_record(output, origin);
  if (const auto* update = std::get_if<kUpdateIndex>(&command)) {
    append_record(output, kUpdateIndex);
    append_update_command(output, *update);
  } else {
    append_record(output, command);
  }
  return output;
}

Status check_command_version(std::string_view input) {
  const uint64_t version = ByteReader(input).read_varint();
  if (version == kShardFormatVersion) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("a command is in format version {}; this program reads version {}", version,
                  kShardFormatVersion));
}

bool decode_command(std::string_view input, Origin& origin, Command& command) {
  if (!input.starts_with(static_cast<char>(kShardFormatVersion))) return false;
  ByteReader reader(input.substr(1));
  origin = {reader.read_varint(), reader.read_varint()};
  input = reader.get_remainder();
  if (!input.starts_with(char{kUpdateIndex})) return decode_record(input, command);
  return decode_update_command(input.substr(1), command.emplace<kUpdateIndex>());
}

}  // namespace subspace
