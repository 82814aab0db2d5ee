#include "history/reads/listing_scan.h"

#include <algorithm>

#include "common/slot.h"
#include "history/records/memberships.h"
#include "history/records/record_format.h"

namespace subspace {
namespace {

// A listing skips this many index entries, plus some per requested vessel, before it returns a
// short page.
constexpr size_t kMinScanCount = 8192;
constexpr size_t kScanCountPerVessel = 32;

VesselId get_last_id(Slot slot) { return make_vessel_id(slot, ~uint64_t{0} >> kSlotBits); }

StatusOr<TimeInterval> read_current_interval(const Cursor& cursor, VesselId vessel) {
  return decode_membership_interval(cursor.get_value(), vessel);
}

StatusOr<TimeInterval> read_ended_interval(const Cursor& cursor, VesselId vessel) {
  SUBSPACE_ASSIGN_OR_RETURN(ByteReader reader, open_record(cursor.get_value(), "membership"));
  const UniverseTime end = parse_ended_membership_end(cursor.get_key());
  const Milliseconds duration(reader.read_varint());
  if (reader.has_failed()) return make_malformed_error("membership", vessel);
  return TimeInterval{end - duration, end};
}

// Unites key ranges that are each in id order. The union is complete only as far as every range is.
class ListingScan {
 public:
  ListingScan(const KeyValueReader& store, const ListingQuery& query)
      : query_(query), cursor_(store.create_cursor(Table::kTubes)) {}

  StatusOr<ListingCandidates> scan_shards(std::span<const ShardId> shards) && {
    for (const ShardId shard : shards) {
      if (is_exhausted(scan_count_) || vessels_.size() >= query_.limit)
        end_page_at(get_last_id(last_slot_));
      if (last_vessel_) break;
      for (const Membership membership : get_memberships(query_)) {
        SUBSPACE_RETURN_IF_ERROR(
            scan_range(make_membership_prefix(shard, membership), read_current_interval));
        SUBSPACE_RETURN_IF_ERROR(scan_ended_memberships(shard, membership));
      }
    }
    std::erase_if(vessels_, [this](VesselId vessel) { return is_after_page(vessel); });
    return ListingCandidates{std::move(vessels_), last_vessel_.value_or(VesselId())};
  }

 private:
  bool is_exhausted(size_t scan_count) const {
    return scan_count > kMinScanCount &&
           (scan_count - kMinScanCount) / kScanCountPerVessel >= query_.limit;
  }
  bool is_after_page(VesselId vessel) const { return last_vessel_ && vessel > *last_vessel_; }

  // `vessel` must not be in the reader's future.
  void end_page_at(VesselId vessel) {
    last_vessel_ = std::min(last_vessel_.value_or(vessel), vessel);
  }

  Status scan_ended_memberships(ShardId shard, Membership membership) {
    const std::string prefix = make_ended_membership_prefix(shard, membership);
    for (cursor_->seek_at_or_after(prefix); is_at_prefix(*cursor_, prefix);) {
      const auto duration_class = static_cast<uint8_t>(cursor_->get_key()[prefix.size()]);
      const int64_t first_bucket = get_time_bucket(duration_class, query_.time);
      for (const int64_t bucket : {first_bucket, first_bucket + 1}) {
        SUBSPACE_RETURN_IF_ERROR(
            scan_range(make_time_bucket_prefix(shard, membership, duration_class, bucket),
                       read_ended_interval));
      }
      cursor_->seek_at_or_after(prefix + static_cast<char>(duration_class + 1));
    }
    return cursor_->get_status();
  }

  // In each key, the vessel's id follows `prefix`.
  Status scan_range(const std::string& prefix, const auto& read_interval) {
    std::string start_key = prefix;
    append_big_endian(start_key, query_.after_vessel.value);
    size_t range_scan_count = 0;
    const size_t earlier_count = vessels_.size();
    Slot previous_slot;
    for (cursor_->seek_at_or_after(start_key); is_at_prefix(*cursor_, prefix);
         cursor_->move_next()) {
      const VesselId vessel(
          ByteReader(cursor_->get_key().substr(prefix.size())).read_big_endian<uint64_t>());
      if (vessel == query_.after_vessel) continue;
      const bool is_range_exhausted = is_exhausted(++range_scan_count);
      if (is_range_exhausted && get_slot(vessel) != previous_slot)
        end_page_at(get_last_id(previous_slot));
      if (is_after_page(vessel)) break;
      previous_slot = get_slot(vessel);
      SUBSPACE_ASSIGN_OR_RETURN(const TimeInterval interval, read_interval(*cursor_, vessel));
      if (interval.start > query_.time) continue;
      if (query_.time < interval.end) vessels_.push_back(vessel);
      if (is_range_exhausted || vessels_.size() - earlier_count >= query_.limit)
        end_page_at(vessel);
    }
    scan_count_ += range_scan_count;
    last_slot_ = std::max(last_slot_, previous_slot);
    return cursor_->get_status();
  }

  const ListingQuery& query_;
  const std::unique_ptr<Cursor> cursor_;
  std::vector<VesselId> vessels_;
  // Empty while the page extends to the end of the shards.
  std::optional<VesselId> last_vessel_;
  // Of all ranges so far.
  size_t scan_count_ = 0;
  Slot last_slot_;
};

}  // namespace

StatusOr<ListingCandidates> find_listing_candidates(const KeyValueReader& store,
                                                    const ListingQuery& query,
                                                    std::span<const ShardId> shards) {
  return ListingScan(store, query).scan_shards(shards);
}

}  // namespace subspace
