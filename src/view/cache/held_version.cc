#include "view/cache/held_version.h"

#include <algorithm>
#include <cstring>
#include <memory>

#include "common/prefetch.h"

#include "model/privacy.h"
#include "model/vessel_update.h"

namespace subspace {
namespace {

size_t get_allocation_size(size_t payload_size, bool is_event) {
  constexpr size_t kSizeStep = 64;
  const size_t size = sizeof(HeldVersion) + payload_size + (is_event ? sizeof(EventFields) : 0);
  return (size + kSizeStep - 1) / kSizeStep * kSizeStep;
}

}  // namespace

// Without the size, the allocator would look it up, which is a cache miss.
void HeldVersion::destroy_version(const HeldVersion* version) {
  const size_t size = get_allocation_size(version->payload_size, version->is_event);
  std::destroy_at(version);
  std::allocator<char>().deallocate(reinterpret_cast<char*>(const_cast<HeldVersion*>(version)),
                                    size);
}

EventFields HeldVersion::get_event_fields() const {
  EventFields fields;
  if (is_event) std::memcpy(&fields, get_payload().data() + payload_size, sizeof(fields));
  return fields;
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
  attributes->plan = PlanLegs(scratch_.flight_plan());
  for (const Motion& leg : attributes->plan.get_legs()) {
    if (!system_.find_body(leg.body)) return nullptr;
  }
  if (scratch_.access().hides_cargo()) {
    scratch_.clear_cargo();
    attributes->redaction = std::make_unique<HeldAttributes::Redaction>(
        scratch_.SerializeAsString(), list_trusted_players(scratch_));
  }
  return attributes;
}

const std::string& HeldAttributes::get_encoded_for(PlayerId reader) const {
  const bool is_hidden = redaction && std::ranges::count(redaction->trusted_players, reader) == 0;
  return is_hidden ? redaction->encoded : encoded;
}

[[gnu::flatten]] HeldVersionPtr VersionDecoder::decode_version(const VersionRecord& record,
                                                               HeldAttributesPtr attributes) {
  const VersionHeader& header = record.header;
  if (!attributes || !system_.find_body(header.body)) return nullptr;
  const bool is_event = header.write_kind != v1::WRITE_KIND_UPDATE;
  char* memory = allocate_memory(get_allocation_size(record.payload.size(), is_event));
  char* payload_end =
      std::copy_n(record.payload.data(), record.payload.size(), memory + sizeof(HeldVersion));
  if (is_event) std::memcpy(payload_end, &record.event, sizeof(record.event));
  // An initializer list would first zero the object, with a slow string instruction.
  auto* version = new (memory) HeldVersion;
  version->payload_size = record.payload.size();
  version->write_kind = header.write_kind;
  version->is_event = is_event;
  version->is_removal = header.write_kind == v1::WRITE_KIND_REMOVE;
  version->has_partner = record.event.partner != VesselId();
  version->is_docked = attributes->host != VesselId();
  version->has_visitors = attributes->has_visitors;
  version->has_legs = is_event && !attributes->plan.get_legs().empty();
  version->vessel = header.vessel;
  version->sequence = header.sequence;
  version->stamp = header.stamp;
  version->pair_time = header.pair_time;
  version->motion = header.get_motion();
  version->attitude = header.attitude;
  version->attributes = std::move(attributes);
  return version;
}

HeldVersion* VersionDecoder::allocate_update(const HeldVersion& base, const VersionFields& fields,
                                             uint32_t payload_size) {
  auto* version = new (allocate_memory(get_allocation_size(payload_size, false))) HeldVersion;
  version->payload_size = payload_size;
  version->is_docked = base.is_docked;
  version->has_visitors = base.has_visitors;
  version->vessel = base.vessel;
  version->sequence = fields.sequence;
  version->stamp = fields.stamp;
  version->pair_time = base.pair_time;
  version->motion = fields.motion;
  version->attitude = fields.attitude;
  version->attributes = base.attributes;
  return version;
}

HeldVersionPtr VersionDecoder::make_successor(const HeldVersion& base, const VesselUpdate& update) {
  HeldVersion* version = allocate_update(
      base, {base.vessel, base.sequence + 1, update.motion.epoch, update.motion, update.attitude},
      update.payload.size());
  update.payload.copy(reinterpret_cast<char*>(version + 1), update.payload.size());
  return version;
}

HeldVersionPtr VersionDecoder::decode_difference(const VersionDifference& difference,
                                                 const HeldVersion& base) {
  VersionFields fields{base.vessel, base.sequence, base.stamp, base.motion, base.attitude};
  apply_difference(difference, fields);
  const uint32_t payload_size = difference.payload_size.value_or(base.payload_size);
  const boost::intrusive_ptr version(allocate_update(base, fields, payload_size));
  version->difference.store_record(difference.sequence_step, difference.encoded);

  const std::span payload(reinterpret_cast<char*>(version.get() + 1), payload_size);
  std::ranges::fill(payload.subspan(base.get_payload().copy(payload.data(), payload_size)), '\0');
  if (!apply_payload_runs(difference, payload) || !system_.find_body(fields.motion.body))
    return nullptr;
  return version;
}

}  // namespace subspace
