#pragma once

#include <string>

#include "feed/run_format.h"

namespace subspace {

// A write on its way to all feeds of its shard, which share one encoding of its difference.
class AppliedWrite {
 public:
  // `buffer` is reused for its memory. `previous` is null unless `version` is an update.
  AppliedWrite(const VersionPtr& version, const VersionFields* previous, ClusterTime log_time,
               std::string& buffer)
      : version_(version), previous_(previous), log_time_(log_time), difference_run_(buffer) {
    difference_run_.clear();
  }

  const VersionPtr& get_version() const { return version_; }
  ClusterTime get_log_time() const { return log_time_; }

  bool has_difference() const { return previous_ != nullptr; }
  std::string_view get_difference_run() {
    if (difference_run_.empty())
      append_difference_run(*previous_, *version_, log_time_, difference_run_);
    return difference_run_;
  }

 private:
  const VersionPtr& version_;
  const VersionFields* previous_;
  ClusterTime log_time_;
  std::string& difference_run_;
};

}  // namespace subspace
