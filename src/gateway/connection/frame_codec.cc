#include "gateway/connection/frame_codec.h"

#include <utility>
#include <vector>

#include <google/protobuf/wire_format.h>

#include "common/bytes.h"

namespace subspace {
namespace {

enum WireType { kVarint = 0, kFixed64 = 1, kLengthDelimited = 2, kFixed32 = 5 };

// Each byte of a packed field can take 8 bytes of memory, so this many cost as much as a message.
constexpr size_t kPackedBytesPerField = 8;

// The fields of a message type by number; descriptor look-ups are too slow for every frame.
struct FieldTree {
  // The parser treats a field with any other wire type as unknown.
  int wire_type = -1;
  bool is_packed = false;
  // Empty unless this field is a message.
  std::vector<FieldTree> children;
};

std::vector<FieldTree> build_field_trees(const google::protobuf::Descriptor& message) {
  std::vector<FieldTree> fields(1);
  for (int index = 0; index < message.field_count(); ++index) {
    const google::protobuf::FieldDescriptor& field = *message.field(index);
    fields.resize(std::max<size_t>(fields.size(), field.number() + 1));
    fields[field.number()].wire_type =
        google::protobuf::internal::WireFormat::WireTypeForField(&field);
    fields[field.number()].is_packed = field.is_packable();
    if (field.message_type() != nullptr) {
      fields[field.number()].children = build_field_trees(*field.message_type());
    }
  }
  return fields;
}

struct FieldScan {
  // Returns false if `bytes` is malformed. Stops once field_count exceeds max_field_count.
  bool scan_message(std::string_view bytes, const std::vector<FieldTree>& fields) {
    ByteReader reader(bytes);
    while (!reader.is_empty() && ++field_count <= max_field_count) {
      const uint64_t tag = reader.read_varint();
      // The parser would truncate it to the tag of a field that this scan had skipped.
      if (!std::in_range<uint32_t>(tag)) return false;
      const FieldTree& field = fields[tag >> 3 < fields.size() ? tag >> 3 : 0];
      const int wire_type = static_cast<int>(tag & 7);
      has_unknown_field |= wire_type != field.wire_type;
      if (wire_type == kLengthDelimited) {
        const std::string_view content = reader.read_length_prefixed();
        if (field.is_packed) field_count += content.size() / kPackedBytesPerField;
        if (!field.children.empty() && !scan_message(content, field.children)) return false;
      } else if (wire_type == kVarint) {
        reader.read_varint();
      } else if (wire_type == kFixed64 || wire_type == kFixed32) {
        reader.read_bytes(wire_type == kFixed64 ? 8 : 4);
      } else {
        return false;
      }
    }
    return !reader.has_failed();
  }

  size_t max_field_count;
  size_t field_count = 0;
  bool has_unknown_field = false;
};

void append_extended_message(int field_number, const google::protobuf::MessageLite& message,
                             std::string_view extra_fields, std::string& frame) {
  const size_t size = message.ByteSizeLong();
  append_varint(frame, field_number << 3 | kLengthDelimited);
  append_varint(frame, size + extra_fields.size());
  frame.resize(frame.size() + size);
  message.SerializeWithCachedSizesToArray(
      reinterpret_cast<uint8_t*>(frame.data() + frame.size() - size));
  frame.append(extra_fields);
}

}  // namespace

void append_time_field(UniverseTime time, std::string& frame) {
  append_varint(frame, v1::ServerFrame::kUniverseTimeFieldNumber << 3 | kVarint);
  append_varint(frame, time.value);
}

void append_cluster_time_field(ClusterTime time, std::string& frame) {
  append_varint(frame, v1::ServerFrame::kClusterTimeFieldNumber << 3 | kVarint);
  append_varint(frame, time.value);
}

void append_bytes_field(int field_number, std::string_view bytes, std::string& frame) {
  append_varint(frame, field_number << 3 | kLengthDelimited);
  append_length_prefixed(frame, bytes);
}

void append_message_field(int field_number, const google::protobuf::MessageLite& message,
                          std::string& frame) {
  append_extended_message(field_number, message, {}, frame);
}

void append_reply_field(uint64_t request_id, const v1::Reply& reply, std::string& frame) {
  std::string id_field;
  if (reply.request_id() != request_id) {
    append_varint(id_field, v1::Reply::kRequestIdFieldNumber << 3 | kVarint);
    append_varint(id_field, request_id);
  }
  append_extended_message(v1::ServerFrame::kRepliesFieldNumber, reply, id_field, frame);
}

Refusal parse_client_frame(std::string_view bytes, size_t max_field_count, v1::ClientFrame& frame) {
  static const std::vector<FieldTree> fields = build_field_trees(*v1::ClientFrame::descriptor());
  FieldScan scan{.max_field_count = max_field_count};
  const bool is_well_formed = scan.scan_message(bytes, fields);
  if (scan.field_count > max_field_count) {
    return make_error(v1::LIMIT_EXCEEDED, "the frame has more than {} fields", max_field_count);
  }
  if (!is_well_formed || !frame.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_error(v1::MALFORMED_FRAME,
                      "the frame of {} bytes is not a ClientFrame with UTF-8 text", bytes.size());
  }
  if (scan.has_unknown_field) frame.DiscardUnknownFields();
  return {};
}

}  // namespace subspace
