#pragma once

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "common/hash_map.h"
#include "common/ids.h"
#include "common/time.h"
#include "subspace/v1/operator.pb.h"

namespace subspace::checker {

// A vessel has one definition from `start_time` until just before `end_time`.
struct DefinitionUse {
  VesselId vessel;
  std::string hash;
  UniverseTime start_time;
  UniverseTime end_time = kEndOfTime;
};

// One use of each definition on each shard, from the versions of a read-back. Beyond the limits it
// keeps the lowest hashes. It is thread-safe.
class DefinitionSample {
 public:
  static constexpr size_t kMaxCurrentCount = 10'000;
  // Each of these takes a login.
  static constexpr size_t kMaxSupersededCount = 200;

  // The pages of one vessel's ListVersions must be added in order.
  void add_page(const v1::OperatorResult& page, uint32_t shard_count);

  // Call these after the last add_page().
  std::vector<DefinitionUse> list_current_uses() const { return list_uses(current_uses_); }
  std::vector<DefinitionUse> list_superseded_uses() const { return list_uses(superseded_uses_); }

 private:
  using UsesByHash = std::map<std::pair<std::string, ShardId>, DefinitionUse>;

  static std::vector<DefinitionUse> list_uses(const UsesByHash& uses);
  void add_use(const DefinitionUse& use, uint32_t shard_count);

  std::mutex mutex_;
  // By the id of a vessel that has more pages.
  HashMap<uint64_t, DefinitionUse> unfinished_uses_;
  UsesByHash current_uses_;
  UsesByHash superseded_uses_;
};

}  // namespace subspace::checker
