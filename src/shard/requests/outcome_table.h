#pragma once

#include <deque>
#include <optional>

#include "shard/accounts/session_state.h"
#include "shard/records/record_map.h"
#include "shard/shard_context.h"

namespace subspace {

// The replies to the requests of the last request_retention_ms, updates aside.
class OutcomeTable {
 public:
  OutcomeTable(const ShardContext& context, RecordSet& records, PlayerTables& players);

  // Call once, after the records are loaded.
  void rebuild_index();

  std::optional<v1::Reply> find_outcome(const RequestKey& key) const;
  // OUTCOME_UNKNOWN if `key`, of the operator or of a player's current client, may have had an
  // outcome that has expired.
  Refusal check_not_expired(const RequestKey& key) const;
  // `key` has no outcome.
  void record_outcome(const RequestKey& key, const v1::Reply& reply);
  void erase_expired_outcomes();

 private:
  struct Outcome {
    ClusterTime time;
    std::string encoded_reply;
  };

  const ShardContext& context_;
  PlayerTables& players_;
  RecordMap<RequestKey, Outcome> outcomes_;
  std::deque<std::pair<ClusterTime, RequestKey>> keys_by_time_;
};

}  // namespace subspace
