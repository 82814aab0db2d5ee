#include "gateway/connection/update_frame.h"

#include <google/protobuf/wire_format_lite.h>

#include "common/bytes.h"
#include "gateway/connection/frame_codec.h"

namespace subspace {
namespace {

using Wire = google::protobuf::internal::WireFormatLite;

// Those of the Request, Update, VesselState and Motion messages, and the request itself.
constexpr size_t kMaxFieldsPerUpdate = 22;

// Reads the fields of one message in the order of their numbers, which is how protobuf libraries
// write them. An absent field has its default value. Any other field stays unread.
class OrderedFieldReader {
 public:
  explicit OrderedFieldReader(std::string_view message) : reader_(message) {}

  bool has_read_all_fields() const { return reader_.is_empty() && !reader_.has_failed(); }

  uint64_t read_varint(int field_number) {
    return skip_tag(field_number, Wire::WIRETYPE_VARINT) ? reader_.read_varint() : 0;
  }

  uint64_t read_fixed64(int field_number) {
    if (!skip_tag(field_number, Wire::WIRETYPE_FIXED64)) return 0;
    return boost::endian::endian_reverse(reader_.read_big_endian<uint64_t>());
  }

  std::string_view read_bytes(int field_number) {
    if (!skip_tag(field_number, Wire::WIRETYPE_LENGTH_DELIMITED)) return {};
    return reader_.read_length_prefixed();
  }

 private:
  // A `field_number` above 15 has a longer tag, and is never found.
  bool skip_tag(int field_number, Wire::WireType wire_type) {
    if (field_number > 15 ||
        !reader_.get_remainder().starts_with(static_cast<char>(field_number << 3 | wire_type))) {
      return false;
    }
    reader_.read_bytes(1);
    return true;
  }

  ByteReader reader_;
};

bool parse_motion(std::string_view message, Motion& motion) {
  OrderedFieldReader fields(message);
  motion.body = BodyId(static_cast<uint32_t>(fields.read_varint(v1::Motion::kBodyIdFieldNumber)));
  motion.is_landed = fields.read_varint(v1::Motion::kIsLandedFieldNumber) != 0;
  int field_number = v1::Motion::kXMmFieldNumber;
  for (int64_t& component : motion.position_mm) {
    component = Wire::ZigZagDecode64(fields.read_varint(field_number++));
  }
  for (int64_t& component : motion.velocity_um_s) {
    component = Wire::ZigZagDecode64(fields.read_varint(field_number++));
  }
  for (int32_t& component : motion.thrust_um_s2) {
    component = Wire::ZigZagDecode32(fields.read_varint(field_number++));
  }
  return fields.has_read_all_fields();
}

bool parse_state(std::string_view message, VesselUpdate& update) {
  OrderedFieldReader fields(message);
  if (!parse_motion(fields.read_bytes(v1::VesselState::kMotionFieldNumber), update.motion)) {
    return false;
  }
  update.attitude = fields.read_fixed64(v1::VesselState::kAttitudeFieldNumber);
  update.payload = fields.read_bytes(v1::VesselState::kPayloadFieldNumber);
  return fields.has_read_all_fields();
}

bool parse_update(std::string_view message, VesselUpdate& update) {
  OrderedFieldReader fields(message);
  update.vessel = VesselId(fields.read_fixed64(v1::Update::kVesselIdFieldNumber));
  update.motion.epoch =
      UniverseTime(static_cast<int64_t>(fields.read_varint(v1::Update::kStampFieldNumber)));
  if (!parse_state(fields.read_bytes(v1::Update::kStateFieldNumber), update)) return false;
  update.update_number = fields.read_varint(v1::Update::kUpdateNumberFieldNumber);
  update.expected_sequence = fields.read_varint(v1::Update::kExpectedSequenceFieldNumber);
  return fields.has_read_all_fields();
}

bool parse_request(std::string_view message, UpdateRequest& request) {
  OrderedFieldReader fields(message);
  request.request_id = fields.read_varint(v1::Request::kRequestIdFieldNumber);
  const std::string_view update = fields.read_bytes(v1::Request::kUpdateFieldNumber);
  return !update.empty() && parse_update(update, request.update) && fields.has_read_all_fields();
}

}  // namespace

[[gnu::flatten]] bool parse_update_frame(std::string_view frame, size_t max_update_count,
                                         std::vector<UpdateRequest>& updates) {
  max_update_count = std::min(max_update_count, kMaxPlayerFrameFields / kMaxFieldsPerUpdate);
  updates.clear();
  for (OrderedFieldReader fields(frame); !fields.has_read_all_fields();) {
    if (updates.size() == max_update_count ||
        !parse_request(fields.read_bytes(v1::ClientFrame::kRequestsFieldNumber),
                       updates.emplace_back())) {
      return false;
    }
  }
  return true;
}

}  // namespace subspace
