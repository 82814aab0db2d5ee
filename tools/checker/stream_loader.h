#pragma once

#include "checker/run.h"

namespace subspace::checker {

// The first pass over one stream. `run` starts empty, and ends with pointers into `storage`.
Status load_stream(const Stream& stream, Run& run, StreamStorage& storage, Findings& findings);

}  // namespace subspace::checker
