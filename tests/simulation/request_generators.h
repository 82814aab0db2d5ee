#pragma once

#include "simulation/client_session.h"
#include "simulation/random_choice.h"

namespace subspace {

// The inputs from which a generator builds one request of `session`.
struct RequestSource {
  const RunConfig& config;
  SeededRandom& random;
  World& world;
  ClientSession& session;
  // The client of a random player, whose time and subspace are worth aiming at.
  const Client& other_client;
};

using RequestGenerator = v1::Request (*)(const RequestSource&);
using RequestMix = SwarmChoice<RequestGenerator>;

void add_vessel_writes(RequestMix& mix, SeededRandom& random);
// Clocks, views, reads and chat.
void add_player_requests(RequestMix& mix, SeededRandom& random);
void add_operator_requests(RequestMix& mix, SeededRandom& random);

}  // namespace subspace
