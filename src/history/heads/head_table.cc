#include "history/heads/head_table.h"

#include <algorithm>

#include "common/prefetch.h"
#include "history/heads/trajectory_end_checks.h"
#include "history/reads/range_collector.h"
#include "history/records/memberships.h"

namespace subspace {
namespace {

constexpr size_t kPrefetchDistance = 8;

// std::make_shared() puts the reference counts directly before the object.
constexpr size_t kCountBytes = 8;

// From the reference counts up to the fields of events.
void prefetch_version(const VersionPtr& version) {
  const char* start = reinterpret_cast<const char*>(version.get()) - kCountBytes;
  prefetch_bytes(start, reinterpret_cast<const char*>(&version->actor) - start);
}

uint64_t get_serial(VesselId vessel) { return vessel.value << kSlotBits >> kSlotBits; }

bool can_supersede(const Version& head, UniverseTime stamp) {
  return !head.is_removal() && stamp >= head.stamp;
}

}  // namespace

HeadTable::HeadTable(const HeadTable& other)
    : system_(other.system_),
      packed_(other.packed_),
      last_removed_vessels_(other.last_removed_vessels_),
      max_removed_serial_(other.max_removed_serial_),
      stored_removed_serial_(other.stored_removed_serial_),
      checkpoint_count_(other.checkpoint_count_),
      changed_vessels_(other.changed_vessels_),
      log_(other.log_),
      captured_(other.captured_),
      listing_changes_(other.listing_changes_),
      live_vessel_count_(other.live_vessel_count_),
      dockings_(other.dockings_) {
  other.active_.visit_entries([this](VesselId vessel, const auto& active) {
    active_[vessel] = std::make_unique<ActiveVessel>(*active);
  });
}

void HeadTable::insert_record(VesselId vessel, const VesselRecord& record) {
  if (record.is_removed()) {
    record_removal(vessel);
  } else {
    packed_[vessel] = PackedHead::create(record.packed_head);
    ++live_vessel_count_;
  }
}

std::optional<Head> HeadTable::find_packed(VesselId vessel) const {
  const auto entry = packed_.find(vessel);
  if (entry == packed_.end()) return std::nullopt;
  StatusOr<Head> head = unpack_head(entry->second->get_bytes(), vessel);
  SUBSPACE_CHECK(head.ok());  // loading has decoded it once
  return *std::move(head);
}

const HeadTable::ActiveVessel* HeadTable::find_active(VesselId vessel) const {
  const auto* entry = active_.find(vessel);
  return entry == nullptr ? nullptr : entry->get();
}

VersionPtr HeadTable::find_head(VesselId vessel) const {
  if (const ActiveVessel* active = find_active(vessel)) {
    const VersionPtr& head = active->versions.get_last();
    return head->is_removal() ? nullptr : head;
  }
  std::optional<Head> head = find_packed(vessel);
  return head ? std::move(head->version) : nullptr;
}

VersionPtr HeadTable::borrow_head(VesselId vessel) const {
  const ActiveVessel* active = find_active(vessel);
  if (active == nullptr || active->versions.get_last()->is_removal()) return find_head(vessel);
  return {VersionPtr(), active->versions.get_last().get()};
}

void HeadTable::prefetch_head(VesselId vessel, PrefetchStage stage, User user) const {
  if (stage == 0) return active_.prefetch(vessel);
  const ActiveVessel* active = stage < kPrefetchStageCount ? find_active(vessel) : nullptr;
  if (active == nullptr) return;
  if (stage == 1) return prefetch_object(active);
  const VersionPtr& head = active->versions.get_last();
  if (stage == 2) return prefetch_version(head);
  if (user == User::kWriter) prefetch_bytes(head->payload.data(), head->payload.size());
  prefetch_object(head->attributes.get());
}

void HeadTable::prefetch_repeated_update(const HeadUpdate& update, PrefetchStage stage,
                                         bool reads_payload) const {
  if (stage == 0) return active_.prefetch(update.vessel);
  const ActiveVessel* active = find_active(update.vessel);
  if (active == nullptr) return;
  if (stage == 1) {
    constexpr size_t kUnreadBytes = sizeof(CoastSample) + sizeof(Motion);
    return prefetch_bytes(reinterpret_cast<const char*>(active) + kUnreadBytes,
                          sizeof(ActiveVessel) - kUnreadBytes);
  }
  const VersionPtr& head = active->versions.get_last();
  if (stage == 2) return prefetch_version(head);
  std::string_view payload = head->payload;
  if (head.use_count() > 1) {
    // The update will copy the head, and increment the reference count of its attributes.
    prefetch_bytes(reinterpret_cast<const char*>(head->attributes.get()) - kCountBytes, 1);
  } else if (!reads_payload && update.step.prefix_size <= payload.size()) {
    payload = payload.substr(update.step.prefix_size, update.step.patch.size());
  }
  prefetch_bytes(payload.data(), payload.size());
}

void HeadTable::record_removal(VesselId vessel) {
  VesselId& last_removed = last_removed_vessels_[get_slot(vessel)];
  last_removed = std::max(last_removed, vessel);
  max_removed_serial_ = std::max(max_removed_serial_, get_serial(vessel));
}

CurrentTubes HeadTable::get_current_tubes(VesselId vessel) const {
  if (const ActiveVessel* active = find_active(vessel)) {
    return make_current_tubes(system_, *active->versions.get_last(), active->tubes);
  }
  const std::optional<Head> head = find_packed(vessel);
  return head ? make_current_tubes(system_, *head->version, head->tubes) : CurrentTubes();
}

RecentVersions HeadTable::find_versions(const VersionQuery& query) const {
  const auto select_from = [&](std::span<const VersionPtr> versions) -> RecentVersions {
    const VersionPosition first{versions.front()->stamp, versions.front()->sequence};
    return {select_versions(query, versions), can_start_at(query, first) ? 0 : first.sequence};
  };
  if (const ActiveVessel* active = find_active(query.vessel)) {
    std::vector<VersionPtr> versions{active->versions.get_last()};
    active->versions.append_predecessors(query, versions);
    if (const VesselChanges* captured = find_captured(query.vessel)) {
      captured->versions.append_predecessors(query, versions);
    }
    std::ranges::reverse(versions);
    return select_from(versions);
  }
  if (const auto head = find_packed(query.vessel)) return select_from({&head->version, 1});
  const auto last_removed = last_removed_vessels_.find(get_slot(query.vessel));
  const bool may_be_removed =
      get_serial(query.vessel) <= stored_removed_serial_ ||
      (last_removed != last_removed_vessels_.end() && query.vessel <= last_removed->second);
  if (!may_be_removed) return {};
  return {.stored_end_sequence = RecentVersions::kUntilRemoval};
}

void HeadTable::find_recently_listed(const ListingQuery& query, Membership membership,
                                     std::vector<VesselId>& vessels) const {
  for (auto entry = listing_changes_.upper_bound({membership, query.after_vessel});
       entry != listing_changes_.end() && vessels.size() <= query.limit; ++entry) {
    const auto& [entry_membership, vessel] = entry->first;
    if (entry_membership != membership) return;
    if (query.skips(vessel)) continue;
    const VersionRange range = find_versions({vessel, {query.time, query.time}}).range;
    if (!range.versions.empty() && is_listed(system_, query, *range.versions.front())) {
      vessels.push_back(vessel);
    }
  }
}

std::vector<VesselId> HeadTable::list_changed_vessels(const HeadTable& other) const {
  std::vector<VesselId> vessels;
  for (const auto& tables : {std::pair(this, &other), std::pair(&other, this)}) {
    tables.first->active_.visit_entries([&](VesselId vessel, const auto& active) {
      const ActiveVessel* counterpart = tables.second->find_active(vessel);
      if (counterpart == nullptr ||
          counterpart->versions.get_last()->sequence != active->versions.get_last()->sequence)
        vessels.push_back(vessel);
    });
    for (const auto& [vessel, head] : tables.first->packed_) {
      const auto counterpart = tables.second->packed_.find(vessel);
      if (counterpart == tables.second->packed_.end() || counterpart->second != head)
        vessels.push_back(vessel);
    }
  }
  return vessels;
}

const VesselChanges* HeadTable::find_captured(VesselId vessel) const {
  if (!captured_) return nullptr;
  const std::vector<VesselChanges>& vessels = captured_->vessels;
  const auto changes = std::ranges::lower_bound(vessels, vessel, {}, &VesselChanges::vessel);
  return changes != vessels.end() && changes->vessel == vessel ? &*changes : nullptr;
}

HeadTable::ActiveVessel* HeadTable::activate(VesselId vessel) {
  if (const auto* entry = active_.find(vessel)) return entry->get();
  std::optional<Head> head = find_packed(vessel);
  if (!head) return nullptr;
  packed_.erase(vessel);
  ActiveVessel active{.tubes = head->tubes, .versions = VersionRun(std::move(head->version))};
  return (active_[vessel] = std::make_unique<ActiveVessel>(std::move(active))).get();
}

void HeadTable::record_listing_changes(const Version& version) {
  const auto record_change = [&](Membership::Kind kind, uint64_t id) {
    listing_changes_[{{kind, id}, version.vessel}] = checkpoint_count_;
  };
  record_change(Membership::Kind::kOwner, version.attributes->get_owner().value);
  if (version.attributes->is_docked())
    return record_change(kDockedMembership.kind, kDockedMembership.id);
  version.get_path().visit_segments({version.stamp, kEndOfTime},
                                    [&](const Motion& motion, TimeInterval) {
                                      BodyId body = motion.body;
                                      record_change(Membership::Kind::kBody, body.value);
                                      if (!may_escape(system_, motion)) return;
                                      while (system_.get_body(body).has_parent()) {
                                        body = system_.get_body(body).parent;
                                        record_change(Membership::Kind::kBody, body.value);
                                      }
                                    });
}

bool HeadTable::append(VersionPtr version, std::vector<IndexEntry>& closed_tubes) {
  const VesselId vessel = version->vessel;
  if (!is_update_kind(version->write_kind)) dockings_.record_head(*version);
  ActiveVessel* active = activate(vessel);
  if (active == nullptr) {
    append_first_version(std::move(version));
    return true;
  }
  const Version& head = *active->versions.get_last();
  SUBSPACE_CHECK(can_supersede(head, version->stamp) && version->sequence == head.sequence + 1);
  const bool have_tubes_changed =
      advance_tubes(system_, head, *version, active->tubes, closed_tubes);
  if (version->is_removal()) {
    record_removal(vessel);
    --live_vessel_count_;
  }
  if (may_add_listing(system_, &head, *version)) record_listing_changes(*version);
  mark_changed(vessel, *active);
  active->versions.append_version(std::move(version));
  return have_tubes_changed;
}

HeadTable::AppendedUpdate HeadTable::append_update(const VesselUpdate& update,
                                                   std::vector<IndexEntry>& closed_tubes) {
  ActiveVessel* active = activate(update.vessel);
  SUBSPACE_CHECK(active != nullptr);
  const Version& head = *active->versions.get_last();
  SUBSPACE_CHECK(can_supersede(head, update.motion.epoch) && !head.has_legs());
  const bool has_new_motion = head.motion != update.motion;
  const bool has_new_tube = has_new_motion && end_head_motion(system_, head, update.motion.epoch,
                                                              active->tubes, closed_tubes);
  AppendedUpdate appended{{.vessel = update.vessel,
                           .step = active->versions.pack_last_version(update, *log_),
                           .has_new_motion = has_new_motion,
                           .may_add_listing = head.motion.body != update.motion.body ||
                                              may_escape(system_, update.motion)},
                          has_new_tube ? &active->tubes : nullptr};
  if (const std::optional<Tube>& tube = active->tubes.open_tube) {
    appended.update.tube_radius_m = tube->radius_m;
    appended.update.tube_end = tube->interval.end;
  }
  replace_head(*active, appended.update);
  return appended;
}

void HeadTable::set_tubes(VesselId vessel, const TubeState& tubes) {
  activate(vessel)->tubes = tubes;
}

const VersionPtr& HeadTable::repeat_update(const HeadUpdate& update,
                                           absl::FunctionRef<void(const Version&)> on_replacing) {
  ActiveVessel* active = activate(update.vessel);
  SUBSPACE_CHECK(active != nullptr);
  on_replacing(*active->versions.get_last());
  if (update.has_new_motion) active->tubes.head_start = update.step.motion.epoch;
  if (std::optional<Tube>& tube = active->tubes.open_tube) {
    tube->radius_m = update.tube_radius_m;
    tube->interval.end = update.tube_end;
  }
  replace_head(*active, update);
  return active->versions.get_last();
}

void HeadTable::replace_head(ActiveVessel& active, const HeadUpdate& update) {
  mark_changed(update.vessel, active);
  active.versions.append_update(update.step);
  if (update.may_add_listing) record_listing_changes(*active.versions.get_last());
}

void HeadTable::mark_changed(VesselId vessel, ActiveVessel& active) {
  if (std::exchange(active.change_checkpoint_count, checkpoint_count_) != checkpoint_count_) {
    changed_vessels_.push_back(vessel);
  }
}

void HeadTable::append_first_version(VersionPtr version) {
  const VesselId vessel = version->vessel;
  SUBSPACE_CHECK(version->sequence == 1 && !version->is_removal());
  record_listing_changes(*version);
  const TubeState tubes{.head_start = version->stamp};
  active_[vessel] = std::make_unique<ActiveVessel>(tubes, checkpoint_count_, /*is_new=*/true,
                                                   VersionRun(std::move(version)));
  changed_vessels_.push_back(vessel);
  ++live_vessel_count_;
}

CapturedVessels HeadTable::begin_checkpoint(std::shared_ptr<UpdateLog> next_log) {
  ++checkpoint_count_;
  std::vector<VesselId> captured_vessels = std::exchange(changed_vessels_, {});
  std::ranges::sort(captured_vessels);

  auto captured = std::make_shared<CapturedHeads>();
  captured->log = std::exchange(log_, std::move(next_log));
  captured->vessels.reserve(captured_vessels.size());
  for (std::span<const VesselId> vessels = captured_vessels; !vessels.empty();
       vessels = vessels.subspan(1)) {
    if (vessels.size() > 3 * kPrefetchDistance) {
      active_.prefetch(vessels[3 * kPrefetchDistance]);
      prefetch_object(find_active(vessels[2 * kPrefetchDistance]));
      prefetch_version(find_active(vessels[kPrefetchDistance])->versions.get_last());
    }
    const VesselId vessel = vessels.front();
    ActiveVessel& active = **active_.find(vessel);
    captured->vessels.push_back({vessel, active.versions.take_versions(),
                                 std::exchange(active.is_new, false), active.tubes});
  }
  return captured_ = std::move(captured);
}

CapturedVessels HeadTable::finish_checkpoint() {
  // Most entries go, and copying the others is faster than rebalancing after each erasure.
  for (const auto& entry : std::exchange(listing_changes_, {})) {
    if (entry.second == checkpoint_count_) listing_changes_.insert(listing_changes_.end(), entry);
  }
  return std::exchange(captured_, nullptr);
}

std::optional<PackedHeadPtr> HeadTable::pack_idle_head(VesselId vessel) const {
  const ActiveVessel* active = find_active(vessel);
  if (active == nullptr || active->change_checkpoint_count + 1 >= checkpoint_count_)
    return std::nullopt;
  const Version& head = *active->versions.get_last();
  return head.is_removal() ? nullptr : PackedHead::create(pack_head(system_, head, active->tubes));
}

void HeadTable::deactivate_vessel(VesselId vessel, PackedHeadPtr head) {
  if (head) packed_[vessel] = std::move(head);
  active_.erase(vessel);
}

}  // namespace subspace
