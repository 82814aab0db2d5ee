#include "view/release.h"

#include <google/protobuf/io/coded_stream.h>

#include "common/bytes.h"
#include "subspace/v1/request.pb.h"
#include "view/cache/held_version.h"
#include "view/wire_fields.h"

namespace subspace {

void release_version(const HeldVersion& version, UniverseTime player_time, bool has_attributes,
                     std::string& output) {
  SUBSPACE_CHECK(is_releasable(version.stamp, player_time));
  if (!has_attributes) return append_length_prefixed(output, version.get_encoded());

  const std::string& attributes = version.attributes->encoded;
  const size_t length_size =
      google::protobuf::io::CodedOutputStream::VarintSize64(attributes.size());
  append_varint(output, version.get_encoded().size() + 1 + length_size + attributes.size());
  output.append(version.get_encoded());
  output.push_back(kMessageTag<v1::VesselVersion::kAttributesFieldNumber>);
  append_length_prefixed(output, attributes);
}

v1::VesselVersion release_message(const HeldVersion& version, UniverseTime player_time) {
  std::string released;
  release_version(version, player_time, true, released);
  const std::string_view encoded = ByteReader(released).read_length_prefixed();
  v1::VesselVersion message;
  SUBSPACE_CHECK(message.ParseFromArray(encoded.data(), static_cast<int>(encoded.size())));
  return message;
}

void release_reply(UniverseTime player_time, v1::Reply& reply) {
  if (reply.error().has_current_version() &&
      !is_releasable(UniverseTime(reply.error().current_version().stamp()), player_time)) {
    reply.mutable_error()->clear_current_version();
  }
}

}  // namespace subspace
