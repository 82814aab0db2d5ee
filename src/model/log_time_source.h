#pragma once

#include "common/time.h"

namespace subspace {

class LogTimeSource {
 public:
  // The newest committed log time of a shard. Its changes need no notification.
  virtual ClusterTime get_log_time() const = 0;

 protected:
  ~LogTimeSource() = default;
};

}  // namespace subspace
