#include "view/cache/held_version.h"

#include <algorithm>
#include <memory>

#include "common/prefetch.h"
#include "view/wire_fields.h"

namespace subspace {
namespace {

void encode_motion_fields(const VersionHeader& header, auto& fields) {
  fields.add_varint(v1::Motion::kBodyIdFieldNumber, header.body.value);
  fields.add_varint(v1::Motion::kIsLandedFieldNumber, header.is_landed != 0);
  for (int axis = 0; axis < 3; ++axis)
    fields.add_zigzag(v1::Motion::kXMmFieldNumber + axis, header.position_mm[axis]);
  for (int axis = 0; axis < 3; ++axis)
    fields.add_zigzag(v1::Motion::kVxUmSFieldNumber + axis, header.velocity_um_s[axis]);
  for (int axis = 0; axis < 3; ++axis)
    fields.add_zigzag(v1::Motion::kAxUmS2FieldNumber + axis, header.thrust_um_s2[axis]);
}

// The encoding of a v1::VesselVersion without attributes. `record` must outlive it.
class VersionEncoding {
 public:
  explicit VersionEncoding(const VersionRecord& record) : record_(record) {
    FieldSizeCounter counter;
    encode_motion_fields(record.header, counter);
    motion_size_ = counter.get_size();
    counter.add_length(v1::VesselState::kMotionFieldNumber, motion_size_);
    encode_state_end(counter);
    state_size_ = counter.get_size();
    encode_version_start(counter);
    encode_version_end(counter);
    size_ = counter.get_size();
  }

  uint32_t get_size() const { return size_; }

  void write_fields(FieldWriter fields) const {
    encode_version_start(fields);
    fields.add_length(v1::VesselState::kMotionFieldNumber, motion_size_);
    encode_motion_fields(record_.header, fields);
    encode_state_end(fields);
    encode_version_end(fields);
  }

 private:
  using Message = v1::VesselVersion;

  void encode_version_start(auto& fields) const {
    const VersionHeader& header = record_.header;
    fields.add_fixed64(Message::kVesselIdFieldNumber, header.vessel.value);
    fields.add_varint(Message::kSequenceFieldNumber, header.sequence);
    fields.add_varint(Message::kStampFieldNumber, header.stamp.value);
    fields.add_varint(Message::kWriteKindFieldNumber, header.write_kind);
    fields.add_length(Message::kStateFieldNumber, state_size_);
  }

  void encode_state_end(auto& fields) const {
    fields.add_fixed64(v1::VesselState::kAttitudeFieldNumber, record_.header.attitude);
    fields.add_bytes(v1::VesselState::kPayloadFieldNumber, record_.payload);
  }

  void encode_version_end(auto& fields) const {
    const VersionHeader& header = record_.header;
    const EventFields& event = record_.event;
    fields.add_varint(Message::kStateAgeMsFieldNumber,
                      static_cast<uint64_t>(header.stamp.value) - header.epoch.value);
    fields.add_varint(Message::kActorIdFieldNumber, event.actor.value);
    fields.add_varint(Message::kClusterTimeFieldNumber, event.cluster_time.value);
    fields.add_fixed64(Message::kPartnerIdFieldNumber, event.partner.value);
    fields.add_varint(Message::kPartnerSequenceFieldNumber, event.partner_sequence);
  }

  const VersionRecord& record_;
  uint32_t motion_size_ = 0;
  uint32_t state_size_ = 0;
  uint32_t size_ = 0;
};

size_t get_allocation_size(uint32_t encoded_size) {
  constexpr size_t kSizeStep = 64;
  return (sizeof(HeldVersion) + encoded_size + FieldWriter::kPaddingBytes + kSizeStep - 1) /
         kSizeStep * kSizeStep;
}

}  // namespace

// Without the size, the allocator would look it up, which is a cache miss.
void HeldVersion::destroy_version(const HeldVersion* version) {
  const size_t size = get_allocation_size(version->encoded_size);
  std::destroy_at(version);
  std::allocator<char>().deallocate(reinterpret_cast<char*>(const_cast<HeldVersion*>(version)),
                                    size);
}

bool have_equal_docking(const HeldVersion* previous, const HeldVersion* next) {
  const auto is_alone = [](const HeldVersion* version) {
    return version == nullptr || (!version->is_docked && !version->has_visitors);
  };
  if (is_alone(previous) || is_alone(next)) return is_alone(previous) == is_alone(next);
  return previous->attributes == next->attributes ||
         (previous->attributes->host == next->attributes->host &&
          previous->attributes->visitors == next->attributes->visitors);
}

VersionDecoder::~VersionDecoder() {
  if (!spare_memory_.empty())
    std::allocator<char>().deallocate(spare_memory_.data(), spare_memory_.size());
}

char* VersionDecoder::allocate_memory(size_t size) {
  std::allocator<char> allocator;
  const std::span<char> memory = std::exchange(spare_memory_, {allocator.allocate(size), size});
  prefetch_bytes(spare_memory_.data(), size);
  if (memory.size() == size) return memory.data();
  if (!memory.empty()) allocator.deallocate(memory.data(), memory.size());
  return allocator.allocate(size);
}

HeldAttributesPtr VersionDecoder::decode_attributes(std::string_view encoded,
                                                    const HeldAttributes* known) {
  if (known != nullptr && known->encoded == encoded) return known;
  if (!scratch_.ParseFromArray(encoded.data(), static_cast<int>(encoded.size()))) return nullptr;
  boost::intrusive_ptr attributes(new HeldAttributes);
  attributes->encoded = encoded;
  attributes->host = VesselId(scratch_.host_id());
  for (const auto& port : scratch_.occupied_ports())
    attributes->visitors.emplace_back(port.visitor_id());
  std::ranges::sort(attributes->visitors);
  attributes->has_visitors = !attributes->visitors.empty();
  return attributes;
}

[[gnu::flatten]] HeldVersionPtr VersionDecoder::decode_version(const VersionRecord& record,
                                                               HeldAttributesPtr attributes) {
  const VersionHeader& header = record.header;
  if (!attributes || !system_.find_body(header.body)) return nullptr;
  const VersionEncoding encoding(record);
  char* memory = allocate_memory(get_allocation_size(encoding.get_size()));
  encoding.write_fields(FieldWriter(memory + sizeof(HeldVersion)));
  // An initializer list would first zero the object, with a slow string instruction.
  auto* version = new (memory) HeldVersion;
  version->encoded_size = encoding.get_size();
  version->is_event = header.write_kind != v1::WRITE_KIND_UPDATE;
  version->is_removal = header.write_kind == v1::WRITE_KIND_REMOVE;
  version->has_partner = record.event.partner != VesselId();
  version->is_docked = attributes->host != VesselId();
  version->has_visitors = attributes->has_visitors;
  version->vessel = header.vessel;
  version->sequence = header.sequence;
  version->stamp = header.stamp;
  version->pair_time = header.pair_time;
  version->motion = header.get_motion();
  version->attributes = std::move(attributes);
  return version;
}

}  // namespace subspace
