#pragma once

#include <deque>
#include <mutex>
#include <optional>

#include "checker/definition_sample.h"
#include "checker/record.h"
#include "common/hash_map.h"
#include "subspace/v1/operator.pb.h"

namespace subspace::checker {

// The vessels, channels and definitions that a read-back has to read. It is thread-safe.
class Inventory {
 public:
  // Adds everything that `record` mentions. Call it first.
  Status add_record(const Record& record, size_t thread_count);
  void add_vessel(uint64_t vessel_id);

  // The request for the first page of a vessel or channel that no earlier call has returned.
  std::optional<v1::OperatorRequest> take_request();
  // The latest universe time in the record.
  int64_t get_latest_time() const { return latest_time_; }
  DefinitionSample& get_definitions() { return definitions_; }

 private:
  std::mutex mutex_;
  HashSet<uint64_t> vessel_ids_;
  std::deque<uint64_t> unread_vessel_ids_;
  std::deque<v1::Channel> unread_channels_;
  int64_t latest_time_ = 0;
  DefinitionSample definitions_;
};

}  // namespace subspace::checker
