#pragma once

#include <memory>
#include <vector>

#include "checker/recorder.h"
#include "simulation/run_context.h"

namespace subspace {

// Everything that clients sent and received, for the independent checker.
class RunRecord {
 public:
  explicit RunRecord(RunContext& context);

  // For one Client, which must not outlive this object.
  ClientObserver& create_observer(PlayerId player);

  // Reads the whole universe back, and adds each violation to the run's failures.
  void read_back_and_check();

 private:
  RunContext& context_;
  checker::Recorder recorder_;
  std::vector<std::unique_ptr<ClientObserver>> observers_;
};

}  // namespace subspace
