#include "shard/outcome_table.h"

#include <algorithm>

#include "shard/replies.h"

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
      context_.now, reply.has_error() ? make_error_reply(make_recorded_error(
                                                             reply.error(), context_.rules_version))
                                            .SerializeAsString()
                                      : reply.SerializeAsString()};
  keys_by_time_.emplace_back(context_.now, key);
}

void OutcomeTable::erase_expired_outcomes() {
  const ClusterTime oldest_time =
      context_.now - Milliseconds(context_.settings.request_retention_ms());
  while (!keys_by_time_.empty() && keys_by_time_.front().first < oldest_time) {
    const RequestKey& key = keys_by_time_.front().second;
    if (Account* account = players_.accounts.find_mutable(key.player);
        context_.rules_version >= 2 && account != nullptr && account->client_id == key.client_id) {
      account->highest_expired_request_id =
          std::max(account->highest_expired_request_id, key.request_id);
    }
    outcomes_.erase(key);
    keys_by_time_.pop_front();
  }
}

}  // namespace subspace
