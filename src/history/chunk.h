#pragma once

#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>

#include "common/status.h"
#include "history/byte_patch.h"
#include "history/field_coder.h"

namespace subspace {

// A chunk is a self-contained, lossless encoding of some versions of one vessel, each coded against
// the one before it. docs/history.md describes the format.
class ChunkEncoder {
 public:
  explicit ChunkEncoder(const SolarSystem& system) : system_(&system) {}

  // Restores the encoder whose finish() returned `chunk`. Call it before append().
  Status resume_chunk(std::string_view chunk, VesselId vessel);
  void append(const Version& version);

  // True once a reader would have to decode too much to reach a further version, and the first
  // version, which is coded in full, is a small part of the chunk.
  bool is_full(size_t target_bytes = 2048) const;
  std::string finish() const;

 private:
  size_t get_byte_count() const { return bits_.get_byte_count() + literals_.size(); }

  const SolarSystem* system_;
  FieldCoder fields_;
  BytePatchCoder payload_;
  BytePatchCoder attributes_;
  BitWriter bits_;
  std::string literals_;
  size_t version_count_ = 0;
  size_t first_version_bytes_ = 0;
};

// Returns false to stop.
using VersionVisitor = absl::FunctionRef<bool(const VersionPtr&)>;

// Visits the versions of `chunk` in order, except those whose successor in the chunk is stamped at
// or before `start_time`. Safe for any input; a malformed chunk yields kDataLoss.
Status visit_chunk(std::string_view chunk, VesselId vessel, UniverseTime start_time,
                   VersionVisitor visitor);

// The result is never empty.
StatusOr<std::vector<VersionPtr>> decode_chunk(std::string_view chunk, VesselId vessel);

}  // namespace subspace
