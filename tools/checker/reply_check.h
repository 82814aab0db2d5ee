#pragma once

#include "checker/visibility.h"

namespace subspace::checker {

bool may_have_definition(const Candidates& candidates, const v1::Definition& definition);

// Checks a reply to a player, other than a chat result or a batch of definitions. `frame` describes
// the frame that held it.
void check_reply(const Run& run, const Connection& connection, const Outcome& request,
                 const v1::Reply& reply, const Read& frame, Findings& findings);

// Checks that the history holds a witness for a PARADOX, STALE or NOT_FOUND.
void check_refusal(const Run& run, const Connection& connection, const Outcome& request,
                   const v1::Error& error, const Read& frame, Findings& findings);

}  // namespace subspace::checker
