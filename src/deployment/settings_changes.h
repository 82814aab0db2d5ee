#pragma once

#include "common/status.h"
#include "subspace/v1/settings.pb.h"

// Settings that a command line passes for an existing universe. Only the fields that are present in
// `requested` count. Each either takes effect or is an error.

namespace subspace {

// The settings of a universe that is restored from a backup with `stored`.
StatusOr<v1::Settings> merge_restored_settings(v1::Settings stored, const v1::Settings& requested);

// A restart changes no setting.
Status check_restart_settings(const v1::Settings& stored, const v1::Settings& requested);

}  // namespace subspace
