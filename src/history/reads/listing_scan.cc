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
// This many entries of a ScannedMemberships count as one.
constexpr size_t kCachedEntriesPerScan = 64;
// Fewer cost less than the seeks of a shard.
constexpr size_t kMinCachedSkipCount = 32;
constexpr VesselId kMaxVesselId{~uint64_t{0}};

VesselId get_last_id(Slot slot) { return make_vessel_id(slot, ~uint64_t{0} >> kSlotBits); }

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
  ListingScan(const KeyValueReader& store, const ListingQuery& query, const ScannedRuns& runs)
      : query_(query), runs_(runs), cursor_(store.create_cursor(Table::kTubes)) {}

  StatusOr<ListingCandidates> scan_shards(std::span<const ShardId> shards) && {
    if (!shards.empty()) first_shard_ = shards.front();
    for (const ShardId shard : shards) {
      if (is_exhausted(scan_count_) || vessels_.size() >= query_.limit)
        end_page_at(get_last_id(last_slot_));
      if (last_vessel_) break;
      for (const Membership membership : get_memberships(query_)) {
        SUBSPACE_RETURN_IF_ERROR(scan_current_memberships(shard, membership));
        SUBSPACE_RETURN_IF_ERROR(scan_ended_memberships(shard, membership));
      }
    }
    std::erase_if(vessels_, [this](VesselId vessel) { return is_after_page(vessel); });
    return ListingCandidates{std::move(vessels_), last_vessel_.value_or(VesselId()),
                             std::move(new_runs_)};
  }

 private:
  // The progress within one key range.
  struct Range {
    size_t earlier_vessel_count = 0;
    size_t stored_count = 0;
    size_t cached_count = 0;
    Slot previous_slot{};
  };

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
        Range range{vessels_.size()};
        SUBSPACE_RETURN_IF_ERROR(
            scan_store(make_time_bucket_prefix(shard, membership, duration_class, bucket),
                       query_.after_vessel, range, read_ended_interval));
        finish_range(range);
      }
      cursor_->seek_at_or_after(prefix + static_cast<char>(duration_class + 1));
    }
    return cursor_->get_status();
  }

  Status scan_current_memberships(ShardId shard, Membership membership) {
    Range range{vessels_.size()};
    // An id of an earlier shard precedes all of this one, so it is as good as zero.
    VesselId after_vessel = shard == first_shard_ ? query_.after_vessel : VesselId();
    while (const ScannedMemberships* run = find_run(shard, membership, after_vessel)) {
      auto entry = std::ranges::upper_bound(run->entries, after_vessel, {},
                                            &ScannedMemberships::Entry::vessel);
      for (; entry != run->entries.end() && enter_vessel(entry->vessel, range); ++entry) {
        ++range.cached_count;
        add_vessel(entry->vessel, {entry->start, kEndOfTime}, range);
      }
      after_vessel = entry == run->entries.end() ? run->last_vessel : kMaxVesselId;
    }
    if (after_vessel != kMaxVesselId) {
      ScannedMemberships run{shard, membership, after_vessel};
      size_t skip_count = 0;
      const auto read_interval = [&](const Cursor& cursor, VesselId vessel) {
        StatusOr<TimeInterval> interval = decode_membership_interval(cursor.get_value(), vessel);
        if (interval.ok()) run.entries.push_back({vessel, interval->start});
        skip_count +=
            (interval.ok() && interval->start > query_.time) || query_.skips(vessel) ? 1 : 0;
        return interval;
      };
      const std::string prefix = make_membership_prefix(shard, membership);
      SUBSPACE_RETURN_IF_ERROR(scan_store(prefix, after_vessel, range, read_interval));
      if (skip_count >= kMinCachedSkipCount) {
        // Up to the first unread key, so that the next page's run adjoins this one.
        run.last_vessel = is_at_prefix(*cursor_, prefix)
                              ? VesselId(parse_trailing_vessel(cursor_->get_key()).value - 1)
                              : kMaxVesselId;
        new_runs_.push_back(std::make_shared<const ScannedMemberships>(std::move(run)));
      }
    }
    finish_range(range);
    return absl::OkStatus();
  }

  const ScannedMemberships* find_run(ShardId shard, Membership membership,
                                     VesselId after_vessel) const {
    const auto get_shard = [](const auto& run) { return run->shard; };
    for (const auto& run : std::ranges::equal_range(runs_, shard, {}, get_shard)) {
      if (run->membership == membership && run->after_vessel <= after_vessel &&
          after_vessel < run->last_vessel) {
        return run.get();
      }
    }
    return nullptr;
  }

  // In each key, the vessel's id follows `prefix`.
  Status scan_store(const std::string& prefix, VesselId after_vessel, Range& range,
                    const auto& read_interval) {
    std::string start_key = prefix;
    append_big_endian(start_key, after_vessel.value);
    for (cursor_->seek_at_or_after(start_key); is_at_prefix(*cursor_, prefix);
         cursor_->move_next()) {
      const VesselId vessel(
          ByteReader(cursor_->get_key().substr(prefix.size())).read_big_endian<uint64_t>());
      if (vessel == after_vessel) continue;
      ++range.stored_count;
      if (!enter_vessel(vessel, range)) break;
      SUBSPACE_ASSIGN_OR_RETURN(const TimeInterval interval, read_interval(*cursor_, vessel));
      add_vessel(vessel, interval, range);
    }
    return cursor_->get_status();
  }

  static size_t get_scan_count(const Range& range) {
    return range.stored_count + range.cached_count / kCachedEntriesPerScan;
  }

  // Returns false if the page ends before `vessel`.
  bool enter_vessel(VesselId vessel, Range& range) {
    if (is_exhausted(get_scan_count(range)) && get_slot(vessel) != range.previous_slot)
      end_page_at(get_last_id(range.previous_slot));
    if (is_after_page(vessel)) return false;
    range.previous_slot = get_slot(vessel);
    return true;
  }

  void add_vessel(VesselId vessel, TimeInterval interval, const Range& range) {
    if (interval.start > query_.time) return;
    if (query_.time < interval.end && !query_.skips(vessel)) vessels_.push_back(vessel);
    if (is_exhausted(get_scan_count(range)) ||
        vessels_.size() - range.earlier_vessel_count >= query_.limit) {
      end_page_at(vessel);
    }
  }

  void finish_range(const Range& range) {
    scan_count_ += get_scan_count(range);
    last_slot_ = std::max(last_slot_, range.previous_slot);
  }

  const ListingQuery& query_;
  const ScannedRuns& runs_;
  ScannedRuns new_runs_;
  ShardId first_shard_;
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
                                                    std::span<const ShardId> shards,
                                                    const ScannedRuns& runs) {
  return ListingScan(store, query, runs).scan_shards(shards);
}

}  // namespace subspace
