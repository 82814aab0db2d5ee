#include "bench/version_cache.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "client/message_support.h"
#include "common/prefetch.h"

namespace subspace::bench {
namespace {

using Kind = EncodedVersion::Kind;

// Covers a DecodedVersion up to the first bytes of its payload, which the meters read.
constexpr size_t kMeasuredBytes = 256;

uint64_t hash_bytes(std::string_view bytes, uint64_t seed = 0) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

uint64_t hash_state(const DecodedVersion& version) {
  const auto hash_integers = [](auto... values) {
    const std::array words{static_cast<uint64_t>(values)...};
    return XXH3_64bits(words.data(), sizeof(words));
  };
  const auto& [vessel, sequence, stamp, motion, attitude, unused_payload] = version.get_fields();
  const auto& [epoch, position, velocity, thrust, body, is_landed] = motion;
  return hash_bytes(
      version.get_payload(),
      hash_integers(vessel.value, sequence, stamp.value, attitude, epoch.value, position[0],
                    position[1], position[2], velocity[0], velocity[1], velocity[2], thrust[0],
                    thrust[1], thrust[2], body.value, is_landed));
}

// Of all that the result of decoding depends on, besides the encoded bytes.
uint64_t hash_base(Kind kind, const SharedBase& base) {
  if (kind == Kind::kWhole) return 0;
  const bool reads_attributes = kind == Kind::kEmbeddedDifference && base.attributes != nullptr;
  return base.state->state_hash ^ (reads_attributes ? base.attributes->attributes_hash : 0);
}

}  // namespace

uint64_t VersionCache::hash_encoding(const EncodedVersion& encoded) const {
  const uint64_t hash =
      std::max<uint64_t>(hash_bytes(encoded.bytes, static_cast<uint64_t>(encoded.kind)), 1);
  __builtin_prefetch(&slots_[hash % kSlotCount]);
  return hash;
}

void VersionCache::prefetch_versions(uint64_t hash, const SharedBase* base) const {
  const Slot& slot = slots_[hash % kSlotCount];
  const bool is_hit = slot.encoding_hash == hash;
  if (is_hit) prefetch_bytes(slot.version, kMeasuredBytes);
  if (base != nullptr) prefetch_bytes(base->state.get(), is_hit ? 1 : sizeof(DecodedVersion));
}

Status VersionCache::advance_base(const EncodedVersion& encoded, uint64_t hash, SharedBase& base) {
  if (encoded.kind != Kind::kWhole && base.state == nullptr)
    return make_missing_base_error(encoded.vessel);
  const uint64_t base_hash = hash_base(encoded.kind, base);
  Slot& slot = slots_[hash % kSlotCount];
  if (slot.encoding_hash == hash && slot.version->encoding_hash == hash &&
      slot.version->base_hash == base_hash) {
    base.state = slot.version;
  } else {
    ++miss_count_;
    DecodedVersion& version = allocate_version();
    VersionPointer reference(&version);
    SUBSPACE_RETURN_IF_ERROR(decode_version(encoded, base, version));
    version.encoding_hash = hash;
    version.base_hash = base_hash;
    slot = {hash, &version};
    base.state = std::move(reference);
  }
  if (base.state->has_attributes) base.attributes = base.state;
  return absl::OkStatus();
}

DecodedVersion& VersionCache::allocate_version() {
  if (free_versions_.empty()) {
    versions_.emplace_back().cache = this;
    return versions_.back();
  }
  DecodedVersion& version = *free_versions_.back();
  free_versions_.pop_back();
  if (!free_versions_.empty()) prefetch_object(free_versions_.back());
  return version;
}

void VersionCache::free_version(DecodedVersion& version) {
  version.encoding_hash = 0;
  if (version.has_attributes) std::string().swap(version.attributes);
  free_versions_.push_back(&version);
}

Status VersionCache::decode_version(const EncodedVersion& encoded, const SharedBase& base,
                                    DecodedVersion& version) {
  const auto apply_record = [&](std::string_view record, v1::VesselVersion& message) -> Status {
    SUBSPACE_ASSIGN_OR_RETURN(const VersionDifference difference, parse_difference(record));
    version.base = base.state->base;
    return version.base.apply_record(difference, message);
  };
  if (encoded.kind == Kind::kDifference) {
    SUBSPACE_RETURN_IF_ERROR(apply_record(encoded.bytes, update_message_));
    describe_version(update_message_, version);
    return absl::OkStatus();
  }
  StackMessage<v1::VesselVersion> storage;
  v1::VesselVersion* message = storage.parse_bytes(encoded.bytes);
  if (message == nullptr) return absl::DataLossError("a version of a view is malformed");
  if (encoded.kind == Kind::kWhole) {
    version.base.assign_version(*message);
  } else {
    SUBSPACE_RETURN_IF_ERROR(apply_record(message->difference(), *message));
    const std::string no_attributes;
    restore_attributes(base.attributes ? base.attributes->attributes : no_attributes, *message);
  }
  describe_version(*message, version);
  return absl::OkStatus();
}

void VersionCache::describe_version(const v1::VesselVersion& message,
                                    DecodedVersion& version) const {
  version.state_hash = hash_state(version);
  version.is_update = message.write_kind() == v1::WRITE_KIND_UPDATE;
  version.has_attributes = message.has_attributes();
  if (version.has_attributes) {
    message.attributes().SerializeToString(&version.attributes);
    version.attributes_hash = hash_bytes(version.attributes);
    version.definition_key = make_definition_key(message.attributes().definition_hash());
  }
  if (computes_digests_) version.digest = {make_digest(message, checker::Form::kOriginal)};
}

}  // namespace subspace::bench
