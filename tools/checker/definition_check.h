#pragma once

#include <functional>

#include "checker/definition_sample.h"
#include "client/blocking_client.h"

namespace subspace::checker {

using PlayerOptionsFactory = std::function<StatusOr<ClientOptions>(PlayerId)>;

// `result` answers a GetDefinition that was read between use.start_time and `reply_time`.
Status check_definition_result(const DefinitionUse& use, const Result<v1::Definition>& result,
                               UniverseTime reply_time);

// Downloads and checks each definition of `sample` that a player can still reach. Only players can
// download, so it creates accounts with ids above 2^62 at the needed times, and erases them again.
Status verify_definitions(const DefinitionSample& sample, const ClientRuntime& runtime,
                          ClientOptions operator_options,
                          const PlayerOptionsFactory& make_player_options);

}  // namespace subspace::checker
