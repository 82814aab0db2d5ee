#include "common/check.h"

#include <unistd.h>

#include <cstdio>
#include <cstdlib>

namespace subspace {

void fail_check(const char* condition, const char* file, int line) {
  // The signal ends the process if standard error blocks.
  ::alarm(2);
  std::fprintf(stderr, "%s:%d: check failed: %s\n", file, line, condition);
  std::abort();
}

}  // namespace subspace
