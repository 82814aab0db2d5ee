#pragma once

#include <deque>
#include <span>
#include <string>
#include <vector>

#include <boost/smart_ptr/intrusive_ptr.hpp>

#include "bench/version_splitter.h"
#include "checker/digest.h"
#include "client/difference_base.h"

namespace subspace::bench {

class VersionCache;

// What the meters, the record and later differences need of a version. Bots share it. The fields
// are in the order of how often they are read.
struct alignas(64) DecodedVersion {
  const VersionFields& get_fields() const { return base.fields; }
  std::string_view get_payload() const { return {base.payload.data(), base.payload.size()}; }

  VersionCache* cache = nullptr;
  // Of the encoded bytes, and of the base if they have a difference. Zero while it is unused.
  uint64_t encoding_hash = 0;
  uint64_t base_hash = 0;
  // Of the decoded fields and payload.
  uint64_t state_hash = 0;
  mutable uint32_t reference_count = 0;
  bool has_attributes = false;
  // Its write_kind is WRITE_KIND_UPDATE.
  bool is_update = false;
  checker::SharedDigest digest;
  DifferenceBase base;
  // The rest is valid if `has_attributes`. They are encoded.
  std::string attributes;
  uint64_t attributes_hash = 0;
  // make_definition_key() of their definition_hash.
  uint64_t definition_key = 0;
};

using VersionPointer = boost::intrusive_ptr<const DecodedVersion>;

// What one connection holds of a vessel.
struct SharedBase {
  VersionPointer state;
  // The newest version that had attributes, or null.
  VersionPointer attributes;
};

// The first bytes of a definition's hash. Zero if it is empty.
inline uint64_t make_definition_key(std::string_view hash) {
  return ByteReader(hash).read_big_endian<uint64_t>();
}

// Decodes a version once for all bots of a worker that receive the same bytes for the same base.
// Both are compared by 64-bit hashes, whereas the record keeps 32 bits of a state. It must outlive
// every VersionPointer.
class VersionCache {
 public:
  // Without `computes_digests`, the `digest` of a result is unset.
  explicit VersionCache(bool computes_digests) : computes_digests_(computes_digests) {}
  VersionCache(const VersionCache&) = delete;
  VersionCache& operator=(const VersionCache&) = delete;

  // Returns the `hash` for the next two methods, and prefetches its slot.
  uint64_t hash_encoding(const EncodedVersion& encoded) const;
  // Prefetches what advance_base() reads. `base` may be null.
  void prefetch_versions(uint64_t hash, const SharedBase* base) const;
  // Makes the decoded version `base.state`.
  Status advance_base(const EncodedVersion& encoded, uint64_t hash, SharedBase& base);

  // How many calls of advance_base() found no decoded version.
  uint64_t get_miss_count() const { return miss_count_; }

 private:
  // It holds no reference, so its version may have been reused.
  struct Slot {
    uint64_t encoding_hash = 0;
    const DecodedVersion* version = nullptr;
  };

  static constexpr size_t kSlotCount = size_t{1} << 16;

  friend void intrusive_ptr_release(const DecodedVersion* version);

  DecodedVersion& allocate_version();
  void free_version(DecodedVersion& version);
  Status decode_version(const EncodedVersion& encoded, const SharedBase& base,
                        DecodedVersion& version);
  void describe_version(const v1::VesselVersion& message, DecodedVersion& version) const;

  const bool computes_digests_;
  std::vector<Slot> slots_ = std::vector<Slot>(kSlotCount);
  std::deque<DecodedVersion> versions_;
  std::vector<DecodedVersion*> free_versions_;
  // Only the fields of an update are ever set.
  v1::VesselVersion update_message_;
  uint64_t miss_count_ = 0;
};

inline void intrusive_ptr_add_ref(const DecodedVersion* version) { ++version->reference_count; }

inline void intrusive_ptr_release(const DecodedVersion* version) {
  if (--version->reference_count == 0)
    version->cache->free_version(const_cast<DecodedVersion&>(*version));
}

}  // namespace subspace::bench
