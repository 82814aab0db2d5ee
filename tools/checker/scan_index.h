#pragma once

#include "checker/run.h"

namespace subspace::checker {

// Bounds where each vessel can be over its whole history, so that a scan propagates few of them.
class ScanIndex {
 public:
  explicit ScanIndex(const Run& run);

  // A superset of the vessels that are ever within `distance_m` of where `centre` is at `time`, or
  // partly unknown.
  std::vector<const Vessel*> find_vessels(const Location& centre, int64_t time,
                                          double distance_m) const;

 private:
  struct Entry {
    double get_min_radius() const { return envelope.min_radius_m; }

    Envelope envelope;
    const Vessel* vessel = nullptr;
  };

  const Propagator& propagator_;
  // By body id and by an upper bound on max_radius_m - min_radius_m, in order of min_radius_m.
  std::map<uint16_t, std::map<double, std::vector<Entry>>> entries_;
  std::vector<const Vessel*> unbounded_vessels_;
};

}  // namespace subspace::checker
