#pragma once

#include <cstddef>

namespace subspace {

// The inputs of a run other than its seed.
struct RunOptions {
  // Zero lets the seed choose from 3 to 7.
  size_t node_count = 0;
  bool has_faults = true;
  // One site with many more vessels than a view holds, so that scenes are crowds.
  bool has_crowd = false;
  // Most faults then delay one scheduling class for seconds, while replication stays prompt.
  bool starves_classes = false;
  // Prints faults, client frames and node logs to stderr. It does not change the run.
  bool is_traced = false;
};

}  // namespace subspace
