#pragma once

#include <cstddef>

namespace subspace {

// A function with a PrefetchStage parameter loads an item's data into the CPU cache, one level of
// pointers per call. Stage 0 waits for no load, and each later one only for those of the stage
// before it. A stage beyond the depth of the data does nothing.
using PrefetchStage = size_t;

// Calls process(index) for each index below `count`, in order. Before that it has called
// prefetch(index, stage) for each stage below kStageCount, with the processing of one earlier item
// between two stages. So the cache misses of later items overlap the computation of earlier ones.
template <PrefetchStage kStageCount>
void run_prefetch_pipeline(size_t count, auto prefetch, auto process) {
  for (size_t step = 0; step < count + kStageCount; ++step) {
#pragma GCC unroll 8
    for (PrefetchStage stage = 0; stage < kStageCount; ++stage) {
      // An index before the first item wraps around.
      if (step - stage < count) prefetch(step - stage, stage);
    }
    if (step >= kStageCount) process(step - kStageCount);
  }
}

}  // namespace subspace
