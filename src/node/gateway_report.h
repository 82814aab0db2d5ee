#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "common/event_loop.h"
#include "common/status.h"
#include "gateway/gateway_statistics.h"
#include "view/view_statistics.h"

namespace subspace {

struct MemoryBudgetSample {
  const char* name;
  size_t used_bytes;
  size_t capacity_bytes;
  std::optional<uint64_t> wait_count;
};

// The state of one loop's GatewayServices, as other loops may read it.
struct GatewayReport {
  Status readiness = absl::UnavailableError("a gateway loop has not started");
  GatewayStatistics gateway;
  ViewStatistics views;
  // The same names, in the same order, on every loop that has started.
  std::vector<std::pair<const char*, WaitHistogram>> waits;
  std::vector<MemoryBudgetSample> budgets;
};

}  // namespace subspace
