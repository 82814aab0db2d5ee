#pragma once

#include "shard/records/format_version.h"

namespace subspace {

// The behaviour that differs between versions of a shard's rules; see "Versions" in
// docs/shard-records.md. The log of an older release replays to the outcomes that were acknowledged
// only if the version of a released field never changes.
struct Rules {
  uint8_t version = kShardFormatVersion;

  bool anchors_only_ownerless_lead_limits = version >= 2;
  bool charges_logins = version >= 2;
  bool ends_warp_on_revoked_login = version >= 2;
  bool extends_stamp_age_by_upload_time = version >= 2;
  bool limits_public_channels = version >= 2;
  bool omits_version_from_recorded_errors = version >= 2;
  bool reads_owner_clocks = version >= 2;
  bool records_event_stream = version >= 2;
  bool records_expired_ids = version >= 2;
  bool refuses_sync_past_ceiling = version >= 2;

  bool advances_offline_warps = version >= 3;
  bool applies_retried_logouts = version >= 3;
  bool awaits_chat_before_erasure_reply = version >= 3;
  bool charges_public_channels = version >= 3;
  bool checks_update_payload_size = version >= 3;
  bool decides_past_undecided_locks = version >= 3;
  bool keeps_warp_end_at_ceiling = version >= 3;
  bool orders_event_changes = version >= 3;
  bool orders_trades_after_state_writes = version >= 3;
  bool preserves_first_login = version >= 3;
  bool records_erased_senders = version >= 3;
  bool records_event_changes = version >= 3;
  bool records_owner_times = version >= 3;
  bool records_subspace_departures = version >= 3;
  bool refuses_expired_operator_requests = version >= 3;
  bool refuses_large_requests_behind_stalled_locks = version >= 3;
  bool refuses_login_during_ending_warp = version >= 3;
  bool requires_paying_right = version >= 3;
  bool retains_bans_of_erased_accounts = version >= 3;
  bool returns_time_of_account_batches = version >= 3;
  bool revokes_group_controls = version >= 3;
  bool separates_login_ids_by_epoch = version >= 3;
  bool sets_pair_time_on_freed_ports = version >= 3;
  bool stamps_detach_at_host_read = version >= 3;
  bool stamps_trades_at_carrier_read = version >= 3;
  bool tolerates_lowered_limits = version >= 3;
  bool tracks_former_clients = version >= 3;

  bool enforces_authority = version >= 4;
  bool hides_cargo_in_refusals = version >= 4;
  bool keeps_legs_in_operator_undocks = version >= 4;
  bool stores_flight_plans = version >= 4;
  bool supports_modules = version >= 4;
  bool supports_vendor_offers = version >= 4;
};

}  // namespace subspace
