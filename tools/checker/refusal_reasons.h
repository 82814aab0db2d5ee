#pragma once

#include "checker/visibility.h"

namespace subspace::checker {

// False if the record proves that the reason `code` held at no moment between the sending of
// `request` and its refusal in `frame`. It covers the codes that carry no evidence of their own.
bool can_reason_be_true(const Run& run, const Outcome& request, v1::ErrorCode code,
                        const Read& frame);

// Whether a Split may have lacked its module, or a Purchase its station or offer.
bool can_lack_module_or_offer(const Run& run, const Outcome& request, const Read& frame);

}  // namespace subspace::checker
