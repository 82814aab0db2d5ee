#include "history/chunk.h"

#include "history/queries.h"
#include "history/record_format.h"

namespace subspace {
namespace {

constexpr size_t kMinChunkToFirstVersionRatio = 6;
// A smaller version takes as long to decode as one of this size.
constexpr size_t kMinVersionBytes = 8;

struct ChunkParts {
  uint64_t version_count;
  std::string_view bits;
  std::string_view literals;
};

StatusOr<ChunkParts> split_chunk(std::string_view chunk, VesselId vessel) {
  SUBSPACE_ASSIGN_OR_RETURN(ByteReader reader, open_record(chunk, "chunk"));
  const ChunkParts parts{reader.read_varint(), reader.read_length_prefixed(),
                         reader.get_remainder()};
  if (reader.has_failed() || parts.version_count == 0) return make_malformed_error("chunk", vessel);
  return parts;
}

class ChunkDecoder {
 public:
  ChunkDecoder(std::string_view bits, std::string_view literals)
      : bits_(bits), literals_(literals) {}

  // A version is decoded in two steps, so that its stamp is known before the payload and the
  // attributes of its predecessor are overwritten.
  UniverseTime decode_next_fields() {
    next_fields_.decode(bits_);
    return next_fields_.get_stamp();
  }

  bool decode_next_strings() {
    using enum BytePatchCoder::Result;
    fields_ = next_fields_;
    if (payload_.decode(bits_, literals_) == kMalformed) return false;
    const BytePatchCoder::Result result = attributes_.decode(bits_, literals_);
    if (result != kUnchanged) parsed_attributes_ = nullptr;
    return result != kMalformed && !bits_.has_failed();
  }

  // Returns null if the attributes are malformed.
  VersionPtr make_version(VesselId vessel) {
    if (!parsed_attributes_) parsed_attributes_ = Attributes::parse(attributes_.get_value());
    if (!parsed_attributes_) return nullptr;
    auto version = std::make_shared<Version>(fields_.make_version());
    version->vessel = vessel;
    version->payload = payload_.get_value();
    version->attributes = parsed_attributes_;
    return version;
  }

 private:
  BitReader bits_;
  ByteReader literals_;
  FieldCoder fields_;
  FieldCoder next_fields_;
  BytePatchCoder payload_;
  BytePatchCoder attributes_;
  AttributesPtr parsed_attributes_;
};

}  // namespace

// A coder has the same state after decoding a version as after encoding it.
Status ChunkEncoder::resume_chunk(std::string_view chunk, VesselId vessel) {
  using enum BytePatchCoder::Result;
  SUBSPACE_ASSIGN_OR_RETURN(const ChunkParts parts, split_chunk(chunk, vessel));
  BitReader bits(parts.bits);
  ByteReader literals(parts.literals);
  const auto count_literals = [&] {
    return parts.literals.size() - literals.get_remainder().size();
  };
  while (version_count_ < parts.version_count) {
    fields_.decode(bits);
    if (payload_.decode(bits, literals) == kMalformed ||
        attributes_.decode(bits, literals) == kMalformed || bits.has_failed()) {
      return make_malformed_error("chunk", vessel);
    }
    if (++version_count_ == 1) {
      first_version_bytes_ = (bits.get_position() + 7) / 8 + count_literals();
    }
  }
  bits_ = BitWriter(parts.bits, bits.get_position());
  literals_ = parts.literals.substr(0, count_literals());
  return absl::OkStatus();
}

void ChunkEncoder::append(const Version& version) {
  fields_.encode(*system_, version, bits_);
  payload_.encode(version.payload, bits_, literals_);
  attributes_.encode(version.attributes->get_encoded(), bits_, literals_);
  if (++version_count_ == 1) first_version_bytes_ = get_byte_count();
}

bool ChunkEncoder::is_full(size_t target_bytes) const {
  return version_count_ * kMinVersionBytes >= target_bytes ||
         get_byte_count() >=
             std::max(target_bytes, kMinChunkToFirstVersionRatio * first_version_bytes_);
}

std::string ChunkEncoder::finish() const {
  std::string chunk = begin_record();
  append_varint(chunk, version_count_);
  append_varint(chunk, bits_.get_byte_count());
  chunk.reserve(chunk.size() + get_byte_count());
  bits_.append_to(chunk);
  chunk += literals_;
  return chunk;
}

Status visit_chunk(std::string_view chunk, VesselId vessel, UniverseTime start_time,
                   VersionVisitor visitor) {
  SUBSPACE_ASSIGN_OR_RETURN(const ChunkParts parts, split_chunk(chunk, vessel));
  ChunkDecoder decoder(parts.bits, parts.literals);
  decoder.decode_next_fields();
  for (uint64_t remaining_count = parts.version_count; remaining_count > 0; --remaining_count) {
    if (!decoder.decode_next_strings()) return make_malformed_error("chunk", vessel);
    if (remaining_count > 1 && decoder.decode_next_fields() <= start_time) continue;
    const VersionPtr version = decoder.make_version(vessel);
    if (!version) return make_malformed_error("chunk", vessel);
    if (!visitor(version)) break;
  }
  return absl::OkStatus();
}

StatusOr<std::vector<VersionPtr>> decode_chunk(std::string_view chunk, VesselId vessel) {
  std::vector<VersionPtr> versions;
  SUBSPACE_RETURN_IF_ERROR(visit_chunk(chunk, vessel, kStartOfTime, [&](const VersionPtr& version) {
    versions.push_back(version);
    return true;
  }));
  return versions;
}

}  // namespace subspace
