#pragma once

#include <string_view>

#include "auth/token.h"
#include "model/refusal.h"
#include "subspace/v1/operator.pb.h"

// Who may make an operator request, and the record of who did.

namespace subspace {

// Whether a moderator may make any request of this kind.
bool is_moderation_kind(v1::OperatorRequest::KindCase kind);
Refusal check_operator_access(const Identity& caller, const v1::OperatorRequest& request);

// `action` must have its strings escaped, as protobuf's text format does.
void log_operator_action(const Identity& caller, std::string_view action, std::string_view outcome);

}  // namespace subspace
