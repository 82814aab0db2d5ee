#pragma once

#include "common/status.h"
#include "subspace/v1/operator.pb.h"

// Settings that an operator passes for an existing universe. Only the fields that are present in
// `requested` count. Each either takes effect or is an error.

namespace subspace {

// Fails if a universe with `stored` cannot continue with the result.
StatusOr<v1::Settings> merge_settings(const v1::Settings& stored, const v1::ChangeSettings& change);

// The settings of a universe that is restored from a backup with `stored`.
StatusOr<v1::Settings> merge_restored_settings(const v1::Settings& stored,
                                               const v1::Settings& requested);

// A restart changes no setting.
Status check_restart_settings(const v1::Settings& stored, const v1::Settings& requested);

}  // namespace subspace
