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
// Calls with the same `part_count` and each `part_index` cover the sample, and may run in parallel.
Status verify_definitions(const DefinitionSample& sample, const ClientRuntime& runtime,
                          ClientOptions operator_options,
                          const PlayerOptionsFactory& make_player_options, size_t part_index = 0,
                          size_t part_count = 1);

}  // namespace subspace::checker
