#pragma once

#include <string>
#include <utility>

#include "client/message_support.h"
#include "common/callback.h"
#include "common/ids.h"
#include "orbit/motion.h"
#include "orbit/vector.h"
#include "subspace/v1/request.pb.h"

namespace subspace {

// The reply is valid during the call only.
using ReplyHandler = Callback<void(const v1::Reply&)>;

v1::Focus make_focus(VesselId vessel);
v1::Channel make_channel(std::string name);
v1::Channel make_channel(GroupId group);
v1::Channel make_channel(PlayerId recipient);
v1::Channel make_announcements_channel();
v1::Goods make_goods(uint32_t good_id, uint64_t quantity);
// Drops the epoch of `motion`: a state holds at the stamp of the write that carries it.
v1::VesselState make_vessel_state(const Motion& motion);
// A coasting vessel.
v1::VesselState make_vessel_state(BodyId body, const StateVector& state);

// make_request(message) wraps any kind of v1::Request or v1::OperatorRequest. ReadChat and
// ListSubspaces are both: an operator passes them inside a v1::OperatorRequest.
inline v1::Request make_request(v1::Request request) { return request; }

#define SUBSPACE_REQUEST(Message, accessor)              \
  inline v1::Request make_request(v1::Message message) { \
    v1::Request request;                                 \
    *request.accessor() = std::move(message);            \
    return request;                                      \
  }
#define SUBSPACE_OPERATOR_REQUEST(Message, accessor) \
  SUBSPACE_REQUEST(Message, mutable_operator_request()->accessor)

SUBSPACE_REQUEST(Update, mutable_update)
SUBSPACE_REQUEST(Launch, mutable_launch)
SUBSPACE_REQUEST(ChangeDefinition, mutable_change_definition)
SUBSPACE_REQUEST(Separate, mutable_separate)
SUBSPACE_REQUEST(Remove, mutable_remove)
SUBSPACE_REQUEST(Dock, mutable_dock)
SUBSPACE_REQUEST(Undock, mutable_undock)
SUBSPACE_REQUEST(Detach, mutable_detach)
SUBSPACE_REQUEST(SetOffers, mutable_set_offers)
SUBSPACE_REQUEST(Trade, mutable_trade)
SUBSPACE_REQUEST(TransferOwnership, mutable_transfer_ownership)
SUBSPACE_REQUEST(SetAccess, mutable_set_access)
SUBSPACE_REQUEST(Rename, mutable_rename)
SUBSPACE_REQUEST(DiscardCargo, mutable_discard_cargo)
SUBSPACE_REQUEST(Merge, mutable_merge)
SUBSPACE_REQUEST(Split, mutable_split)
SUBSPACE_REQUEST(SetDockedState, mutable_set_docked_state)
SUBSPACE_REQUEST(Purchase, mutable_purchase)
SUBSPACE_REQUEST(TakeControl, mutable_take_control)
SUBSPACE_REQUEST(ReleaseControl, mutable_release_control)
SUBSPACE_REQUEST(Warp, mutable_warp)
SUBSPACE_REQUEST(StopWarp, mutable_stop_warp)
SUBSPACE_REQUEST(Sync, mutable_sync)
SUBSPACE_REQUEST(SetOfflineClock, mutable_set_offline_clock)
SUBSPACE_REQUEST(GetPlayerClock, mutable_get_player_clock)
SUBSPACE_REQUEST(ListSubspaces, mutable_list_subspaces)
SUBSPACE_REQUEST(SetFocus, mutable_set_focus)
SUBSPACE_REQUEST(Track, mutable_track)
SUBSPACE_REQUEST(GetVessel, mutable_get_vessel)
SUBSPACE_REQUEST(ListVessels, mutable_list_vessels)
SUBSPACE_REQUEST(FindApproaches, mutable_find_approaches)
SUBSPACE_REQUEST(GetDefinition, mutable_get_definition)
SUBSPACE_REQUEST(GetViewDefinitions, mutable_get_view_definitions)
SUBSPACE_REQUEST(SendChat, mutable_send_chat)
SUBSPACE_REQUEST(JoinChannel, mutable_join_channel)
SUBSPACE_REQUEST(LeaveChannel, mutable_leave_channel)
SUBSPACE_REQUEST(ReadChat, mutable_read_chat)
SUBSPACE_REQUEST(BlockPlayer, mutable_block_player)
SUBSPACE_REQUEST(Logout, mutable_logout)
SUBSPACE_REQUEST(OperatorRequest, mutable_operator_request)

SUBSPACE_OPERATOR_REQUEST(CreateAccounts, mutable_create_accounts)
SUBSPACE_OPERATOR_REQUEST(CreateVessels, mutable_create_vessels)
SUBSPACE_OPERATOR_REQUEST(GrantGoods, mutable_grant_goods)
SUBSPACE_OPERATOR_REQUEST(SetLeadLimit, mutable_set_lead_limit)
SUBSPACE_OPERATOR_REQUEST(SetVendorOffers, mutable_set_vendor_offers)
SUBSPACE_OPERATOR_REQUEST(ListVersions, mutable_list_versions)
SUBSPACE_OPERATOR_REQUEST(ListVesselsAtTime, mutable_list_vessels)
SUBSPACE_OPERATOR_REQUEST(FindApproachesAtTime, mutable_find_approaches)
SUBSPACE_OPERATOR_REQUEST(Relaunch, mutable_relaunch)
SUBSPACE_OPERATOR_REQUEST(SetEvent, mutable_set_event)
SUBSPACE_OPERATOR_REQUEST(GetAccount, mutable_get_account)
SUBSPACE_OPERATOR_REQUEST(ChangeAccount, mutable_change_account)
SUBSPACE_OPERATOR_REQUEST(AdvanceIdleAccounts, mutable_advance_idle_accounts)
SUBSPACE_OPERATOR_REQUEST(ExportAccount, mutable_export_account)
SUBSPACE_OPERATOR_REQUEST(EraseAccount, mutable_erase_account)
SUBSPACE_OPERATOR_REQUEST(ConfigureChannel, mutable_configure_channel)
SUBSPACE_OPERATOR_REQUEST(RedactChat, mutable_redact_chat)
SUBSPACE_OPERATOR_REQUEST(ChangeSettings, mutable_change_settings)
SUBSPACE_OPERATOR_REQUEST(GetUniverseStatus, mutable_get_universe_status)
SUBSPACE_OPERATOR_REQUEST(TakeGoods, mutable_take_goods)
SUBSPACE_OPERATOR_REQUEST(RenameVessel, mutable_rename_vessel)
SUBSPACE_OPERATOR_REQUEST(RemoveVessel, mutable_remove_vessel)
SUBSPACE_OPERATOR_REQUEST(UndockVessel, mutable_undock_vessel)
SUBSPACE_OPERATOR_REQUEST(GetVesselAtTime, mutable_get_vessel)
SUBSPACE_OPERATOR_REQUEST(ReadEvents, mutable_read_events)
SUBSPACE_OPERATOR_REQUEST(Announce, mutable_announce)

#undef SUBSPACE_OPERATOR_REQUEST
#undef SUBSPACE_REQUEST

}  // namespace subspace
