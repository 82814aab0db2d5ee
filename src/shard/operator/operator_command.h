#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "common/ids.h"
#include "common/time.h"
#include "model/refusal.h"
#include "model/reply.h"
#include "shard/records/format_version.h"
#include "subspace/v1/operator.pb.h"

namespace subspace {

// One shard's part of a validated operator request.
//
//   request                        shards                                  OperatorResult
//   create_accounts                each player's, with only its accounts   account_count
//   create_vessels                 each owner's; any for ownerless ones    vessel_ids
//   relaunch                       the owner's; any if ownerless           vessel_ids
//   see get_changed_vessel()       the vessel's                            versions (the new one)
//   undock_vessel                  that of player zero
//   announce                       the channel's, which is set             chat
//   set_event                      0, then all, which await its message    subspaces
//   change_account                 the player's                            account
//   advance_idle_accounts          all                                     account_count
//   erase_account                  all                                     account_count
//   configure_channel, redact_chat the channel's
struct OperatorCommand {
  bool is_first_part() const { return settings_version.has_value(); }

  // Each shard applies a (client_id, request_id) once, and answers a retry with the first outcome.
  uint64_t client_id = 0;
  uint64_t request_id = 0;
  // A `time` in the request means the subspace that has that time at this cluster time. The shard
  // of the first part raises it to its log time, and all other parts use the result.
  ClusterTime receive_time;
  v1::OperatorRequest request;
  // Relaunch only: the retained version, with its attributes, and its definition.
  v1::VesselVersion retained_version;
  std::string retained_definition;
  FieldsSince<2> since_version_2;
  // Decided by the gateway; it is the outcome unless the request has been seen before.
  Refusal refusal;
  FieldsSince<3> since_version_3;
  // Of the settings by which the gateway validated the request. Empty once a shard has accepted it.
  std::optional<uint64_t> settings_version;
};

// The message of the error for a command whose settings_version is older than the shard's. That is
// not recorded as an outcome, so the gateway may validate the request again.
inline constexpr const char* kOutdatedSettingsMessage = "this node lacks the newest settings";

inline v1::Reply make_outdated_settings_reply() {
  v1::Error error = make_error(v1::UNAVAILABLE, "{}", kOutdatedSettingsMessage);
  error.set_has_outdated_settings(true);
  return make_error_reply(std::move(error));
}

// Zero unless `request` is a write to one existing vessel.
inline VesselId get_changed_vessel(const v1::OperatorRequest& request) {
  // At most one of them is present.
  return VesselId(request.grant_goods().vessel_id() | request.take_goods().vessel_id() |
                  request.set_lead_limit().vessel_id() | request.rename_vessel().vessel_id() |
                  request.remove_vessel().vessel_id() | request.set_vendor_offers().vessel_id());
}

}  // namespace subspace
