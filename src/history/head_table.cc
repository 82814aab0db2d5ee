#include "history/head_table.h"

#include <absl/container/inlined_vector.h>

#include "history/fate_checks.h"
#include "history/memberships.h"
#include "history/prefetch.h"
#include "history/range_collector.h"

namespace subspace {

void HeadTable::insert_record(VesselId vessel, const VesselRecord& record) {
  if (record.is_removed()) {
    tombstones_[vessel] = record.tombstone;
  } else {
    insert_packed(vessel, record.packed_head);
    ++live_vessel_count_;
  }
}

void HeadTable::insert_packed(VesselId vessel, std::string_view packed_head) {
  auto bytes = std::make_unique_for_overwrite<char[]>(packed_head.size());
  packed_head.copy(bytes.get(), packed_head.size());
  packed_[vessel] = {std::move(bytes), packed_head.size()};
}

std::optional<Head> HeadTable::find_packed(VesselId vessel) const {
  const auto entry = packed_.find(vessel);
  if (entry == packed_.end()) return std::nullopt;
  StatusOr<Head> head = unpack_head({entry->second.bytes.get(), entry->second.size}, vessel);
  SUBSPACE_CHECK(head.ok());  // loading has decoded it once
  return *std::move(head);
}

const HeadTable::ActiveVessel* HeadTable::find_active(VesselId vessel) const {
  const auto entry = active_.find(vessel);
  return entry == active_.end() ? nullptr : entry->second.get();
}

VersionPtr HeadTable::find_head(VesselId vessel) const {
  if (const ActiveVessel* active = find_active(vessel)) {
    return active->versions.back()->is_removal() ? nullptr : active->versions.back();
  }
  std::optional<Head> head = find_packed(vessel);
  return head ? std::move(head->version) : nullptr;
}

// Each pass follows one pointer of every vessel, so that the cache misses of a pass overlap.
void HeadTable::prefetch_heads(std::span<const VesselId> vessels) const {
  absl::InlinedVector<const ActiveVessel*, kPrefetchBatchSize> found;
  for (const VesselId vessel : vessels) {
    if (const ActiveVessel* active = find_active(vessel)) {
      prefetch_bytes(active, sizeof(ActiveVessel));
      found.push_back(active);
    }
  }
  for (const ActiveVessel* active : found) {
    prefetch_bytes(&active->versions.back(), sizeof(VersionPtr));
  }
  for (const ActiveVessel* active : found) {
    prefetch_bytes(active->versions.back().get(), sizeof(Version));
  }
  for (const ActiveVessel* active : found) {
    prefetch_bytes(active->versions.back()->attributes.get(), sizeof(Attributes));
  }
}

std::optional<Tombstone> HeadTable::find_tombstone(VesselId vessel) const {
  const auto entry = tombstones_.find(vessel);
  return entry == tombstones_.end() ? std::nullopt : std::optional(entry->second);
}

std::vector<Tube> HeadTable::get_current_tubes(VesselId vessel) const {
  if (const ActiveVessel* active = find_active(vessel)) {
    return make_current_tubes(system_, *active->versions.back(), active->tubes);
  }
  const std::optional<Head> head = find_packed(vessel);
  return head ? make_current_tubes(system_, *head->version, head->tubes) : std::vector<Tube>();
}

RecentVersions HeadTable::find_versions(const VersionQuery& query) const {
  const auto select_from = [&](std::span<const VersionPtr> versions) -> RecentVersions {
    const VersionPosition first{versions.front()->stamp, versions.front()->sequence};
    return {select_versions(query, versions), can_start_at(query, first) ? 0 : first.sequence};
  };
  if (const ActiveVessel* active = find_active(query.vessel)) return select_from(active->versions);
  if (const auto head = find_packed(query.vessel)) return select_from({&head->version, 1});
  const std::optional<Tombstone> tombstone = find_tombstone(query.vessel);
  if (!tombstone || tombstone->sequence <= query.after_sequence) return {};
  return {.stored_end_sequence = tombstone->sequence + 1};
}

void HeadTable::find_recently_listed(const ListingQuery& query,
                                     std::vector<VesselId>& vessels) const {
  const Membership membership = get_membership(query);
  for (auto entry = listing_changes_.upper_bound({membership, query.after_vessel});
       entry != listing_changes_.end() && vessels.size() <= query.limit; ++entry) {
    const auto& [entry_membership, vessel] = entry->first;
    if (entry_membership != membership) return;
    const VersionRange range =
        select_versions({vessel, {query.time, query.time}}, find_active(vessel)->versions);
    if (!range.versions.empty() && is_listed(system_, query, *range.versions.front())) {
      vessels.push_back(vessel);
    }
  }
}

HeadTable::ActiveVessel& HeadTable::activate(VesselId vessel) {
  std::unique_ptr<ActiveVessel>& active = active_[vessel];
  if (active) return *active;
  active = std::make_unique<ActiveVessel>();
  if (std::optional<Head> head = find_packed(vessel)) {
    active->stored_sequence = active->captured_sequence = head->version->sequence;
    active->tubes = head->tubes;
    active->versions.push_back(std::move(head->version));
    packed_.erase(vessel);
  }
  return *active;
}

void HeadTable::record_listing_changes(const Version& version) {
  const auto record_change = [&](Membership::Kind kind, uint64_t id) {
    listing_changes_[{{kind, id}, version.vessel}] = version.sequence;
  };
  record_change(Membership::Kind::kOwner, version.attributes->get_owner().value);
  BodyId body = version.motion.body;
  record_change(Membership::Kind::kBody, body.value);
  if (!may_escape(system_, version.motion)) return;
  while (system_.get_body(body).has_parent()) {
    body = system_.get_body(body).parent;
    record_change(Membership::Kind::kBody, body.value);
  }
}

bool HeadTable::append(VersionPtr version, std::vector<IndexEntry>& closed_tubes) {
  ActiveVessel& active = activate(version->vessel);
  const Version* head = active.versions.empty() ? nullptr : active.versions.back().get();
  bool have_tubes_changed = true;
  if (head != nullptr) {
    SUBSPACE_CHECK(!head->is_removal() && version->sequence == head->sequence + 1 &&
                   version->stamp >= head->stamp);
    have_tubes_changed = advance_tubes(system_, *head, *version, active.tubes, closed_tubes);
  } else {
    SUBSPACE_CHECK(version->sequence == 1 && !version->is_removal() &&
                   !tombstones_.contains(version->vessel));
    active.tubes.head_start = version->stamp;
    ++live_vessel_count_;
  }
  if (version->is_removal()) {
    tombstones_[version->vessel] = {version->stamp, version->sequence};
    --live_vessel_count_;
  }
  if (may_add_listing(system_, head, *version)) record_listing_changes(*version);
  active.versions.push_back(std::move(version));
  return have_tubes_changed;
}

std::map<VesselId, VesselChanges> HeadTable::begin_checkpoint() {
  std::map<VesselId, VesselChanges> changes;
  erase_if(active_, [&](const auto& entry) {
    const auto& [vessel, active] = entry;
    const VersionPtr& head = active->versions.back();
    if (head->sequence == active->stored_sequence) {
      if (!head->is_removal()) insert_packed(vessel, pack_head(system_, {head, active->tubes}));
      return true;
    }
    const auto first_new = active->versions.begin() + (active->stored_sequence == 0 ? 0 : 1);
    changes[vessel] = {{first_new, active->versions.end()}, active->tubes};
    active->captured_sequence = head->sequence;
    return false;
  });
  return changes;
}

void HeadTable::finish_checkpoint() {
  for (const auto& [vessel, active] : active_) {
    if (active->stored_sequence == active->captured_sequence) continue;
    active->stored_sequence = active->captured_sequence;
    std::vector<VersionPtr>& versions = active->versions;
    const auto stored_count =
        static_cast<ptrdiff_t>(active->stored_sequence - versions[0]->sequence);
    prefetch_versions(std::span(versions).first(stored_count));
    versions.erase(versions.begin(), versions.begin() + stored_count);
  }
  erase_if(listing_changes_, [&](const auto& entry) {
    return entry.second <= find_active(entry.first.second)->stored_sequence;
  });
}

}  // namespace subspace
