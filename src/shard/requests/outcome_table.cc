#include "shard/requests/outcome_table.h"

#include <algorithm>

#include "model/protocol.h"
#include "shard/requests/replies.h"

namespace subspace {

OutcomeTable::OutcomeTable(const ShardContext& context, RecordSet& records, PlayerTables& players)
    : context_(context), players_(players), outcomes_(records, RecordKind::kOutcome) {}

void OutcomeTable::rebuild_index() {
  outcomes_.visit_records([&](const RequestKey& key, const Outcome& outcome) {
    keys_by_time_.emplace_back(outcome.time, key);
  });
  std::ranges::sort(keys_by_time_);
}

std::optional<v1::Reply> OutcomeTable::find_outcome(const RequestKey& key) const {
  const Outcome* outcome = outcomes_.find(key);
  if (outcome == nullptr) return std::nullopt;
  v1::Reply reply;
  SUBSPACE_CHECK(reply.ParseFromString(outcome->encoded_reply));
  return reply;
}

void OutcomeTable::record_outcome(const RequestKey& key, const v1::Reply& reply) {
  outcomes_.get_mutable(key) = {
      context_.now,
      reply.has_error()
          ? make_error_reply(make_recorded_error(reply.error(), context_.rules)).SerializeAsString()
          : reply.SerializeAsString()};
  keys_by_time_.emplace_back(context_.now, key);
}

void OutcomeTable::erase_expired_outcomes() {
  const ClusterTime oldest_time =
      context_.now - Milliseconds(context_.settings.request_retention_ms());
  const auto end = std::ranges::find_if(
      keys_by_time_, [&](const auto& entry) { return entry.first >= oldest_time; });
  // The order of raise_ids() is state, and must not depend on when rebuild_index() last ran.
  std::sort(keys_by_time_.begin(), end);
  for (const auto& [time, key] : std::ranges::subrange(keys_by_time_.begin(), end)) {
    if (Account* account = players_.accounts.find_mutable(key.player);
        context_.rules.records_expired_ids && account != nullptr &&
        account->client_id == key.client_id) {
      account->highest_expired_request_id =
          std::max(account->highest_expired_request_id, key.request_id);
    } else if (key.player != PlayerId() || key.request_id <= kMaxSequentialRequestId) {
      players_.former_clients.raise_ids(key.player, {key.client_id, key.request_id},
                                        context_.rules);
    }
    outcomes_.erase(key);
  }
  keys_by_time_.erase(keys_by_time_.begin(), end);
}

Refusal OutcomeTable::check_not_expired(const RequestKey& key) const {
  const uint64_t highest_id =
      key.player == PlayerId()
          ? players_.former_clients.get_ids(key.player, key.client_id).request_id
          : players_.accounts.get(key.player).highest_expired_request_id;
  if (key.request_id > highest_id) return std::nullopt;
  return make_error(v1::OUTCOME_UNKNOWN,
                    "request_id {} is older than request_retention_ms {}, so its outcome is no "
                    "longer recorded",
                    key.request_id, context_.settings.request_retention_ms());
}

}  // namespace subspace
