#pragma once

#include <vector>

#include "common/ids.h"
#include "shard/records/record_map.h"
#include "shard/rules.h"

namespace subspace {

// The highest request id and update number of one client whose outcomes have expired.
struct ExpiredIds {
  uint64_t client_id = 0;
  uint64_t request_id = 0;
  uint64_t update_number = 0;
};

// The ExpiredIds that no Account holds: of a player's former clients, and of operators' clients
// under player zero. They outlast the erasure of an account.
class FormerClients {
 public:
  // Past these, the client whose ids were raised longest ago is dropped.
  static constexpr size_t kMaxCountPerPlayer = 64;
  static constexpr size_t kMaxOperatorCount = 1024;

  explicit FormerClients(RecordSet& records) : clients_(records, RecordKind::kFormerClients) {}

  // Both return zero ids for an unknown client.
  ExpiredIds get_ids(PlayerId player, uint64_t client_id) const;
  ExpiredIds take_ids(PlayerId player, uint64_t client_id);
  // Does nothing before rules version 3.
  void raise_ids(PlayerId player, ExpiredIds ids, const Rules& rules);

 private:
  // The most recently raised is last.
  RecordMap<PlayerId, std::vector<ExpiredIds>> clients_;
};

}  // namespace subspace
