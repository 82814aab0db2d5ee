#pragma once

#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "common/ids.h"
#include "index/tube.h"

namespace subspace {

// The tubes with which the writes of the last few seconds were matched. A feed that replaces
// another one replays them, which costs a tenth of querying its scenes again.
class MatchLog {
 public:
  struct Entry {
    // Not before the log time of any write that the entry covers. It never decreases.
    ClusterTime time;
    VesselId vessel;
    // The interval is empty if the write left the vessel without a position.
    Tube tube;
  };

  // Consecutive entries, whose replay takes about a millisecond. They stay valid, on any thread,
  // when the log drops them.
  struct Block {
    std::shared_ptr<const void> owner;
    std::span<const Entry> entries;
  };

  // Call it for every write, before its entries are appended.
  void advance_time(ClusterTime log_time) { time_ = std::max(time_, log_time); }
  void append_entry(VesselId vessel, const Tube& tube);
  // Some write up to now gets no entry.
  void mark_incomplete() { incomplete_through_ = time_; }

  // Whether every matched write with a log time of at least `time` has its entries.
  bool is_complete_from(ClusterTime time) const { return time > incomplete_through_; }
  // The entries that may cover such a write.
  std::deque<Block> get_blocks_from(ClusterTime time) const;

 private:
  // Each is allocated with its final capacity, and is never empty.
  std::deque<std::shared_ptr<std::vector<Entry>>> blocks_;
  ClusterTime time_;
  ClusterTime incomplete_through_;
};

}  // namespace subspace
