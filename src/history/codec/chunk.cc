#include "history/codec/chunk.h"

#include "history/codec/byte_patch.h"
#include "history/reads/queries.h"
#include "history/records/record_format.h"

namespace subspace {
namespace {

constexpr size_t kMinChunkToFirstVersionRatio = 6;
// A smaller version takes as long to decode as one of this size.
constexpr size_t kMinVersionBytes = 8;

struct SegmentParts {
  uint64_t version_count = 0;
  std::string_view bits;
};

StatusOr<SegmentParts> split_segment(std::string_view segment, VesselId vessel) {
  SUBSPACE_ASSIGN_OR_RETURN(ByteReader reader, open_record(segment, "chunk"));
  const SegmentParts parts{reader.read_varint(), reader.get_remainder()};
  if (parts.version_count == 0) return make_malformed_error("chunk", vessel);
  return parts;
}

}  // namespace

void ChunkEncoder::append(const Version& version) {
  if (is_empty()) {
    payload_.encode_initial_value(
        lifetime_ == Lifetime::kPermanent ? std::string_view(version.payload) : "", bits_);
  }
  payload_.encode(version.payload, fields_.encode(*system_, version, bits_), bits_);
  if (version.attributes == last_attributes_) {
    write_empty_patch(bits_);
  } else {
    last_attributes_ = version.attributes;
    write_patch(bits_, attributes_, last_attributes_->get_encoded());
    attributes_ = last_attributes_->get_encoded();
  }
  ++segment_version_count_;
  if (++version_count_ == 1) first_version_bytes_ = get_segment_size();
}

bool ChunkEncoder::is_full(size_t target_bytes) const {
  return version_count_ * kMinVersionBytes >= target_bytes ||
         earlier_segment_bytes_ + get_segment_size() >=
             std::max(target_bytes, kMinChunkToFirstVersionRatio * first_version_bytes_);
}

std::string ChunkEncoder::finish(std::string prefix) const {
  std::string output = std::move(prefix) + begin_record();
  append_varint(output, segment_version_count_);
  output += bits_.get_bytes();
  return output;
}

void ChunkEncoder::begin_next_segment() {
  earlier_segment_bytes_ += get_segment_size();
  segment_version_count_ = 0;
  bits_ = {};
}

void ChunkEncoder::visit_state(auto&& visit) {
  visit(version_count_);
  visit(first_version_bytes_);
  visit(earlier_segment_bytes_);
  fields_.visit_state(visit);
  payload_.visit_state(visit);
}

std::string ChunkEncoder::save_state(const Version& reference) {
  BitWriter state;
  state.write_count(bits_.get_position());
  visit_state([&](auto value) { code_scalar(state, static_cast<int64_t>(value), 0); });
  write_patch(state, reference.payload, payload_.get_value());
  write_patch(state, reference.attributes->get_encoded(), attributes_);
  return std::string(state.get_bytes());
}

Status ChunkEncoder::restore_state(std::string_view state, std::string_view segment,
                                   const Version& reference) {
  BitReader reader(state);
  const size_t position = reader.read_count();
  visit_state([&]<typename Integer>(Integer& value) {
    int64_t decoded_value = 0;
    code_scalar(reader, decoded_value, 0);
    value = static_cast<Integer>(decoded_value);
  });
  apply_patch(reader, payload_.get_mutable_value() = reference.payload);
  apply_patch(reader, attributes_ = reference.attributes->get_encoded());

  SUBSPACE_ASSIGN_OR_RETURN(
      const SegmentParts parts,
      segment.empty() ? SegmentParts() : split_segment(segment, reference.vessel));
  if (reader.has_failed() || (position + 7) / 8 != parts.bits.size()) {
    return make_malformed_error("open chunk", reference.vessel);
  }
  bits_ = BitWriter(parts.bits, position);
  segment_version_count_ = parts.version_count;
  return absl::OkStatus();
}

Status ChunkDecoder::decode_segment(std::string_view segment) {
  SUBSPACE_ASSIGN_OR_RETURN(const SegmentParts parts, split_segment(segment, vessel_));
  BitReader bits(parts.bits);
  if (!has_version_) coders_.payload.decode_initial_value(bits);
  for (uint64_t index = 0; index < parts.version_count && !has_stopped_; ++index) {
    const CodedFields previous_fields = coders_.fields.get_fields();
    const PayloadCoder::Step step = coders_.fields.decode(bits);
    if (std::exchange(has_version_, true) &&
        coders_.fields.get_fields().stamp > start_time_.value) {
      SUBSPACE_RETURN_IF_ERROR(visit_version(previous_fields));
    }
    coders_.payload.decode(step, bits);
    if (apply_patch(bits, coders_.attributes)) parsed_attributes_ = nullptr;
    if (bits.has_failed()) return make_malformed_error("chunk", vessel_);
  }
  return absl::OkStatus();
}

Status ChunkDecoder::finish_chunk() {
  if (!std::exchange(has_version_, false) || has_stopped_) return absl::OkStatus();
  SUBSPACE_RETURN_IF_ERROR(visit_version(coders_.fields.get_fields()));
  coders_ = {};
  parsed_attributes_ = nullptr;
  return absl::OkStatus();
}

Status ChunkDecoder::visit_version(const CodedFields& fields) {
  if (!parsed_attributes_) parsed_attributes_ = Attributes::parse(coders_.attributes);
  if (!parsed_attributes_) return make_malformed_error("chunk", vessel_);
  auto version = std::make_shared<Version>(fields.make_version());
  version->vessel = vessel_;
  version->payload = coders_.payload.get_value();
  version->attributes = parsed_attributes_;
  has_stopped_ = !visitor_(std::move(version));
  return absl::OkStatus();
}

StatusOr<std::vector<VersionPtr>> decode_chunk(std::string_view chunk, VesselId vessel) {
  std::vector<VersionPtr> versions;
  const auto add_version = [&](const VersionPtr& version) {
    versions.push_back(version);
    return true;
  };
  ChunkDecoder decoder(vessel, kStartOfTime, add_version);
  SUBSPACE_RETURN_IF_ERROR(decoder.decode_segment(chunk));
  SUBSPACE_RETURN_IF_ERROR(decoder.finish_chunk());
  return versions;
}

}  // namespace subspace
