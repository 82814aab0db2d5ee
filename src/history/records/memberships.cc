#include "history/records/memberships.h"

#include <algorithm>
#include <map>
#include <set>

#include "history/definitions/definitions.h"
#include "history/heads/trajectory_end_checks.h"
#include "history/records/record_format.h"

namespace subspace {
namespace {

std::string encode_interval(TimeInterval interval) {
  std::string bytes = begin_record();
  append_time(bytes, interval.start);
  if (interval.end != kEndOfTime) append_varint(bytes, (interval.end - interval.start).count());
  return bytes;
}

// The interval of each membership over a run of versions.
class MembershipCollector {
 public:
  explicit MembershipCollector(const SolarSystem& system) : system_(system) {}

  const std::map<Membership, TimeInterval>& get_intervals() const { return intervals_; }

  // An escape or a leg counts from the version's stamp, so that a later version that gets there
  // sooner is within the stored interval.
  void add_version(const Version& version, UniverseTime end) {
    if (version.is_removal()) return;
    const auto extend = [&](Membership::Kind kind, uint64_t id) {
      intervals_.try_emplace({kind, id}, TimeInterval{version.stamp, end}).first->second.end = end;
    };
    if (version.attributes.get() != attributes_) {
      attributes_ = version.attributes.get();
      definition_hash_ = attributes_->decode().definition_hash();
    }
    extend(Membership::Kind::kOwner, attributes_->get_owner().value);
    if (!definition_hash_.empty()) {
      extend(Membership::Kind::kDefinition, get_hash_prefix(definition_hash_));
    }
    if (attributes_->is_docked()) return extend(kDockedMembership.kind, kDockedMembership.id);
    version.get_path().visit_segments({version.motion.epoch, end}, [&](Motion motion,
                                                                       TimeInterval part) {
      while (true) {
        extend(Membership::Kind::kBody, motion.body.value);
        const TrajectoryEnd trajectory_end = predict_trajectory_end(system_, motion);
        if (trajectory_end.kind != TrajectoryEnd::Kind::kEscape || trajectory_end.time >= part.end)
          return;
        motion = continue_around_parent(system_, motion, trajectory_end.time);
      }
    });
  }

