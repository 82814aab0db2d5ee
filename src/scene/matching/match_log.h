#pragma once

#include <boost/container/deque.hpp>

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

  // Call it for every write, before its entries are appended.
  void advance_time(ClusterTime log_time) { time_ = std::max(time_, log_time); }
  void append_entry(VesselId vessel, const Tube& tube);
  // Some write up to now gets no entry.
  void mark_incomplete() { incomplete_through_ = time_; }

  // Whether every matched write with a log time of at least `time` has its entries.
  bool is_complete_from(ClusterTime time) const { return time > incomplete_through_; }
  // Entries keep their index. This is that of the first one which may cover such a write.
  uint64_t find_index(ClusterTime time) const;
  uint64_t get_end_index() const { return first_index_ + entries_.size(); }
  const Entry& get_entry(uint64_t index) const { return entries_[index - first_index_]; }

 private:
  // A std::deque would allocate a block for every four entries.
  boost::container::deque<Entry, void,
                          boost::container::deque_options_t<boost::container::block_size<128>>>
      entries_;
  uint64_t first_index_ = 0;
  ClusterTime time_;
  ClusterTime incomplete_through_;
};

}  // namespace subspace
