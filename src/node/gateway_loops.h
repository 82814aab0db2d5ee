#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>

#include "node/gateway_load_exchange.h"
#include "node/gateway_services.h"
#include "node/node_context.h"
#include "node/pressure_exchange.h"
#include "node/relay_pacer.h"
#include "node/settings_service.h"

namespace subspace {

// Runs GatewayServices on a node's main loop and on each of its gateway loops. It is used on the
// main loop, except as stated.
class GatewayLoops {
 public:
  explicit GatewayLoops(NodeContext& node);

  // Call it once the node has published a topology that lists it. The pool sends the node no
  // players until `is_ready` has been true.
  void start_services(const SolarSystem& solar_system, ControlChannel& channel,
                      Callback<bool()> is_ready);
  // Null before that.
  GatewayServices* find_main_services() { return loops_.front().services.get(); }
  const GatewayServices* find_main_services() const { return loops_.front().services.get(); }

  // Runs on the loop that has accepted `connection`, and closes it if that loop has no services.
  void accept_connection(std::unique_ptr<Connection> connection);
  // Only the gateway loop with this index may call it.
  const GatewayServices* find_services(size_t loop_index) const;

  // Call it after NodeDependencies::tokens has changed.
  void publish_tokens();
  // Runs `task` on each loop that has services.
  void run_on_each_loop(const std::function<void(GatewayServices&)>& task);

  // One for each loop. Those of other loops than the main one may be 100 ms old.
  std::vector<GatewayReport> collect_reports() const;
  const DefinitionCache& get_definitions() const { return definitions_; }
  uint64_t count_players() const;
  // The highest of the gateway loops'.
  double get_pressure() const;

 private:
  struct Loop {
    explicit Loop(LoopContext& loop_context) : context(loop_context) {}

    LoopContext& context;
    // The next three belong to that loop.
    TokenVerifier tokens;
    std::unique_ptr<GatewayServices> services;
    std::optional<Timer> report_timer;

    mutable std::mutex report_mutex;
    GatewayReport report;
  };

  bool is_main_loop(const Loop& loop) const { return &loop == &loops_.front(); }
  // Runs on `loop`.
  void start_loop(Loop& loop, std::optional<size_t> group_index, const SolarSystem& solar_system);
  void change_settings(EventLoop& caller, const OperatorCommand& command, ReplyCallback on_reply);
  // Any loop may call it.
  double get_loop_pressure(const EventLoop& loop) const;
  double get_data_pressure() const;
  std::optional<internal::GatewayLoad> find_load() const;

  NodeContext& node_;
  GatewayGroup group_;
  DefinitionCache definitions_{node_.options.gateway.definition_cache_bytes};
  RelayPacer relay_pacer_{node_.loop, node_.clock, node_.options.replication.round_interval};
  // The main loop, and then the secondary gateway loops.
  std::deque<Loop> loops_;
  bool was_ready_ = false;
  std::optional<PressureExchange> pressures_;
  std::optional<SettingsService> settings_service_;
  std::optional<GatewayLoadExchange> loads_;
};

}  // namespace subspace
