#include "operations/operator_access.h"

#include <absl/strings/escaping.h>

#include "common/log.h"

namespace subspace {
namespace {

// Any field that is added later needs an operator until it is listed here.
bool is_moderation_change(v1::ChangeAccount change) {
  change.clear_player_id();
  change.clear_kick();
  change.clear_is_banned();
  change.clear_ban_duration_ms();
  change.clear_is_muted();
  change.clear_mute_duration_ms();
  return change.ByteSizeLong() == 0;
}

}  // namespace

bool is_moderation_kind(v1::OperatorRequest::KindCase kind) {
  switch (kind) {
    case v1::OperatorRequest::kGetAccount:
    case v1::OperatorRequest::kChangeAccount:
    case v1::OperatorRequest::kReadChat:
    case v1::OperatorRequest::kRedactChat:
    case v1::OperatorRequest::kConfigureChannel:
    case v1::OperatorRequest::kAnnounce:
    case v1::OperatorRequest::kGetVessel:
    case v1::OperatorRequest::kListVessels:
    case v1::OperatorRequest::kListVersions:
    case v1::OperatorRequest::kRenameVessel:
      return true;
    default:
      return false;
  }
}

Refusal check_operator_access(const Identity& caller, const v1::OperatorRequest& request) {
  if (caller.is_operator || (caller.is_moderator && is_moderation_kind(request.kind_case()) &&
                             is_moderation_change(request.change_account()))) {
    return std::nullopt;
  }
  return make_error(v1::PERMISSION_DENIED,
                    "the request is not moderation, so it needs an operator's token");
}

void log_operator_action(const Identity& caller, std::string_view action,
                         std::string_view outcome) {
  log_info("operator: {}: {}; by {} \"{}\"", action, outcome,
           caller.is_operator ? "operator" : "moderator", absl::CEscape(caller.subject));
}

}  // namespace subspace
