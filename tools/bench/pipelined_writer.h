#pragma once

#include <vector>

#include "bench/flight.h"
#include "bench/session.h"

namespace subspace::bench {

// Closed-loop load: keeps Cohort::pipeline_depth updates of a bot's imported vessels in flight.
class PipelinedWriter {
 public:
  explicit PipelinedWriter(Session& session);

  // Takes control of the vessels and then fills the pipeline. Call it once per login.
  void start_writing();

 private:
  void fill_pipeline();

  Session& session_;
  ZipfDistribution vessel_distribution_;
  std::vector<Flight> flights_;
  size_t pending_control_count_ = 0;
  size_t in_flight_count_ = 0;
};

}  // namespace subspace::bench
