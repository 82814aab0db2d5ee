#pragma once

#include "common/status.h"
#include "common/time.h"

namespace subspace {

// How long a node may take to hand over its work.
inline constexpr Duration kShutdownTimeout = 19s;

// Exits with status 1 shortly after kShutdownTimeout. Destructors wait for background work, which
// never ends on a hung disk. Exiting without them equals a crash.
void start_exit_timer();

// Starts the timer once SIGINT or SIGTERM is pending, as it stays while the loop's thread blocks,
// at startup or in a log write. It does not consume the signal, and a loop that does must start the
// timer itself. All handled signals must already be blocked.
Status start_exit_timer_on_signal();

}  // namespace subspace
