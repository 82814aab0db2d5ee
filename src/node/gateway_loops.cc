#include "node/gateway_loops.h"

#include "cluster/topology_format.h"

namespace subspace {
namespace {

constexpr Duration kReportInterval = 100ms;

std::vector<EventLoop*> list_client_loops(const NodeContext& node) {
  return node.gateway_loops.empty() ? std::vector{&node.loop} : node.gateway_loops;
}

}  // namespace

GatewayLoops::GatewayLoops(NodeContext& node) : node_(node), group_(list_client_loops(node)) {
  loops_.emplace_back(node.main_context);
  for (LoopContext* context : node.gateway_contexts) {
    if (context != &node.main_context) loops_.emplace_back(*context).tokens = node.tokens;
  }
}

void GatewayLoops::start_services(const SolarSystem& solar_system, ControlChannel& channel,
                                  Callback<bool()> is_ready) {
  pressures_.emplace(node_.loop, node_.mesh, [this] { return get_data_pressure(); });
  const size_t first_index = loops_.size() - group_.get_size();
  for (size_t index = 0; index < loops_.size(); ++index) {
    const auto group_index =
        index >= first_index ? std::optional(index - first_index) : std::nullopt;
    loops_[index].context.run_task([this, &loop = loops_[index], group_index, &solar_system] {
      start_loop(loop, group_index, solar_system);
    });
  }
  settings_service_.emplace(node_, channel, find_main_services()->shards);
  loads_.emplace(
      node_,
      [this, is_ready = std::move(is_ready)]() mutable {
        was_ready_ = was_ready_ || is_ready();
        return was_ready_ ? find_load() : std::nullopt;
      },
      [this](const internal::GatewayLoads& loads) {
        run_on_each_loop([loads](GatewayServices& services) {
          services.gateway.get_redirect_policy().get_pool().set_loads(loads);
        });
      });
}

void GatewayLoops::start_loop(Loop& loop, std::optional<size_t> group_index,
                              const SolarSystem& solar_system) {
  LoopContext& context = loop.context;
  Task on_update_batch;
  if (!is_main_loop(loop) && find_node_record(*context.topology, node_.id)->is_gateway_only())
    on_update_batch = [this] { relay_pacer_.record_batch(); };
  loop.services = std::make_unique<GatewayServices>(GatewayServicesDependencies{
      context, node_.options, solar_system, is_main_loop(loop) ? node_.tokens : loop.tokens,
      definitions_, is_main_loop(loop) ? nullptr : &find_main_services()->directory,
      group_index ? &group_ : nullptr, group_index.value_or(0),
      [this, &context] { return get_loop_pressure(context.loop); }, std::move(on_update_batch)});
  loop.services->operations.set_settings_handler(
      std::bind_front(&GatewayLoops::change_settings, this, std::ref(context.loop)));
  const auto apply_topology = [this, &loop] {
    if (is_main_loop(loop)) pressures_->set_topology(*loop.context.topology);
    loop.services->apply_topology();
  };
  context.topology_listeners.emplace_back(apply_topology);
  context.router.set_stop_listener(apply_topology);
  apply_topology();
  if (is_main_loop(loop)) return;
  loop.report_timer.emplace(context.loop, [&loop] {
    GatewayReport report = loop.services->make_report();
    const std::scoped_lock lock(loop.report_mutex);
    loop.report = std::move(report);
  });
  loop.report_timer->start_periodic(kReportInterval);
}

void GatewayLoops::accept_connection(std::unique_ptr<Connection> connection) {
  if (Gateway* gateway = group_.get_member(connection->get_loop_index()).gateway)
    gateway->accept_connection(std::move(connection));
}

const GatewayServices* GatewayLoops::find_services(size_t loop_index) const {
  return loops_.at(loops_.size() - group_.get_size() + loop_index).services.get();
}

void GatewayLoops::publish_tokens() {
  for (Loop& loop : loops_) {
    if (is_main_loop(loop)) continue;
    loop.context.run_task([&loop, tokens = node_.tokens] { loop.tokens = tokens; });
  }
}

void GatewayLoops::run_on_each_loop(const std::function<void(GatewayServices&)>& task) {
  if (find_main_services() == nullptr) return;
  for (Loop& loop : loops_) loop.context.run_task([&loop, task] { task(*loop.services); });
}

std::vector<GatewayReport> GatewayLoops::collect_reports() const {
  std::vector<GatewayReport> reports;
  if (find_main_services() == nullptr) return reports;
  for (const Loop& loop : loops_) {
    const std::scoped_lock lock(loop.report_mutex);
    reports.push_back(is_main_loop(loop) ? loop.services->make_report() : loop.report);
  }
  // A main loop without clients uses none of its budgets.
  if (loops_.size() > 1) reports.front().budgets.clear();
  return reports;
}

uint64_t GatewayLoops::count_players() const {
  uint64_t player_count = 0;
  for (size_t index = 0; index < group_.get_size(); ++index)
    player_count += group_.get_member(index).player_count;
  return player_count;
}

double GatewayLoops::get_pressure() const {
  double pressure = 0;
  for (const LoopContext* context : node_.gateway_contexts)
    pressure = std::max(pressure, get_loop_pressure(context->loop));
  return pressure;
}

// The metadata group is reached from the main loop.
void GatewayLoops::change_settings(EventLoop& caller, const OperatorCommand& command,
                                   ReplyCallback on_reply) {
  if (&caller == &node_.loop)
    return settings_service_->change_settings(command, std::move(on_reply));
  auto send_reply = [&caller, on_reply = std::move(on_reply)](const v1::Reply& reply) mutable {
    caller.submit([on_reply = std::move(on_reply), reply]() mutable { on_reply(reply); });
  };
  node_.loop.submit([this, command, send_reply = std::move(send_reply)]() mutable {
    settings_service_->change_settings(command, std::move(send_reply));
  });
}

double GatewayLoops::get_loop_pressure(const EventLoop& loop) const {
  return std::max(node_.get_pressure(loop), pressures_->get_pressure());
}

double GatewayLoops::get_data_pressure() const {
  double pressure = node_.get_pressure(node_.loop);
  for (const EventLoop* loop : node_.scene_loops)
    pressure = std::max(pressure, node_.get_pressure(*loop));
  return pressure;
}

// A data node without gateway loops takes only the players of the shards that it leads.
std::optional<internal::GatewayLoad> GatewayLoops::find_load() const {
  const internal::NodeRecord* record = find_node_record(*node_.main_context.topology, node_.id);
  if (record == nullptr || node_.router.is_stopping(node_.id) || node_.router.is_slow(node_.id) ||
      (!record->is_gateway_only() && node_.gateway_loops.empty())) {
    return std::nullopt;
  }
  double total_pressure = 0;
  for (const LoopContext* context : node_.gateway_contexts)
    total_pressure += node_.get_pressure(context->loop);
  internal::GatewayLoad load;
  load.set_node_id(node_.id.value);
  load.set_player_count(count_players());
  load.set_pressure(static_cast<float>(total_pressure / static_cast<double>(group_.get_size())));
  load.set_loop_count(group_.get_size());
  return load;
}

}  // namespace subspace
