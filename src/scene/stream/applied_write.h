#pragma once

#include <string>

#include "feed/run_format.h"

namespace subspace {

// A write on its way to the feeds that stream its vessel, which share one encoding of its
// difference.
class AppliedWrite {
 public:
  // `buffer` is reused for its memory. `previous` is null unless `version` is an update.
  AppliedWrite(ShardId shard, const VersionPtr& version, const VersionFields* previous,
               ClusterTime log_time, std::string& buffer)
      : shard_(shard),
        version_(version),
        previous_(previous),
        log_time_(log_time),
        difference_run_(buffer) {
    difference_run_.clear();
  }

  ShardId get_shard() const { return shard_; }
  const VersionPtr& get_version() const { return version_; }
  ClusterTime get_log_time() const { return log_time_; }

  bool has_difference() const { return previous_ != nullptr; }
  std::string_view get_difference_run() {
    if (difference_run_.empty())
      append_difference_run(*previous_, *version_, log_time_, difference_run_);
    return difference_run_;
  }

 private:
  ShardId shard_;
  const VersionPtr& version_;
  const VersionFields* previous_;
  ClusterTime log_time_;
  std::string& difference_run_;
};

}  // namespace subspace
