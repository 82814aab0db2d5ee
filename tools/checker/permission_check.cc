#include <algorithm>

#include "checker/checks.h"
#include "checker/clock_check.h"

namespace subspace::checker {
namespace {

// A player counts as a member of every group that an operator ever asked to add them to.
bool is_granted(const Run& run, const v1::Grant& grant, uint64_t player_id) {
  return grant.everyone() || std::ranges::count(grant.player_ids(), player_id) > 0 ||
         std::ranges::any_of(grant.group_ids(), [&](uint64_t group_id) {
           return !run.options.is_record_complete ||
                  run.group_memberships.contains({player_id, group_id});
         });
}

bool has_access(const Run& run, const Version& version, const v1::VesselAttributes& before) {
  const uint64_t actor_id = version.write->player_id;
  if (actor_id == before.owner_id()) return true;
  const v1::AccessPolicy& access = before.access();
  switch (version.kind) {
    case v1::WRITE_KIND_UPDATE:
    case v1::WRITE_KIND_SEPARATE:
    case v1::WRITE_KIND_CHANGE_DEFINITION:
      return is_granted(run, access.piloting(), actor_id);
    case v1::WRITE_KIND_DOCK:
      return is_granted(run, version.host_id != 0 ? access.piloting() : access.docking(), actor_id);
    case v1::WRITE_KIND_TRADE:
      return is_granted(run, access.trading(), actor_id) ||
             std::ranges::count(before.offers(), actor_id, &v1::Offer::player_id) > 0;
    // The right to undock may come from the other vessel.
    case v1::WRITE_KIND_UNDOCK:
      return true;
    default:
      return false;
  }
}

// Two players' writes as pilot need a TakeControl between them.
void check_pilot_change(const Vessel& vessel, const Outcome& previous, const Version& version,
                        Findings& findings) {
  const Outcome& write = *version.write;
  findings.add_count("pilot_changes");
  if (std::ranges::none_of(vessel.requests, [&](const SentRequest* sent) {
        return sent->content.has_take_control() && sent->player_id == write.player_id &&
               !sent->is_refused && sent->acknowledged_at >= previous.sent_at &&
               sent->sent_at <= write.acknowledged_at;
      })) {
    findings.report(kConservation, "{} was written by player {}, who did not take control after {}",
                    describe(version), write.player_id, describe(previous));
  }
}

void check_lead_limit(const Run& run, const Version& version, const v1::VesselAttributes& before,
                      Findings& findings) {
  const Outcome& write = *version.write;
  const auto owner = run.players.find(before.owner_id());
  const int64_t limit = before.access().has_lead_limit_ms() ? before.access().lead_limit_ms()
                                                            : run.settings.lead_limit_ms();
  if (limit < 0 || !before.has_owner_subspace_id() || owner == run.players.end() ||
      !write.is_acknowledged() || version.kind == v1::WRITE_KIND_UNDOCK) {
    return;
  }
  findings.add_count("lead_limits");
  const int64_t owner_subspace =
      std::max(before.owner_subspace_id(), get_max_subspace(owner->second, write.acknowledged_at));
  // The limit applies to the stamp, which falls behind the writer while the write is in flight.
  const int64_t offset = version.stamp - run.get_max_cluster_time(write.acknowledged_at);
  if (offset - limit > owner_subspace) {
    findings.report(kWriteRules,
                    "{} from subspace {} was accepted, but the owner's is at most {} and the lead "
                    "limit is {} ms",
                    describe(write), write.offset_when_sent, owner_subspace, limit);
  }
}

}  // namespace

void check_permissions(const Run& run, const Vessel& vessel, Findings& findings) {
  const Outcome* pilot_write = vessel.creation;
  for (const Version& version : vessel.versions) {
    if (version.sequence == 1 || version.write == nullptr || version.write->player_id == 0)
      continue;
    const Outcome& write = *version.write;
    const bool needs_control = !version.is_event() || version.kind == v1::WRITE_KIND_SEPARATE;
    if (needs_control) {
      if (pilot_write != nullptr && pilot_write->player_id != write.player_id) {
        check_pilot_change(vessel, *pilot_write, version, findings);
      }
      pilot_write = &write;
    }
    const uint64_t expected = write.is_acknowledged() ? get_expected_sequence(write, vessel.id) : 0;
    if (expected != 0 && expected + 1 != version.sequence) {
      findings.report(kWriteRules, "{} was accepted with expected_sequence {}", describe(version),
                      expected);
    }
    const v1::VesselAttributes* before = run.find_previous_attributes(vessel, version);
    if (before == nullptr) continue;
    if (write.player_id != before->owner_id()) check_lead_limit(run, version, *before, findings);
    if (!has_access(run, version, *before) || (needs_control && before->host_id() != 0)) {
      findings.report(kWriteRules, "{} was accepted from player {} despite the attributes {{{}}}",
                      describe(version), write.player_id, before->ShortDebugString());
    }
  }
}

}  // namespace subspace::checker
