#pragma once

#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>

#include "common/status.h"
#include "history/codec/field_coder.h"

namespace subspace {

// A chunk is a self-contained, lossless encoding of some versions of one vessel, each coded against
// those before it. It consists of one or more segments. docs/history.md describes the format.
class ChunkEncoder {
 public:
  // Only a permanent chunk repays the compression of its first payload.
  enum class Lifetime : uint8_t { kTemporary, kPermanent };

  explicit ChunkEncoder(const SolarSystem& system, Lifetime lifetime = Lifetime::kTemporary)
      : system_(&system), lifetime_(lifetime) {}

  void append(const Version& version);

  bool is_empty() const { return version_count_ == 0; }
  Motion get_last_motion() const { return fields_.get_fields().make_motion(); }
  // True once a reader would have to decode too much to reach a further version, and the first
  // version, which is coded in full, is a small part of the chunk.
  bool is_full(size_t target_bytes) const;

  // Of the current segment. Zero if it has no version.
  size_t get_segment_size() const { return bits_.get_bytes().size(); }
  // Returns `prefix` and the current segment, which may still grow.
  std::string finish(std::string prefix = {}) const;
  void begin_next_segment();

  // With the current segment, the state lets a later checkpoint continue without decoding the
  // chunk. It is coded against `reference`, which restore_state() needs too.
  std::string save_state(const Version& reference);
  // Call it before append(). `segment` is empty if it had no version.
  Status restore_state(std::string_view state, std::string_view segment, const Version& reference);

 private:
  void visit_state(auto&& visit);

  const SolarSystem* system_;
  Lifetime lifetime_;
  FieldCoder fields_;
  PayloadCoder payload_;
  std::string attributes_;
  // If not null, attributes_ is its encoding.
  AttributesPtr last_attributes_;
  BitWriter bits_;
  size_t version_count_ = 0;
  size_t segment_version_count_ = 0;
  size_t first_version_bytes_ = 0;
  size_t earlier_segment_bytes_ = 0;
};

// Visits the versions of a chunk in order, except those whose successor in the chunk is stamped at
// or before `start_time`. Safe for any input; a malformed segment yields kDataLoss.
class ChunkDecoder {
 public:
  // Returns false to stop.
  using Visitor = absl::FunctionRef<bool(const VersionPtr&)>;

  // `visitor` must outlive the decoder.
  ChunkDecoder(VesselId vessel, UniverseTime start_time, Visitor visitor)
      : vessel_(vessel), start_time_(start_time), visitor_(visitor) {}

  bool has_stopped() const { return has_stopped_; }

  Status decode_segment(std::string_view segment);
  // Visits the last version, if any. The next segment starts another chunk.
  Status finish_chunk();

 private:
  struct Coders {
    FieldCoder fields;
    PayloadCoder payload;
    std::string attributes;
  };

  Status visit_version(const CodedFields& fields);

  VesselId vessel_;
  UniverseTime start_time_;
  Visitor visitor_;
  Coders coders_;
  // Null until a visited version needs coders_.attributes.
  AttributesPtr parsed_attributes_;
  // Whether the coders hold a version, which is visited once its successor's stamp is known.
  bool has_version_ = false;
  bool has_stopped_ = false;
};

// For a chunk of one segment. The result is never empty.
StatusOr<std::vector<VersionPtr>> decode_chunk(std::string_view chunk, VesselId vessel);

}  // namespace subspace
