#pragma once

#include <cstddef>

namespace subspace {

struct ViewOptions {
  // This many viewers of one place share one large scene rather than open small ones.
  size_t min_crowd_viewer_count = 16;
};

}  // namespace subspace
