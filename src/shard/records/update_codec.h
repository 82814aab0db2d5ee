#pragma once

#include "shard/records/command.h"

// The body of an UpdateCommand; see docs/shard-records.md. All sizes precede the integers, so
// unlike varints these are decoded independently of each other and without branches.

namespace subspace {

// Whether a whole encoded command has such a body.
bool is_update_command(std::string_view input);

void append_update_body(std::string& output, const UpdateCommand& command);
// The payload refers to `input`. Returns false if `input` is malformed.
[[nodiscard]] bool decode_update_body(std::string_view input, UpdateCommand& command);

}  // namespace subspace
