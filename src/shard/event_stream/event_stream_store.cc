#include "shard/event_stream/event_stream_store.h"

#include <vector>

#include "shard/records/record_codec.h"

namespace subspace {
namespace {

constexpr uint8_t kEventBlockVersion = 1;
// A block ends with the event that takes it past this size.
constexpr size_t kPreferredEventBlockBytes = size_t{16} << 10;
// Per checkpoint, so that a shortened retention does not delay one.
constexpr size_t kMaxErasedBlockCount = 4096;

}  // namespace

struct EventStreamStore::Block {
  uint8_t format_version = kEventBlockVersion;
  ClusterTime time;
  // Each is a v1::VesselEvent.
  std::vector<std::string_view> events;
};

void EventStreamStore::write_events(uint64_t first_serial, std::span<const std::string> events,
                                    ClusterTime time, WriteBatch& batch) const {
  for (size_t index = 0; index < events.size();) {
    Block block{.time = time};
    for (size_t size = 0; index < events.size() && size < kPreferredEventBlockBytes; ++index) {
      size += block.events.emplace_back(events[index]).size();
    }
    batch.put(Table::kEventStream, make_key(first_serial + index - 1), encode_record(block));
  }
}

Status EventStreamStore::erase_blocks_before(ClusterTime time, ExpiryPosition& position,
                                             WriteBatch& batch) const {
  if (position.time >= time) return absl::OkStatus();
  size_t erased_count = 0;
  return scan_blocks(position.serial, [&](uint64_t last_serial, const Block& block) {
    position.time = block.time;
    if (block.time >= time) return false;
    batch.erase(Table::kEventStream, make_key(last_serial));
    position.serial = last_serial;
    return ++erased_count < kMaxErasedBlockCount;
  });
}

Status EventStreamStore::scan_events(uint64_t after_serial,
                                     Callback<bool(uint64_t, v1::VesselEvent&)> visit) const {
  return scan_blocks(after_serial, [&](uint64_t last_serial, const Block& block) -> StatusOr<bool> {
    uint64_t serial = last_serial - block.events.size();
    for (const std::string_view encoded : block.events) {
      if (++serial <= after_serial) continue;
      v1::VesselEvent event;
      if (!event.ParseFromArray(encoded.data(), static_cast<int>(encoded.size()))) {
        return absl::DataLossError("a stored event is malformed");
      }
      if (!visit(serial, event)) return false;
    }
    return true;
  });
}

Status EventStreamStore::scan_blocks(uint64_t after_serial,
                                     Callback<StatusOr<bool>(uint64_t, const Block&)> visit) const {
  const std::unique_ptr<Cursor> cursor = store_.create_cursor(Table::kEventStream);
  for (cursor->seek_at_or_after(make_key(after_serial + 1));
       cursor->is_valid() && cursor->get_key().starts_with(shard_prefix_); cursor->move_next()) {
    ByteReader key(cursor->get_key().substr(shard_prefix_.size()));
    const auto last_serial = key.read_big_endian<uint64_t>();
    Block block;
    if (key.has_failed() || !decode_record(cursor->get_value(), block) ||
        block.format_version != kEventBlockVersion) {
      return absl::DataLossError("a block of the event stream is malformed");
    }
    SUBSPACE_ASSIGN_OR_RETURN(const bool should_continue, visit(last_serial, block));
    if (!should_continue) break;
  }
  return cursor->get_status();
}

std::string EventStreamStore::make_key(uint64_t serial) const {
  std::string key = shard_prefix_;
  append_big_endian(key, serial);
  return key;
}

}  // namespace subspace
