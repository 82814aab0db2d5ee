#pragma once

#include "subspace/v1/settings.pb.h"

namespace subspace {

// Sets each absent field to its default, so that a client needs no table of defaults.
v1::Settings fill_default_settings(v1::Settings settings);

}  // namespace subspace
