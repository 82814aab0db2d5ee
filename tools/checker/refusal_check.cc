#include <algorithm>

#include "checker/checks.h"
#include "checker/clock_check.h"
#include "checker/refusal_reasons.h"
#include "checker/reply_check.h"

namespace subspace::checker {
namespace {

bool names_vessel(const Outcome& request, uint64_t vessel_id) {
  return std::ranges::count(get_named_vessels(request), vessel_id) > 0;
}

// A trade also depends on the vessels to which its own two are docked.
bool can_depend_on_host(const Run& run, const Outcome& request, uint64_t host_id, Read read) {
  if (request.is_update || !static_cast<const SentRequest&>(request).content.has_trade())
    return false;
  read.barrier = request.sent_at;
  read.lag_ms = read.time - request.time_when_sent;
  return std::ranges::any_of(get_named_vessels(request), [&](uint64_t vessel_id) {
    const Vessel* vessel = run.find_vessel(vessel_id);
    if (vessel == nullptr) return false;
    const Candidates candidates = find_candidates(run, *vessel, read);
    // The host of a version that cleanup has dropped is unknown.
    return candidates.has_gap ||
           std::ranges::any_of(candidates.versions, [&](const Version& version) {
             return version.host_id == host_id || version.message == nullptr;
           });
  });
}

// These return what is untrue about a refusal, or an empty string.

std::string refute_paradox(const Run& run, const Connection& connection, const Outcome& request,
                           const v1::Error& error, const Read& frame) {
  const int64_t stamp = error.earliest_time();
  if (!names_vessel(request, error.vessel_id()) &&
      (run.find_vessel(error.vessel_id()) == nullptr ||
       !can_depend_on_host(run, request, error.vessel_id(), frame))) {
    return "the request does not depend on that vessel";
  }
  if (stamp <= request.time_when_sent) {
    return fmt::format("the player had reached time {}", request.time_when_sent);
  }
  const Vessel& vessel = *run.find_vessel(error.vessel_id());
  const size_t index = vessel.count_versions_until(stamp - 1);
  if (vessel.has_gap_before(index)) return {};
  if (index == vessel.versions.size() || vessel.versions[index].stamp != stamp) {
    return "the vessel has no version with that stamp";
  }
  const Outcome* witness = vessel.versions[index].write;
  if (witness == nullptr) return {};
  if (witness->sent_at > frame.received_at) return describe(*witness) + " came later";
  // Between logins, a clock that stops offline falls behind its subspace.
  if (witness->player_id != 0 && request.sent_at >= connection.login_sent_at &&
      get_max_subspace(run.players.at(witness->player_id),
                       std::min(witness->acknowledged_at, frame.received_at)) <=
          request.offset_when_sent) {
    return describe(*witness) + " came from the same subspace or an earlier one";
  }
  return {};
}

std::string refute_stale(const Outcome& request, const v1::VesselVersion& current) {
  if (!names_vessel(request, current.vessel_id())) return "the request does not name that vessel";
  const uint64_t expected = get_expected_sequence(request, current.vessel_id());
  if (expected != 0 && expected != current.sequence()) return {};
  if (current.stamp() > get_client_stamp(request).value_or(request.time_when_sent)) return {};
  return "that version does not overtake the request";
}

// Zero unless that vessel, or its definition, is all that the request can fail to find.
uint64_t get_only_sought_vessel(const Outcome& request) {
  const std::vector<uint64_t> named = get_named_vessels(request);
  if (request.is_update) return named.front();
  const v1::Request& content = static_cast<const SentRequest&>(request).content;
  if (named.size() == 1 && !content.has_detach()) return named.front();
  return std::max({content.get_vessel().vessel_id(), content.get_definition().vessel_id(),
                   content.find_approaches().vessel_id()});
}

std::string refute_not_found(const Run& run, const Outcome& request, Read read) {
  const Vessel* vessel = run.find_vessel(get_only_sought_vessel(request));
  if (vessel == nullptr) return {};
  if (request.player_id != 0 && can_lack_module_or_offer(run, request, read)) return {};
  read.barrier = request.sent_at;
  read.lag_ms = read.time - request.time_when_sent;
  const bool seeks_definition =
      !request.is_update && static_cast<const SentRequest&>(request).content.has_get_definition();
  const auto can_explain = [&](const Version& version) {
    return version.is_removal() ||
           (seeks_definition && (version.message == nullptr ||
                                 version.message->attributes().definition_hash().empty()));
  };
  const Candidates candidates = find_candidates(run, *vessel, read);
  if (candidates.can_be_absent || candidates.has_gap ||
      std::ranges::any_of(candidates.versions, can_explain)) {
    return {};
  }
  return describe(candidates.versions.front()) + " exists";
}

// Control that a player has at a later update, and did not take meanwhile, they had all along.
std::string refute_not_pilot(const Run& run, const Connection& connection, const Outcome& request,
                             const Read& frame) {
  const Vessel* vessel = run.find_vessel(get_only_sought_vessel(request));
  const auto can_replace_login = [&](const Connection* other) {
    return other->client_id != connection.client_id &&
           other->welcomed_at >= connection.login_sent_at;
  };
  if (vessel == nullptr ||
      std::ranges::any_of(run.players.at(request.player_id).connections, can_replace_login))
    return {};
  for (const SentUpdate* later : vessel->updates) {
    if (later->player_id != request.player_id || !later->is_acknowledged() ||
        later->sent_at <= frame.received_at) {
      continue;
    }
    if (can_have_taken_control(*vessel, request, *later)) return {};
    return describe(*later) + " needed no TakeControl";
  }
  return {};
}

}  // namespace

void check_refusal(const Run& run, const Connection& connection, const Outcome& request,
                   const v1::Error& error, const Read& frame, Findings& findings) {
  if (error.code() == v1::OUTCOME_UNKNOWN) return;
  findings.add_count("refusals");
  if (error.has_current_version()) {
    check_seen_version(run, make_digest(error.current_version(), Form::kCompact), frame, findings);
  }
  std::string refutation;
  switch (error.code()) {
    case v1::PARADOX:
      refutation = refute_paradox(run, connection, request, error, frame);
      break;
    case v1::STALE:
      refutation = refute_stale(request, error.current_version());
      break;
    case v1::NOT_FOUND:
      refutation = refute_not_found(run, request, frame);
      break;
    case v1::NOT_PILOT:
      refutation = refute_not_pilot(run, connection, request, frame);
      break;
    default:
      if (!can_reason_be_true(run, request, error.code(), frame)) {
        refutation = "the record excludes that reason";
      }
  }
  if (!refutation.empty()) {
    findings.report(kTrueRefusal, "{} refuses {} with {{{}}}, but {}", describe(frame),
                    describe(request), error.ShortDebugString(), refutation);
  }
}

}  // namespace subspace::checker
