#include "bench/version_splitter.h"

#include "model/version_difference.h"
#include "subspace/v1/frame.pb.h"

namespace subspace::bench {
namespace {

// The low bits of a protobuf tag.
enum WireType : uint8_t { kVarint = 0, kFixed64 = 1, kLengthDelimited = 2, kFixed32 = 5 };

constexpr uint32_t make_tag(uint32_t number, WireType type = kLengthDelimited) {
  return number << 3 | type;
}

// Calls visit(tag, value, whole_field) for each field, with an empty value for a varint. Returns
// false if `message` is malformed, or as soon as a call does.
bool visit_fields(std::string_view message, auto visit) {
  for (ByteReader reader(message); !reader.is_empty();) {
    const char* start = reader.get_remainder().data();
    const auto tag = static_cast<uint32_t>(reader.read_varint());
    std::string_view value;
    if (const uint32_t type = tag % 8; type == kLengthDelimited) {
      value = reader.read_length_prefixed();
    } else if (type == kVarint) {
      reader.read_varint();
    } else if (type == kFixed64 || type == kFixed32) {
      value = reader.read_bytes(type == kFixed64 ? 8 : 4);
    } else {
      return false;
    }
    if (reader.has_failed() ||
        !visit(tag, value, std::string_view(start, reader.get_remainder().data()))) {
      return false;
    }
  }
  return true;
}

}  // namespace

std::optional<std::string_view> VersionSplitter::split_frame(std::string_view frame) {
  versions_.clear();
  remaining_frame_.clear();
  const char* copy_start = frame.data();
  std::string_view differences;
  const auto split_field = [&](uint32_t tag, std::string_view value, std::string_view field) {
    if (tag != make_tag(v1::ServerFrame::kViewFieldNumber)) return true;
    if (!split_view(value, differences)) return false;
    remaining_frame_.append(std::string_view(copy_start, field.data()));
    copy_start = field.data() + field.size();
    append_varint(remaining_frame_, tag);
    append_length_prefixed(remaining_frame_, remaining_view_);
    return true;
  };
  if (!visit_fields(frame, split_field) || !add_differences(differences)) return std::nullopt;
  if (remaining_frame_.empty()) return frame;
  return remaining_frame_.append(frame.substr(copy_start - frame.data()));
}

bool VersionSplitter::split_view(std::string_view view, std::string_view& differences) {
  remaining_view_.clear();
  return visit_fields(view, [&](uint32_t tag, std::string_view value, std::string_view field) {
    if (tag == make_tag(v1::ViewUpdate::kVersionsFieldNumber)) return add_version(value);
    if (tag == make_tag(v1::ViewUpdate::kDifferencesFieldNumber)) {
      differences = value;
    } else {
      remaining_view_.append(field);
    }
    return true;
  });
}

bool VersionSplitter::add_version(std::string_view version) {
  VesselId vessel;
  std::string_view difference;
  const auto read_field = [&](uint32_t tag, std::string_view value, std::string_view) {
    if (tag == make_tag(v1::VesselVersion::kVesselIdFieldNumber, kFixed64))
      vessel.value = boost::endian::load_little_u64(reinterpret_cast<const uint8_t*>(value.data()));
    if (tag == make_tag(v1::VesselVersion::kDifferenceFieldNumber)) difference = value;
    return true;
  };
  if (!visit_fields(version, read_field)) return false;
  if (difference.empty()) {
    versions_.push_back({vessel, version, EncodedVersion::Kind::kWhole});
    return true;
  }
  ByteReader reader(difference);
  versions_.push_back(
      {skip_difference(reader), version, EncodedVersion::Kind::kEmbeddedDifference});
  return !reader.has_failed();
}

bool VersionSplitter::add_differences(std::string_view differences) {
  for (ByteReader reader(differences); !reader.is_empty();) {
    const char* start = reader.get_remainder().data();
    const VesselId vessel = skip_difference(reader);
    if (reader.has_failed()) return false;
    versions_.push_back(
        {vessel, {start, reader.get_remainder().data()}, EncodedVersion::Kind::kDifference});
  }
  return true;
}

}  // namespace subspace::bench
