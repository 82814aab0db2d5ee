#pragma once

#include <map>
#include <set>

#include "client/client.h"
#include "common/timer.h"
#include "harness/simulated_datagram_network.h"
#include "simulation/run_context.h"
#include "simulation/world.h"

namespace subspace {

// One SDK client of a player or of the operator. It counts outcomes and keeps the World current.
class ClientSession final : private ClientListener {
 public:
  // `player` is zero for the operator.
  ClientSession(RunContext& context, World& world, PlayerId player, SimulatedMachine& machine,
                ClientOptions options);

  void send_request(v1::Request request, ReplyHandler on_reply = nullptr);

  PlayerId get_player() const { return player_; }
  Client& get_client() { return client_; }
  // The vessels that the player probably pilots.
  const std::set<VesselId>& get_piloted_vessels() const { return piloted_vessels_; }

 private:
  void on_welcome(const v1::Welcome& welcome) override;
  void on_view_update(const v1::ViewUpdate& update) override;
  void on_tracked_version(const v1::VesselVersion& version) override;

  // Lowered size limits refuse nearly every write, so they last only a second.
  void reset_size_limits();
  void check_coasting_reply(const v1::Reply& reply);
  void count_outcome(const v1::Request& request, const v1::Reply& reply);
  void record_success(const v1::Request& request, const v1::Reply& reply);

  RunContext& context_;
  World& world_;
  const PlayerId player_;
  std::set<VesselId> piloted_vessels_;
  Timer size_limit_timer_;
  SimulatedDatagramNetwork datagram_network_;
  Client client_;
};

// Adds a zero count for every request kind and error code, so that unreached ones are reported.
void add_zero_request_counts(Counts& counts);

}  // namespace subspace
