#pragma once

#include "common/status.h"
#include "subspace/v1/operator.pb.h"

// Settings that an operator passes for an existing universe. Only the fields that are present in
// `requested` count. Each either takes effect or is an error.

namespace subspace {

// Fails if a universe with `stored` cannot continue with the result.
StatusOr<v1::Settings> merge_settings(const v1::Settings& stored, const v1::ChangeSettings& change);

// A restart changes no setting. `requested.reset_names` has only the names of lists.
Status check_restart_settings(const v1::Settings& stored, const v1::ChangeSettings& requested);

}  // namespace subspace
