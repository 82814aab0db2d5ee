#include "shard/command.h"

#include <cstring>

#include <boost/container_hash/hash.hpp>
#include <boost/endian/arithmetic.hpp>

#include "shard/record_codec.h"
#include "shard/update_codec.h"

namespace subspace {
namespace {

constexpr char kUpdateIndex = 0;

struct CommandHeader {
  uint8_t version = kShardFormatVersion;
  boost::endian::little_uint64_t gateway_id;
  boost::endian::little_uint64_t call_number;
};

void append_header(std::string& output, const Origin& origin) {
  const CommandHeader header{.gateway_id = origin.gateway_id, .call_number = origin.call_number};
  output.append(reinterpret_cast<const char*>(&header), sizeof(header));
}

bool remove_header(std::string_view& input, Origin& origin) {
  CommandHeader header;
  if (input.size() < sizeof(header)) return false;
  std::memcpy(&header, input.data(), sizeof(header));
  input.remove_prefix(sizeof(header));
  origin = {header.gateway_id, header.call_number};
  return header.version == kShardFormatVersion;
}

}  // namespace

size_t hash_value(const RequestKey& key) {
  size_t hash = key.client_id;
  boost::hash_combine(hash, key.player.value);
  boost::hash_combine(hash, key.request_id);
  return hash;
}

std::string encode_command(const Origin& origin, const Command& command) {
  std::string output;
  if (const auto* update = std::get_if<kUpdateIndex>(&command)) {
    append_update_command(output, origin, *update);
  } else {
    append_header(output, origin);
    append_record(output, command);
  }
  return output;
}

void append_update_command(std::string& output, const Origin& origin,
                           const UpdateCommand& command) {
  append_header(output, origin);
  output.push_back(kUpdateIndex);
  append_update_body(output, command);
}

Status check_command_version(std::string_view input) {
  const uint64_t version = ByteReader(input).read_varint();
  if (version == kShardFormatVersion) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("a command is in format version {}; this program reads version {}", version,
                  kShardFormatVersion));
}

bool decode_command(std::string_view input, Origin& origin, Command& command) {
  if (!remove_header(input, origin)) return false;
  if (!input.starts_with(kUpdateIndex)) return decode_record(input, command);
  return decode_update_body(input.substr(1), command.emplace<kUpdateIndex>());
}

bool decode_update_command(std::string_view input, Origin& origin, UpdateCommand& command) {
  return remove_header(input, origin) && input.starts_with(kUpdateIndex) &&
         decode_update_body(input.substr(1), command);
}

}  // namespace subspace
