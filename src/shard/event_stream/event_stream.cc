#include "shard/event_stream/event_stream.h"

#include <algorithm>
#include <map>
#include <utility>

#include <google/protobuf/unknown_field_set.h>

#include "common/check.h"
#include "model/attribute_parts.h"

namespace subspace {
namespace {

// A read ends with the event that takes it past this size.
constexpr size_t kPreferredEventReadBytes = size_t{256} << 10;

void add_cargo(const Attributes& attributes, int64_t sign,
               std::map<uint32_t, int64_t>& quantities) {
  const std::string_view cargo = split_at_cargo(attributes.get_encoded()).cargo;
  v1::VesselAttributes message;
  SUBSPACE_CHECK(message.ParseFromArray(cargo.data(), static_cast<int>(cargo.size())));
  for (const v1::Goods& goods : message.cargo())
    quantities[goods.good_id()] += sign * static_cast<int64_t>(goods.quantity());
}

}  // namespace

std::string UnstoredEvent::encode_message() const {
  v1::VesselEvent event;
  v1::VesselVersion& message = *event.mutable_version();
  encode_version_without_attributes(*version, message);
  message.mutable_state()->clear_payload();
  message.set_real_time_ms(real_time_ms);
  // As an unknown field, the attributes are copied without being parsed.
  v1::VesselVersion::GetReflection()->MutableUnknownFields(&message)->AddLengthDelimited(
      v1::VesselVersion::kAttributesFieldNumber, version->attributes->get_encoded());

  std::map<uint32_t, int64_t> changes;
  if (!version->is_removal()) add_cargo(*version->attributes, 1, changes);
  if (previous_attributes != nullptr) add_cargo(*previous_attributes, -1, changes);
  for (const auto& [good_id, quantity_change] : changes) {
    if (quantity_change == 0) continue;
    v1::CargoChange& change = *event.add_cargo_changes();
    change.set_good_id(good_id);
    change.set_quantity_change(quantity_change);
  }
  return event.SerializeAsString();
}

StatusOr<v1::EventPage> EventStreamRead::finish_read(const EventStreamStore& store) const {
  v1::EventPage page;
  size_t byte_count = 0;
  const auto has_capacity = [&] {
    return std::cmp_less(page.events_size(), limit) && byte_count < kPreferredEventReadBytes;
  };
  const auto add_event = [&](v1::VesselEvent event) {
    byte_count += event.ByteSizeLong();
    *page.add_events() = std::move(event);
  };
  const auto count_expired_up_to = [&](uint64_t serial) {
    page.set_expired_count(serial - after_serial - page.events_size());
  };
  if (after_serial < last_stored_serial) {
    SUBSPACE_RETURN_IF_ERROR(
        store.scan_events(after_serial, [&](uint64_t serial, v1::VesselEvent& event) {
          if (serial > last_stored_serial) return false;
          add_event(std::move(event));
          count_expired_up_to(serial);
          return has_capacity();
        }));
    if (has_capacity()) count_expired_up_to(last_stored_serial);
  }
  for (const UnstoredEvent& event : unstored_events) {
    if (!has_capacity()) break;
    v1::VesselEvent message;
    SUBSPACE_CHECK(message.ParseFromString(event.encode_message()));
    add_event(std::move(message));
  }
  return page;
}

EventStream::EventStream(const ShardContext& context, RecordSet& records, RealTimeMap& real_times)
    : context_(context),
      real_times_(real_times),
      newest_serial_(records, RecordKind::kEventSerial),
      expiry_position_(std::make_shared<EventStreamStore::ExpiryPosition>()) {}

void EventStream::append_event(const VersionPtr& event, const Version* previous) {
  if (!context_.rules.records_event_stream || context_.settings.event_retention_ms() == 0) return;
  ++newest_serial_.get_mutable();
  real_times_.freeze_through(event->cluster_time);
  unstored_events_.push_back({event, previous != nullptr ? previous->attributes : nullptr,
                              real_times_.get_real_time_ms(event->cluster_time)});
}

EventStreamRead EventStream::prepare_read(uint64_t after_serial, size_t limit) const {
  EventStreamRead read{after_serial, limit, get_last_stored_serial()};
  for (uint64_t serial = std::max(after_serial, read.last_stored_serial);
       serial < get_newest_serial() && read.unstored_events.size() < limit; ++serial) {
    read.unstored_events.push_back(unstored_events_[serial - read.last_stored_serial]);
  }
  return read;
}

Checkpoint EventStream::begin_checkpoint() {
  auto encode = [shard = context_.shard, first_serial = get_last_stored_serial() + 1,
                 events = std::vector(unstored_events_.begin(), unstored_events_.end()),
                 now = context_.now, retention_ms = context_.settings.event_retention_ms(),
                 position = expiry_position_](const KeyValueReader& reader, WriteBatch& batch) {
    std::vector<std::string> encoded_events;
    encoded_events.reserve(events.size());
    for (const UnstoredEvent& event : events) {
      encoded_events.push_back(event.encode_message());
    }
    const EventStreamStore store(shard, reader);
    store.write_events(first_serial, encoded_events, now, batch);
    return store.erase_blocks_before(now - Milliseconds(retention_ms), *position, batch);
  };
  auto on_written = [this, count = std::ssize(unstored_events_)] {
    unstored_events_.erase(unstored_events_.begin(), unstored_events_.begin() + count);
  };
  return {std::move(encode), on_written};
}

}  // namespace subspace
