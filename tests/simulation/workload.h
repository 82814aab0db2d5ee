#pragma once

#include <deque>
#include <vector>

#include "simulation/fault_injector.h"
#include "simulation/request_generators.h"
#include "simulation/run_record.h"

namespace subspace {

// A few players and an operator who contend for a few vessels, with every kind of request.
class Workload {
 public:
  Workload(RunContext& context, RunRecord& record, FaultInjector& faults);

  // Creates accounts in several close subspaces and some vessels. Runs the simulation until then.
  void populate_universe();
  void start_requests();
  void stop_requests() { is_active_ = false; }

  ClientSession& open_session(PlayerId player);
  // Of players, and not closed. A player has two while one is being fenced.
  const std::vector<ClientSession*>& list_player_sessions();
  ClientSession& get_operator_session() { return sessions_.front(); }
  World& get_world() { return world_; }
  // Runs the simulation until `session` has the reply.
  v1::Reply call_request(ClientSession& session, v1::Request request);

 private:
  v1::CreateAccounts generate_accounts();
  v1::CreateVessels generate_vessels();
  // Runs `action` at random intervals until stop_requests().
  void repeat_action(Duration mean_interval, void (Workload::*action)());
  void send_from_mix(ClientSession& session, const RequestMix& mix);
  ClientSession* choose_ready_session();

  void send_player_requests();
  void send_operator_request();
  void send_contending_docks();
  void send_focus_jumps();
  void log_in_player();

  RunContext& context_;
  RunRecord& record_;
  FaultInjector& faults_;
  SeededRandom& random_;
  World world_;
  RequestMix player_mix_;
  RequestMix operator_mix_;
  const double double_login_probability_;
  bool is_active_ = false;
  std::deque<ClientSession> sessions_;
  std::vector<ClientSession*> player_sessions_;
};

}  // namespace subspace
