#pragma once

#include "checker/run.h"

// The stages of check_record(), in order.

namespace subspace::checker {

// Links each version to the write that made it, and adds the acknowledged versions that cleanup has
// dropped. Reports versions without a write, and writes with a wrong version.
void match_writes(Run& run, Findings& findings);
// Order of stamps, lost versions, and the error of thinned history.
void check_history(const Run& run, const Vessel& vessel, Findings& findings);
// What each event changed, goods and ports, and the other half of two-vessel writes.
void check_events(const Run& run, const Vessel& vessel, Findings& findings);
// For check_events(): the docking and trading ranges. `other` is the other half of `event`.
void check_range(const Run& run, const Version& event, const Version& other, Findings& findings);
// Control, access and expected_sequence of accepted writes.
void check_permissions(const Run& run, const Vessel& vessel, Findings& findings);
// Launch sites, the acceleration limit and final crashes.
void check_authority(const Run& run, const Vessel& vessel, Findings& findings);
// Whether the sender of `write` may have taken control between `previous` and it.
bool can_have_taken_control(const Vessel& vessel, const Outcome& previous, const Outcome& write);
// A new login ends the writes of all earlier ones.
void check_login_fences(const Player& player, Findings& findings);
// The second pass, over everything that players received.
void check_frames(const Run& run, const Record& record, Findings& findings);

// `before`, without the ports that `event` of `host` frees because their visitors have detached.
v1::VesselAttributes free_detached_ports(const Run& run, const Vessel& host, const Version& event,
                                         v1::VesselAttributes before);
void check_detach_position(const Run& run, const Version& detach, uint64_t host_id,
                           Findings& findings);

// Whether the retained `event` has the pose, payload, definition, partner and vendor offers that
// `request` asks for.
bool matches_station_fields(const Version& event, const v1::Request& request);
// False if `request` is an operator's rename, and `event` changes a name other than its target's.
bool keeps_other_names(const Version& event, v1::VesselAttributes before,
                       const v1::Request& request);
// What one event may change of a vessel's modules, pose and vendor offers.
void check_station_fields(const Version& event, const v1::VesselAttributes& before,
                          Findings& findings);
// `event` is the host's half of a Merge or the parent's half of a Split, and `other` the other
// half. `before` is without the ports that `event` frees after a detach.
void check_module_move(const Run& run, const Version& event, const v1::VesselAttributes& before,
                       const Version& other, const v1::VesselAttributes& other_before,
                       Findings& findings);
void check_purchase(const Run& run, const Version& purchase, Findings& findings);
// Whether both have the same offer_id and goods.
bool have_equal_terms(const v1::Offer& first, const v1::Offer& second);

}  // namespace subspace::checker
