#pragma once

#include <map>

#include "shard/mailbox/mailboxes.h"
#include "shard/requests/outcome_table.h"

namespace subspace {

// The operator's two-vessel writes. They take the same steps as a player's, with player zero as the
// actor, so the shard of that id awaits their answers.
class OperatorUndocks {
 public:
  static constexpr size_t kMaxPendingCount = 1024;

  OperatorUndocks(const ShardContext& context, RecordSet& records, OutcomeTable& outcomes,
                  Mailboxes& mailboxes);

  // `key` has no outcome. `origin` is answered now or later.
  void start_undock(const Origin& origin, const RequestKey& key, const v1::UndockVessel& request);
  void accept_answer(const Answer& answer);

 private:
  struct PendingUndock {
    RequestKey key;
    // Of the newest attempt.
    Origin origin;
  };

  struct State {
    uint64_t last_correlation_id = 0;
    std::map<uint64_t, PendingUndock> pending_by_correlation_id;
  };

  // No outcome is recorded, and the gateway repeats the command.
  void request_retry(const Origin& origin, const std::string& reason) const;

  const ShardContext& context_;
  OutcomeTable& outcomes_;
  Mailboxes& mailboxes_;
  RecordValue<State> state_;
};

}  // namespace subspace