 private:
  const SolarSystem& system_;
  std::map<Membership, TimeInterval> intervals_;
  const Attributes* attributes_ = nullptr;
  std::string definition_hash_;
};

void write_ended_membership(ArchiveContext& context, Membership membership, VesselId vessel,
                            TimeInterval interval) {
  const Milliseconds duration = interval.end - interval.start;
  const uint8_t duration_class = classify_duration(duration);
  std::string value = begin_record();
  append_varint(value, duration.count());
  context.batch.put(
      Table::kTubes,
      make_ended_membership_key(context.shard, {membership, duration_class, vessel, interval.end}),
      std::move(value));
  context.batch.put(Table::kTubes,
                    make_cleanup_key(context.shard, {interval.end, vessel, membership}),
                    std::string(1, static_cast<char>(duration_class)));
}

// `interval` is that within the versions from `first` on.
Status write_membership(ArchiveContext& context, Membership membership, const Version& first,
                        TimeInterval interval, bool is_new_vessel) {
  const VesselId vessel = first.vessel;
  std::string key = make_membership_key(context.shard, membership, vessel);
  if (first.sequence > 1) {
    SUBSPACE_ASSIGN_OR_RETURN(const auto stored, context.store.get(Table::kTubes, key));
    if (stored) {
      SUBSPACE_ASSIGN_OR_RETURN(const TimeInterval old_interval,
                                decode_membership_interval(*stored, vessel));
      interval.start = old_interval.start;
    }
  }
  if (interval.end != kEndOfTime && membership.kind != Membership::Kind::kDefinition) {
    if (!is_new_vessel) context.batch.erase(Table::kTubes, std::move(key));
    if (!interval.is_empty()) write_ended_membership(context, membership, vessel, interval);
    return absl::OkStatus();
  }
  context.batch.put(Table::kTubes, std::move(key), encode_interval(interval));
  if (interval.end != kEndOfTime) {
    context.batch.put(Table::kTubes,
                      make_cleanup_key(context.shard, {interval.end, vessel, membership}), {});
  }
  return absl::OkStatus();
}

StatusOr<bool> has_other_member(const ArchiveContext& context, Membership membership,
                                const std::set<VesselId>& erased_vessels) {
  const std::string prefix = make_membership_prefix(context.shard, membership);
  const std::unique_ptr<Cursor> cursor = context.store.create_cursor(Table::kTubes);
  for (cursor->seek_at_or_after(prefix); is_at_prefix(*cursor, prefix); cursor->move_next()) {
    if (!erased_vessels.contains(parse_trailing_vessel(cursor->get_key()))) return true;
  }
  SUBSPACE_RETURN_IF_ERROR(cursor->get_status());
  return false;
}

}  // namespace

std::vector<Membership> get_memberships(const ListingQuery& query) {
  if (const auto* body = std::get_if<BodyId>(&query.filter)) {
    return {{Membership::Kind::kBody, body->value}, kDockedMembership};
  }
  return {{Membership::Kind::kOwner, std::get<PlayerId>(query.filter).value}};
}

bool may_add_listing(const SolarSystem& system, const Version* previous, const Version& version) {
  return previous == nullptr || previous->motion.body != version.motion.body ||
         previous->attributes->get_owner() != version.attributes->get_owner() ||
         previous->attributes->is_docked() != version.attributes->is_docked() ||
         may_escape(system, version.motion) || version.has_legs() || previous->has_legs();
}

bool is_listed(const SolarSystem& system, const ListingQuery& query, const Version& version) {
  if (version.is_removal() || !query.conditions.selects_version(system, version, query.time) ||
      !version.attributes->is_listed_for(query.reader)) {
    return false;
  }
  const auto* body = std::get_if<BodyId>(&query.filter);
  if (body == nullptr) return version.attributes->get_owner() == std::get<PlayerId>(query.filter);
  return version.attributes->is_docked() ||
         locate(system, version.get_path().get_motion(query.time), query.time).body == *body;
}

Status update_memberships(ArchiveContext& context, std::span<const Version> versions,
                          bool is_new_vessel) {
  const Version& first = versions.front();
  const auto keeps_memberships = [&](const Version& version) {
    return !version.is_removal() && version.motion.body == first.motion.body &&
           (version.attributes == first.attributes ||
            version.attributes->get_encoded() == first.attributes->get_encoded()) &&
           !may_escape(context.system, version.motion) && !version.has_legs();
  };
  if (!is_new_vessel && std::ranges::all_of(versions, keeps_memberships)) return absl::OkStatus();

  MembershipCollector stored(context.system);
  if (!is_new_vessel) stored.add_version(first, kEndOfTime);
  MembershipCollector current(context.system);
  for (size_t index = 0; index < versions.size(); ++index) {
    const bool is_head = index + 1 == versions.size();
    current.add_version(versions[index], is_head ? kEndOfTime : versions[index + 1].stamp);
  }

  std::map<Membership, TimeInterval> intervals = current.get_intervals();
  for (const auto& [membership, interval] : stored.get_intervals()) {
    // Absent from `current` if the stored head was superseded before its escape.
    const auto entry = intervals.try_emplace(membership, TimeInterval{first.stamp, first.stamp});
    if (entry.first->second.end == kEndOfTime) intervals.erase(entry.first);
  }
  for (const auto& [membership, interval] : intervals) {
    SUBSPACE_RETURN_IF_ERROR(write_membership(context, membership, first, interval, is_new_vessel));
  }
  return absl::OkStatus();
}

Status erase_memberships(ArchiveContext& context, std::span<const CleanupTask> tasks) {
  std::map<Membership, std::set<VesselId>> erased_references;
  for (const CleanupTask& task : tasks) {
    if (task.duration_class) {
      const EndedMembership entry{*task.membership, *task.duration_class, task.vessel, task.time};
      context.erase_record(Table::kTubes, make_ended_membership_key(context.shard, entry), 0);
      continue;
    }
    const std::string key = make_membership_key(context.shard, *task.membership, task.vessel);
    SUBSPACE_ASSIGN_OR_RETURN(const auto stored, context.store.get(Table::kTubes, key));
    if (!stored) continue;
    SUBSPACE_ASSIGN_OR_RETURN(const TimeInterval interval,
                              decode_membership_interval(*stored, task.vessel));
    if (interval.end >= context.cleanup_floor) continue;  // the vessel became a member again
    context.erase_record(Table::kTubes, key, stored->size());
    if (task.membership->kind == Membership::Kind::kDefinition) {
      erased_references[*task.membership].insert(task.vessel);
    }
  }
  for (const auto& [definition, vessels] : erased_references) {
    SUBSPACE_ASSIGN_OR_RETURN(const bool is_used, has_other_member(context, definition, vessels));
    if (!is_used) SUBSPACE_RETURN_IF_ERROR(erase_definitions(context, definition.id));
  }
  return absl::OkStatus();
}

StatusOr<TimeInterval> decode_membership_interval(std::string_view bytes, VesselId vessel) {
  SUBSPACE_ASSIGN_OR_RETURN(ByteReader reader, open_record(bytes, "membership"));
  TimeInterval interval{read_time(reader), kEndOfTime};
  if (!reader.is_empty()) interval.end = interval.start + Milliseconds(reader.read_varint());
  if (reader.has_failed()) return make_malformed_error("membership", vessel);
  return interval;
}

}  // namespace subspace
