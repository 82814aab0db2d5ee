#include "common/check.h"

#ifdef __linux__
#include <unistd.h>
#endif

#include <cstdio>
#include <cstdlib>

namespace subspace {

void fail_check(const char* condition, const char* file, int line) {
#ifdef __linux__
  // The signal ends the process if standard error blocks.
  ::alarm(2);
#endif
  std::fprintf(stderr, "%s:%d: check failed: %s\n", file, line, condition);
  std::abort();
}

}  // namespace subspace
