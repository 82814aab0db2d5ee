#pragma once

#include "bench/session.h"
#include "bench/site.h"

namespace subspace::bench {

// Searches for the approaches to the bot's ship, lists the body of `site` with a filter, or changes
// the privacy of the ship.
void search_vessels(Session& session, const Site& site, MonotonicTime time);

}  // namespace subspace::bench
