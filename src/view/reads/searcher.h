#pragma once

#include <memory>

#include "common/ids.h"
#include "common/time.h"

namespace subspace {

// On whose behalf a listing or a search runs. The default is an operator.
struct Searcher {
  PlayerId player;
  // The read adds the estimated CPU time that the size of its reply does not show.
  std::shared_ptr<Duration> cost = std::make_shared<Duration>();
};

}  // namespace subspace
