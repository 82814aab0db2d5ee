#include <algorithm>

#include "checker/checks.h"
#include "checker/clock_check.h"

namespace subspace::checker {
namespace {

// A player counts as a member of every group that an operator ever asked to add them to.
bool is_listed(const Run& run, const v1::Grant& grant, uint64_t player_id) {
  return std::ranges::count(grant.player_ids(), player_id) > 0 ||
         std::ranges::any_of(grant.group_ids(), [&](uint64_t group_id) {
           return !run.options.is_record_complete ||
                  run.group_memberships.contains({player_id, group_id});
         });
}

bool is_granted(const Run& run, const v1::Grant& grant, uint64_t player_id) {
  return grant.everyone() || is_listed(run, grant, player_id);
}

// A trade without a reply may have been matched to a request with the two vessels swapped.
bool is_trade_visitor(const Version& version, const v1::VesselAttributes& before) {
  if (!version.write->is_acknowledged()) return before.offers().empty();
  return static_cast<const SentRequest*>(version.write)->content.trade().visitor_id() ==
         version.vessel_id;
}

bool can_pay(const Run& run, const v1::AccessPolicy& access, uint64_t player_id) {
  return is_granted(run, access.piloting(), player_id) &&
         is_listed(run, access.trading(), player_id);
}

// check_module_move() verifies that the part has the owner of the module.
bool can_split(const Run& run, const Version& parent, const v1::VesselAttributes& before) {
  const uint64_t actor_id = parent.write->player_id;
  const bool can_pilot = is_granted(run, before.access().piloting(), actor_id);
  const Vessel* part =
      run.find_vessel(parent.message == nullptr ? 0 : parent.message->partner_id());
  const Version* first = part == nullptr ? nullptr : part->find_version(1);
  if (first == nullptr || first->message == nullptr)
    return can_pilot || std::ranges::count(before.modules(), actor_id, &v1::Module::owner_id) > 0;
  const v1::VesselAttributes& attributes = first->message->attributes();
  if (attributes.owner_id() == before.owner_id()) return can_pilot;
  if (!attributes.cargo().empty()) return can_pay(run, before.access(), actor_id);
  return can_pilot || attributes.owner_id() == actor_id;
}

bool has_access(const Run& run, const Version& version, const v1::VesselAttributes& before) {
  const uint64_t actor_id = version.write->player_id;
  if (actor_id == before.owner_id()) return true;
  const v1::AccessPolicy& access = before.access();
  switch (version.kind) {
    case v1::WRITE_KIND_UPDATE:
    case v1::WRITE_KIND_SEPARATE:
    case v1::WRITE_KIND_SET_DOCKED_STATE:
    case v1::WRITE_KIND_PURCHASE:
    case v1::WRITE_KIND_DISCARD_CARGO:
      return is_granted(run, access.piloting(), actor_id);
    case v1::WRITE_KIND_CHANGE_DEFINITION:
      return is_granted(run, access.piloting(), actor_id) ||
             is_granted(run, access.merging(), actor_id);
    case v1::WRITE_KIND_MERGE:
      return is_granted(run, access.merging(), actor_id);
    case v1::WRITE_KIND_SPLIT:
      return can_split(run, version, before);
    case v1::WRITE_KIND_DOCK:
      return is_granted(run, version.host_id != 0 ? access.piloting() : access.docking(), actor_id);
    case v1::WRITE_KIND_TRADE:
      if (is_trade_visitor(version, before)) return can_pay(run, access, actor_id);
      return is_granted(run, access.trading(), actor_id) ||
             std::ranges::count(before.offers(), actor_id, &v1::Offer::player_id) > 0;
    // The right to undock may come from the other vessel.
    case v1::WRITE_KIND_UNDOCK:
      return true;
    default:
      return false;
  }
}

bool is_player_change(const Version& version) {
  return version.sequence != 1 && version.write != nullptr && version.write->player_id != 0;
}

bool needs_control(const Version& version) {
  return !version.is_event() || version.kind == v1::WRITE_KIND_SEPARATE;
}

// Two players' writes as pilot need a TakeControl between them.
void check_pilot_change(const Vessel& vessel, const Outcome& previous, const Version& version,
                        Findings& findings) {
  const Outcome& write = *version.write;
  findings.add_count("pilot_changes");
  if (!can_have_taken_control(vessel, previous, write)) {
    findings.report(kConservation, "{} was written by player {}, who did not take control after {}",
                    describe(version), write.player_id, describe(previous));
  }
}

// The latest subspace from which the lead of `write` can have been measured. Empty where that may
// have been the reference time, which no client observes.
std::optional<int64_t> find_max_lead_origin(const Run& run, const Outcome& write,
                                            const v1::VesselAttributes& before) {
  if (before.owner_id() == 0) {
    if (!before.has_owner_subspace_id() || !before.access().has_lead_limit_ms())
      return std::nullopt;
    return before.owner_subspace_id();
  }
  const auto owner = run.players.find(before.owner_id());
  if (owner == run.players.end() || owner->second.clocks.empty() ||
      owner->second.clocks.front().received_at > write.sent_at ||
      run.erased_player_ids.contains(before.owner_id())) {
    return std::nullopt;
  }
  // Cluster time is never negative, so a subspace is at most its time.
  const int64_t subspace =
      std::max(std::optional(get_max_subspace(owner->second, write.acknowledged_at)),
               find_max_advance_time(run, before.owner_id(), write.acknowledged_at))
          .value();
  return before.has_owner_subspace_id() ? std::max(subspace, before.owner_subspace_id()) : subspace;
}

void check_lead_limit(const Run& run, const Version& version, const v1::VesselAttributes& before,
                      Findings& findings) {
  const Outcome& write = *version.write;
  const int64_t limit = before.access().has_lead_limit_ms() ? before.access().lead_limit_ms()
                                                            : run.settings.lead_limit_ms();
  if (limit < 0 || !write.is_acknowledged() || version.kind == v1::WRITE_KIND_UNDOCK) return;
  const std::optional<int64_t> origin = find_max_lead_origin(run, write, before);
  if (!origin) return;
  findings.add_count("lead_limits");
  const int64_t owner_subspace = *origin;
  // The limit applies to the stamp, which falls behind the writer while the write is in flight.
  const int64_t offset = version.stamp - run.get_max_cluster_time(write.acknowledged_at);
  if (offset - limit > owner_subspace) {
    findings.report(kWriteRules,
                    "{} from subspace {} was accepted, but the owner's is at most {} and the lead "
                    "limit is {} ms",
                    describe(write), write.offset_when_sent, owner_subspace, limit);
  }
}

// `update` needed control. Unless its writer took control again, they have had it since `previous`,
// so `event` between the two had to come from their subspace.
void check_pilot_subspace(const Run& run, const Vessel& vessel, const Outcome& previous,
                          const Outcome& event, const Outcome& update, Findings& findings) {
  if (!event.is_acknowledged() || can_have_taken_control(vessel, previous, update)) return;
  findings.add_count("writes_to_piloted_vessels");
  const auto get_max = [&](const Outcome& write) {
    return get_max_subspace(run.players.at(write.player_id), event.acknowledged_at);
  };
  if (event.offset_when_sent > get_max(previous) || previous.offset_when_sent > get_max(event)) {
    findings.report(
        kWriteRules,
        "{} from subspace {} was accepted while vessel {} had the pilot {} in subspace {}",
        describe(event), event.offset_when_sent, vessel.id, previous.player_id,
        previous.offset_when_sent);
  }
}

void check_control(const Run& run, const Vessel& vessel, Findings& findings) {
  const Outcome* pilot_write = vessel.creation;
  // Other players' writes since `pilot_write`.
  std::vector<const Outcome*> events;
  for (const Version& version : vessel.versions) {
    if (!is_player_change(version)) continue;
    const Outcome& write = *version.write;
    const bool is_other_player =
        pilot_write != nullptr && pilot_write->player_id != write.player_id;
    if (!needs_control(version)) {
      if (is_other_player) events.push_back(&write);
      continue;
    }
    if (is_other_player) {
      check_pilot_change(vessel, *pilot_write, version, findings);
    } else {
      for (const Outcome* event : events) {
        check_pilot_subspace(run, vessel, *pilot_write, *event, write, findings);
      }
    }
    events.clear();
    pilot_write = &write;
  }
}

void check_offer(const Version& version, const v1::VesselAttributes& before, Findings& findings) {
  const v1::Trade& trade = static_cast<const SentRequest*>(version.write)->content.trade();
  if (!version.write->is_acknowledged() || trade.host_id() != version.vessel_id) return;
  if (std::ranges::none_of(before.offers(), [&](const v1::Offer& offer) {
        return have_equal_terms(offer, trade.offer()) &&
               (offer.is_standing() || trade.lot_count() == 1) &&
               (offer.player_id() == 0 || offer.player_id() == version.write->player_id);
      })) {
    findings.report(kWriteRules, "{} matches no offer of the attributes {{{}}}",
                    describe(*version.write), before.ShortDebugString());
  }
}

}  // namespace

bool can_have_taken_control(const Vessel& vessel, const Outcome& previous, const Outcome& write) {
  return std::ranges::any_of(vessel.requests, [&](const SentRequest* sent) {
    return sent->content.has_take_control() && sent->player_id == write.player_id &&
           !sent->is_refused && sent->acknowledged_at >= previous.sent_at &&
           sent->sent_at <= write.acknowledged_at;
  });
}

void check_login_fences(const Player& player, Findings& findings) {
  for (const Connection* earlier : player.connections) {
    if (earlier->newest_update == nullptr) continue;
    for (const Connection* later : player.connections) {
      if (later->login_sent_at <= earlier->welcomed_at) continue;
      findings.add_count("login_fences");
      if (earlier->newest_update->sent_at <= later->welcomed_at) continue;
      findings.report(kWriteRules,
                      "{} was accepted on a connection that a login had replaced at {}",
                      describe(*earlier->newest_update), describe(later->welcomed_at));
    }
  }
}

void check_permissions(const Run& run, const Vessel& vessel, Findings& findings) {
  check_control(run, vessel, findings);
  for (const Version& version : vessel.versions) {
    if (!is_player_change(version)) continue;
    const Outcome& write = *version.write;
    const uint64_t expected = write.is_acknowledged() ? get_expected_sequence(write, vessel.id) : 0;
    if (expected != 0 && expected + 1 != version.sequence) {
      findings.report(kWriteRules, "{} was accepted with expected_sequence {}", describe(version),
                      expected);
    }
    const v1::VesselAttributes* before = run.find_previous_attributes(vessel, version);
    if (before == nullptr) continue;
    if (version.kind == v1::WRITE_KIND_TRADE) check_offer(version, *before, findings);
    if (write.player_id != before->owner_id()) check_lead_limit(run, version, *before, findings);
    if (!has_access(run, version, *before) || (needs_control(version) && before->host_id() != 0)) {
      findings.report(kWriteRules, "{} was accepted from player {} despite the attributes {{{}}}",
                      describe(version), write.player_id, before->ShortDebugString());
    }
  }
}

}  // namespace subspace::checker
