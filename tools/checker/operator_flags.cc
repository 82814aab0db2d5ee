#include "checker/operator_flags.h"

#include <algorithm>

namespace subspace::checker {
namespace {

// It takes effect between its two times, or perhaps never if it has no acknowledgement.
struct FlagChange {
  bool value = false;
  MonotonicTime sent_at = MonotonicTime::min();
  MonotonicTime acknowledged_at = MonotonicTime::min();
};

bool can_flag_be(const std::vector<FlagChange>& changes, bool value, MonotonicTime start,
                 MonotonicTime end) {
  // The changes that were acknowledged before this time had been overwritten by `start`.
  MonotonicTime overwrite_time = MonotonicTime::min();
  for (const FlagChange& change : changes) {
    if (change.value != value && change.acknowledged_at < start)
      overwrite_time = std::max(overwrite_time, change.sent_at);
  }
  return std::ranges::any_of(changes, [&](const FlagChange& change) {
    return change.value == value && change.sent_at <= end &&
           change.acknowledged_at >= overwrite_time;
  });
}

bool can_entry_be_listed(const Run& run, uint64_t station_id, uint32_t offer_id, bool value,
                         MonotonicTime start, MonotonicTime end) {
  const auto has_entry = [&](const auto& entries) {
    return std::ranges::any_of(entries, [&](const v1::SuspendedOffer& entry) {
      return entry.station_id() == station_id && entry.offer_id() == offer_id;
    });
  };
  std::vector<FlagChange> changes;
  for (const SentRequest* sent : run.settings_changes) {
    if (sent->is_refused) continue;
    const v1::ChangeSettings& change = sent->content.operator_request().change_settings();
    const auto& replacement = change.settings().suspended_offers();
    const bool is_removed = has_entry(change.remove_suspended_offers());
    const bool is_listed =
        has_entry(change.add_suspended_offers()) || (has_entry(replacement) && !is_removed);
    if (is_listed || is_removed || !replacement.empty() ||
        std::ranges::count(change.reset_names(), "suspended_offers") > 0) {
      changes.push_back({is_listed, sent->sent_at, sent->acknowledged_at});
    }
  }
  // A Welcome's settings are the initial ones only for an entry that no request changes.
  const bool is_constant = changes.empty();
  changes.push_back({is_constant && has_entry(run.settings.suspended_offers())});
  return can_flag_be(changes, value, start, end);
}

}  // namespace

bool can_service_role_be(const Run& run, uint64_t player_id, bool value, MonotonicTime start,
                         MonotonicTime end) {
  if (!run.service_player_ids.contains(player_id)) return !value;
  std::vector<FlagChange> changes;
  for (const SentRequest* sent : run.role_changes) {
    const v1::OperatorRequest& operation = sent->content.operator_request();
    const uint64_t changed_id = operation.has_erase_account()
                                    ? operation.erase_account().player_id()
                                    : operation.change_account().player_id();
    if (changed_id == player_id && !sent->is_refused) {
      changes.push_back(
          {operation.change_account().is_service(), sent->sent_at, sent->acknowledged_at});
    }
  }
  const auto player = run.players.find(player_id);
  const auto precedes_grants = [&](const Connection* connection) {
    return connection->is_service && std::ranges::none_of(changes, [&](const FlagChange& change) {
             return change.value && change.sent_at <= connection->welcomed_at;
           });
  };
  // An unrecorded operator has granted the role, perhaps during the run.
  if (player != run.players.end() &&
      std::ranges::any_of(player->second.connections, precedes_grants)) {
    changes.push_back({true});
  }
  changes.push_back({false});
  return can_flag_be(changes, value, start, end);
}

bool can_suspension_be(const Run& run, const v1::Purchase& purchase, bool value,
                       MonotonicTime start, MonotonicTime end) {
  const uint32_t offer_id = purchase.offer().offer_id();
  const bool at_station =
      can_entry_be_listed(run, purchase.station_id(), offer_id, value, start, end);
  const bool at_all_stations = can_entry_be_listed(run, 0, offer_id, value, start, end);
  return value ? at_station || at_all_stations : at_station && at_all_stations;
}

}  // namespace subspace::checker
