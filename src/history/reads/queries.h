#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <string>
#include <variant>
#include <vector>

#include "history/reads/vessel_filter.h"
#include "index/closest_approach.h"
#include "model/version.h"

namespace subspace {

inline constexpr UniverseTime kStartOfTime{std::numeric_limits<int64_t>::min()};
inline constexpr TimeInterval kAllTime{kStartOfTime, kEndOfTime};

// Selects the version in effect at interval.start, if there is one, and the later retained versions
// stamped before interval.end. The interval {t, t} therefore selects the state at t. The remaining
// fields filter that selection.
struct VersionQuery {
  VesselId vessel;
  TimeInterval interval = kAllTime;
  uint64_t after_sequence = 0;
  // At least 1.
  size_t limit = std::numeric_limits<size_t>::max();
  bool events_only = false;
};

struct VersionRange {
  bool has_next() const { return next_stamp != kEndOfTime; }

  // In sequence order, a removal included. Empty for an unknown vessel.
  std::vector<VersionPtr> versions;
  // The stamp of the first version that interval.end or `limit` excluded; kEndOfTime if none.
  UniverseTime next_stamp = kEndOfTime;
  // Only from History::read_local_versions(). If set, the other fields are not valid.
  bool needs_object_store = false;
};

struct DefinitionQuery {
  ShardId shard;
  std::string hash;
};

// A query is large if the heads yield over about a thousand candidates, as in a crowd that is not
// cut to its nearest vessels. It then runs on BackgroundQueue::kBulkRead.
enum class QuerySize : uint8_t {
  kSmall,  // a large query fails with OutOfRange instead
  kAny,
};

struct VesselContact {
  VesselId vessel;
  // The vessel does not meet the scene before this time.
  UniverseTime first_contact;
};

struct SceneLimits {
  // If more vessels meet the start of the scene, its radius shrinks until about this many do.
  size_t vessel_count = SIZE_MAX;
  QuerySize size = QuerySize::kAny;
};

struct SceneContacts {
  // That of the scene, or less after SceneLimits::vessel_count.
  double radius_m = 0;
  std::vector<VesselContact> contacts;
};

// A vessel is listed under the body that it orbits at `time`, after any escape. A docked visitor is
// listed under every body; the caller selects by its host.
struct ListingQuery {
  bool skips(VesselId vessel) const { return std::ranges::binary_search(skipped_vessels, vessel); }

  std::variant<BodyId, PlayerId> filter;
  UniverseTime time;
  VesselId after_vessel;
  // At least 1.
  size_t limit = 1000;
  VesselFilter conditions;
  // What is unlisted for this player is omitted. Zero for an operator.
  PlayerId reader;
  // Sorted. The page may omit them.
  std::vector<VesselId> skipped_vessels;
};

struct ListingPage {
  // The versions in effect at the query's time, in id order. A page may be short, or even empty.
  std::vector<VersionPtr> versions;
  // The page is complete up to this id, which is never that of a vessel launched after the query's
  // time. Zero if the page is complete to the end of the given shards.
  VesselId next_after_vessel;
  // As ReadResponse.search_cost_us.
  Duration search_cost{};
};

// As v1::FindApproaches.
struct ApproachQuery {
  VesselId vessel;
  // Its path during `interval`, which starts at the reader's time.
  std::vector<Tube> tubes;
  TimeInterval interval;
  double max_distance_m = 0;
  // At least 1.
  size_t limit = 1;
  uint8_t kind_mask = kAllKindsMask;
  PlayerId reader;
};

struct ApproachPage {
  struct Entry {
    VersionPtr version;
    ClosestApproach approach;
  };

  // The closest first.
  std::vector<Entry> entries;
  Duration search_cost{};
};

// Estimates, from journal/decisions/searches.md. A version may have to be read from the store.
inline constexpr Duration kIndexRowCost = 2ns;
inline constexpr Duration kIndexEntryCost = 25ns;
inline constexpr Duration kProbeCost = 50us;
inline constexpr Duration kOrbitTestCost = 1500ns;
inline constexpr Duration kVersionReadCost = 10us;

}  // namespace subspace
