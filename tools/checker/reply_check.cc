#include "checker/reply_check.h"

#include <algorithm>

#include "checker/search_check.h"

namespace subspace::checker {
namespace {

void check_derived_state(const Run& run, const v1::VesselRecord& record, const Read& read,
                         Findings& findings) {
  const v1::VesselVersion& version = record.version();
  if (version.attributes().host_id() != 0) return;
  const Motion written = to_motion(version.state().motion());
  const Location expected = run.propagator.locate(written, version.stamp() - version.state_age_ms(),
                                                  find_plan(version.attributes()), record.time());
  // Beyond this distance, docs/guarantees.md omits the motion.
  constexpr double kMaxDistanceMetres = 4.6e15;
  const bool may_omit_motion =
      expected.state.position.get_length() + expected.error_m > kMaxDistanceMetres;
  if (expected.is_ambiguous || (may_omit_motion && !record.has_motion())) return;
  bool is_valid = expected.is_crashed == (record.status() == v1::VESSEL_STATUS_CRASHED) &&
                  version.write_kind() != v1::WRITE_KIND_REMOVE;
  double distance = 0;
  if (is_valid && !expected.is_crashed) {
    const Location stated =
        run.propagator.locate(to_motion(record.motion()), record.time(), record.time());
    distance = (stated.state.position - expected.state.position).get_length();
    is_valid = stated.body_id == expected.body_id && distance <= expected.error_m + 1;
  }
  if (!is_valid) {
    findings.report(kCompleteView, "{} has a wrong status or is {:.1f} m off: {{{}}}",
                    describe(read), distance, record.ShortDebugString());
  }
}

void check_vessel_record(const Run& run, const SentRequest& sent, const v1::VesselRecord& record,
                         const Read& frame, Findings& findings) {
  findings.add_count("vessel_records");
  if (record.time() > frame.time) {
    findings.report(kNoFuture, "{} was read at time {}", describe(frame), record.time());
  } else if (record.time() < sent.time_when_sent) {
    findings.report(kMonotonic, "{} was sent at time {} and read at time {}", describe(sent),
                    sent.time_when_sent, record.time());
  }
  const Read read{sent.content.has_get_vessel() ? "look-up" : "listing", frame.player_id,
                  record.time(), frame.received_at, sent.sent_at};
  const VersionDigest seen = make_digest(record.version(), Form::kCompact);
  check_seen_version(run, seen, read, findings);
  check_freshness(run, seen, read, findings);
  check_derived_state(run, record, read, findings);
}

// The central body of a vessel throughout `read`. Empty if it is uncertain.
std::optional<uint16_t> find_central_body(const Run& run, const Version& version,
                                          const Read& read) {
  std::vector<Location> locations;
  Read earliest = read;
  earliest.time -= std::exchange(earliest.lag_ms, 0);
  earliest.time = std::max(earliest.time, version.stamp);
  std::vector bounds{earliest, read};
  const auto add_leg_bounds = [&](const Version& planned) {
    for (const int64_t time : list_leg_times(planned.plan, earliest.time, read.time)) {
      bounds.emplace_back(earliest).time = time - 1;
      bounds.emplace_back(earliest).time = time;
    }
  };
  add_leg_bounds(version);
  // A host that is written beyond a sphere of influence has that body only at its stamp.
  if (const Vessel* host = version.host_id != 0 ? run.find_vessel(version.host_id) : nullptr) {
    for (const Version& candidate : find_candidates(run, *host, read).versions) {
      if (candidate.stamp > earliest.time) bounds.emplace_back(earliest).time = candidate.stamp;
      add_leg_bounds(candidate);
    }
  }
  for (const Read& bound : bounds) {
    const std::vector<Location> found = version.host_id != 0
                                            ? locate_host(run, version.host_id, bound)
                                            : std::vector{run.locate_version(version, bound.time)};
    if (found.empty()) return std::nullopt;
    locations.insert(locations.end(), found.begin(), found.end());
  }
  const auto is_at_first_body = [&](const Location& location) {
    return !location.is_ambiguous && location.body_id == locations.front().body_id;
  };
  if (!std::ranges::all_of(locations, is_at_first_body)) return std::nullopt;
  return locations.front().body_id;
}

void check_listed_body(const Run& run, const SentRequest& sent, const v1::VesselRecord& record,
                       Read read, Findings& findings) {
  const Vessel* vessel = run.find_vessel(record.version().vessel_id());
  const Version* version =
      vessel == nullptr ? nullptr : vessel->find_version(record.version().sequence());
  if (version == nullptr || version->motion == nullptr) return;
  read.time = record.time();
  read.barrier = sent.sent_at;
  const std::optional<uint16_t> body_id = find_central_body(run, *version, read);
  if (body_id && body_id != sent.content.list_vessels().body_id()) {
    findings.report(kCompleteView, "{} lists {}, which is at body {}", describe(sent),
                    describe(*version), *body_id);
  }
}

bool must_be_listed(const Run& run, const Version& version, const v1::ListVessels& listing,
                    const Read& read) {
  if (version.is_removal() || version.message == nullptr || version.motion == nullptr) return false;
  const int64_t earliest_time = std::max(read.time - read.lag_ms, version.stamp);
  std::vector<int64_t> times = list_leg_times(version.plan, earliest_time, read.time);
  times.insert(times.end(), {earliest_time, read.time});
  for (const int64_t time : times) {
    if (is_selected(run, version, listing, read.player_id, time) != true) return false;
  }
  if (listing.has_owner_id()) return version.message->attributes().owner_id() == listing.owner_id();
  return find_central_body(run, version, read) == listing.body_id();
}

bool is_sampled(const Run& run, const SentRequest& sent) {
  constexpr uint64_t kMaxScannedVessels = 100'000'000;
  const uint64_t stride = run.listing_count * run.vessels.size() / kMaxScannedVessels + 1;
  return hash_sample(run.options.sampling_seed, sent.player_id, sent.content.request_id()) %
             stride ==
         0;
}

void check_listed_conditions(const Run& run, const SentRequest& sent,
                             const v1::VesselRecord& record, Findings& findings) {
  const Vessel* vessel = run.find_vessel(record.version().vessel_id());
  const Version* version =
      vessel == nullptr ? nullptr : vessel->find_version(record.version().sequence());
  if (version != nullptr && is_selected(run, *version, sent.content.list_vessels(), sent.player_id,
                                        record.time()) == false) {
    findings.report(kCompleteView, "{} lists {}, which is unlisted or fails the filter",
                    describe(sent), describe(*version));
  }
}

// Scans all vessels for one that belongs in the id range of `page` and is not there.
void scan_listing(const Run& run, const SentRequest& sent, const v1::VesselPage& page, Read read,
                  Findings& findings) {
  if (!is_sampled(run, sent)) return;
  findings.add_count("scanned_listings");
  const v1::ListVessels& listing = sent.content.list_vessels();
  read.barrier = sent.sent_at;
  read.lag_ms = read.time - sent.time_when_sent;
  HashSet<uint64_t> listed_ids;
  for (const auto& record : page.vessels()) listed_ids.insert(record.version().vessel_id());
  for (const Vessel& vessel : run.vessels) {
    const bool is_in_range =
        vessel.id > listing.after_vessel_id() &&
        (page.next_after_vessel_id() == 0 || vessel.id <= page.next_after_vessel_id());
    if (!is_in_range || listed_ids.contains(vessel.id)) continue;
    const Candidates candidates = find_candidates(run, vessel, read);
    // A keyframe that stands in for a candidate has a slightly different orbit.
    const bool has_bounds = listing.has_periapsis_altitude_m() ||
                            listing.has_apoapsis_altitude_m() || listing.has_inclination_deg();
    if (!candidates.can_be_absent && !candidates.has_gap &&
        !(has_bounds && candidates.can_be_thinned) &&
        std::ranges::all_of(candidates.versions, [&](const Version& version) {
          return must_be_listed(run, version, listing, read);
        })) {
      findings.report(kCompleteView, "{} does not list {}", describe(sent),
                      describe(candidates.versions.front()));
    }
  }
}

void check_definition(const Run& run, const SentRequest& sent, const v1::Definition& definition,
                      Read read, Findings& findings) {
  const Vessel* vessel = run.find_vessel(sent.content.get_definition().vessel_id());
  if (vessel == nullptr) return;
  findings.add_count("definitions");
  if (definition.hash() != definition.content()) {
    findings.report(kDurable, "{} returned content that does not match its hash", describe(sent));
  }
  read.barrier = sent.sent_at;
  read.lag_ms = read.time - sent.time_when_sent;
  if (!may_have_definition(find_candidates(run, *vessel, read), definition)) {
    findings.report(kNoFuture, "{} returned a definition that the vessel lacks from time {} to {}",
                    describe(sent), sent.time_when_sent, read.time);
  }
}

}  // namespace

bool may_have_definition(const Candidates& candidates, const v1::Definition& definition) {
  return candidates.has_gap ||
         std::ranges::any_of(candidates.versions, [&](const Version& version) {
           return version.message == nullptr ||
                  version.message->attributes().definition_hash() == definition.hash();
         });
}

void check_reply(const Run& run, const Connection& connection, const Outcome& request,
                 const v1::Reply& reply, const Read& frame, Findings& findings) {
  if (reply.has_error()) check_refusal(run, connection, request, reply.error(), frame, findings);
  if (request.is_update) return;
  const auto& sent = static_cast<const SentRequest&>(request);

  if (reply.has_vessel()) check_vessel_record(run, sent, reply.vessel(), frame, findings);
  for (const v1::VesselRecord& record : reply.vessels().vessels()) {
    check_vessel_record(run, sent, record, frame, findings);
    check_listed_conditions(run, sent, record, findings);
    if (sent.content.list_vessels().has_body_id())
      check_listed_body(run, sent, record, frame, findings);
  }
  if (reply.has_vessels()) scan_listing(run, sent, reply.vessels(), frame, findings);
  for (const v1::Approach& approach : reply.approaches().approaches())
    check_vessel_record(run, sent, approach.vessel(), frame, findings);
  // Only an entry states the time of a search.
  if (!reply.approaches().approaches().empty()) {
    const Read read{"search", frame.player_id, reply.approaches().approaches(0).vessel().time(),
                    frame.received_at, sent.sent_at};
    check_approaches(run, sent.content.find_approaches(), reply.approaches(), read,
                     is_sampled(run, sent), findings);
  }
  if (reply.has_definition()) check_definition(run, sent, reply.definition(), frame, findings);
}

}  // namespace subspace::checker
