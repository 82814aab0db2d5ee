#pragma once

#include "index/index_search.h"

namespace subspace {

// A search among the tubes that are in effect at one time, which TubeIndex::run_scan() runs.
class IndexScan : public IndexSearch {
 public:
  virtual ~IndexScan() = default;

  // One for each body of the scan, as make_body_tube() returns it.
  std::vector<Tube> body_tubes;
  // The estimated CPU time so far.
  Duration cost{};
};

// Contains everything around `body` at `time`.
inline Tube make_body_tube(const Body& body, UniverseTime time) {
  constexpr double kRadiusM = 1e17;
  const auto radius_mm = static_cast<int64_t>(body.radius_m * 1e3);
  return {{.position_mm = {radius_mm, 0, 0}, .body = body.id, .is_landed = true},
          kRadiusM,
          {time, time + 1ms}};
}

}  // namespace subspace
