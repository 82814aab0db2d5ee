#pragma once

#include <optional>

#include "object_store/s3_config.h"
#include "tiering/tiering_options.h"

namespace subspace {

// Nothing if the node's configuration has no key in `table`.
std::optional<S3Config> read_object_store_table(TomlReader table, TieringOptions& options);

}  // namespace subspace
