#pragma once

#include <optional>
#include <vector>

#include "bench/pilot.h"

namespace subspace::bench {

// Warps one bot through history that has been thinned: into burns, and to a second before and after
// docks and removals, each at its own station. At each stop the bot tries a write.
class Tour {
 public:
  Tour(Session& session, Pilot& pilot) : session_(session), pilot_(pilot) {}

  // Does nothing unless the cohort has a tour.
  void start_tour();

 private:
  struct Stop {
    UniverseTime time;
    RecordedWrite write;
    Counter counter;
  };

  void select_stops();
  void add_stops(RecordedWrite::Kind kind, Counter counter);
  void warp_to_next_stop();
  void send_write(const Stop& stop, MonotonicTime time);
  void check_reply(const Stop& stop, const v1::Reply& reply);

  Session& session_;
  Pilot& pilot_;
  // The latest is first.
  std::vector<Stop> stops_;
  size_t own_write_count_ = 0;
};

}  // namespace subspace::bench
