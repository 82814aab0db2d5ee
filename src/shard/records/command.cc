#include "shard/records/command.h"

#include <cstring>

#include <boost/container_hash/hash.hpp>
#include <boost/endian/arithmetic.hpp>

#include "shard/records/record_codec.h"
#include "shard/records/update_codec.h"

namespace subspace {
namespace {

constexpr char kUpdateIndex = 0;

struct CommandHeader {
  uint8_t version = 0;
  boost::endian::little_uint64_t gateway_id;
  boost::endian::little_uint64_t call_number;
};

void append_header(std::string& output, const Origin& origin, uint8_t version) {
  const CommandHeader header{version, origin.gateway_id, origin.call_number};
  output.append(reinterpret_cast<const char*>(&header), sizeof(header));
}

bool remove_header(std::string_view& input, Origin& origin) {
  CommandHeader header;
  if (input.size() < sizeof(header)) return false;
  std::memcpy(&header, input.data(), sizeof(header));
  input.remove_prefix(sizeof(header));
  origin = {header.gateway_id, header.call_number};
  return is_supported_shard_format(header.version);
}

}  // namespace

size_t hash_value(const RequestKey& key) {
  size_t hash = key.client_id;
  boost::hash_combine(hash, key.player.value);
  boost::hash_combine(hash, key.request_id);
  return hash;
}

std::string encode_command(const Origin& origin, const Command& command, uint8_t version) {
  std::string output;
  if (const auto* update = std::get_if<kUpdateIndex>(&command)) {
    append_update_command(output, origin, *update, version);
  } else {
    append_header(output, origin, version);
    append_record(output, command, version);
  }
  return output;
}

void append_update_command(std::string& output, const Origin& origin, const UpdateCommand& command,
                           uint8_t version) {
  append_header(output, origin, version);
  output.push_back(kUpdateIndex);
  append_update_body(output, command);
}

bool decode_command(std::string_view input, Origin& origin, Command& command) {
  std::string_view body = input;
  if (!remove_header(body, origin)) return false;
  if (body.starts_with(kUpdateIndex)) {
    return decode_update_body(body.substr(1), command.emplace<kUpdateIndex>());
  }
  return decode_versioned_record(body, get_command_version(input), command);
}

bool is_decodable_command(std::string_view input) {
  Origin origin;
  Command command;
  return decode_command(input, origin, command);
}

Status explain_undecodable_command(std::string_view input) {
  if (input.empty() || is_supported_shard_format(get_command_version(input))) {
    return absl::DataLossError(fmt::format("a command of {} bytes is malformed", input.size()));
  }
  return absl::FailedPreconditionError(
      fmt::format("a command is in format version {}; this program reads versions {} to {}",
                  get_command_version(input), kOldestShardFormatVersion, kShardFormatVersion));
}

bool is_update_command(std::string_view input) {
  return input.size() > sizeof(CommandHeader) && input[sizeof(CommandHeader)] == kUpdateIndex;
}

bool decode_update_command(std::string_view input, Origin& origin, UpdateCommand& command) {
  return remove_header(input, origin) && input.starts_with(kUpdateIndex) &&
         decode_update_body(input.substr(1), command);
}

}  // namespace subspace
