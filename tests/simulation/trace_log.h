#pragma once

#include "simulation/run_context.h"

namespace subspace {

// While it exists, node logs go to the trace of `context`, and so carry its virtual time. Logging
// is off afterwards, and in a run that is not traced.
class TraceLog {
 public:
  explicit TraceLog(const RunContext& context);
  TraceLog(const TraceLog&) = delete;
  TraceLog& operator=(const TraceLog&) = delete;
  ~TraceLog();
};

}  // namespace subspace
