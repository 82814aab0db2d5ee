#pragma once

#include "shard/clocks/player_clocks.h"

namespace subspace {

// The first phase of raising the cleanup floor: this shard's promise that none of its accounts,
// present or future, will read or write before a time.
class FloorPromise {
 public:
  FloorPromise(RecordSet& records, const PlayerTables& players, const PlayerClocks& clocks)
      : players_(players), clocks_(clocks), promised_floor_(records, RecordKind::kPromisedFloor) {}

  UniverseTime get_floor() const { return promised_floor_.get(); }
  // Raises the promise as far toward `target` as the accounts allow, and returns it.
  UniverseTime raise_floor(UniverseTime target);

 private:
  const PlayerTables& players_;
  const PlayerClocks& clocks_;
  RecordValue<UniverseTime> promised_floor_;
};

}  // namespace subspace
