#include "node/gateway_load_exchange.h"

namespace subspace {
namespace {

constexpr Duration kMinPollInterval = 200ms;
// An answer grows with the cluster, so the leader gives at most 250 a second.
constexpr Duration kPollIntervalPerNode = 4ms;
constexpr int kLifetimeInPolls = 3;

}  // namespace

GatewayLoadExchange::GatewayLoadExchange(NodeContext& node,
                                         Callback<std::optional<internal::GatewayLoad>()> get_load,
                                         Callback<void(const internal::GatewayLoads&)> on_loads)
    : node_(node),
      get_load_(std::move(get_load)),
      on_loads_(std::move(on_loads)),
      timer_(node.loop, [this] { send_poll(); }) {
  node.mesh.set_handler(Service::kGatewayLoad, this);
  timer_.start(kMinPollInterval);
}

GatewayLoadExchange::~GatewayLoadExchange() {
  node_.mesh.set_handler(Service::kGatewayLoad, nullptr);
}

bool GatewayLoadExchange::on_message(Endpoint sender, std::string_view bytes) {
  internal::GatewayLoads message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return false;
  if (message.is_poll()) {
    answer_poll(sender.node, message);
  } else {
    answer_time_ = node_.loop.get_time();
    on_loads_(message);
  }
  return true;
}

Duration GatewayLoadExchange::get_poll_interval() const {
  return std::max(kMinPollInterval,
                  kPollIntervalPerNode * node_.topologies.find_topology()->nodes_size());
}

bool GatewayLoadExchange::is_expired(MonotonicTime time) const {
  return node_.loop.get_time() - time > kLifetimeInPolls * get_poll_interval();
}

void GatewayLoadExchange::send_poll() {
  timer_.start(get_poll_interval());
  if (is_expired(answer_time_)) on_loads_({});
  const std::optional<NodeId> leader = node_.router.find_leader(ShardId(0));
  if (!leader) return;
  internal::GatewayLoads poll;
  poll.set_is_poll(true);
  if (const auto load = get_load_()) *poll.add_gateways() = *load;
  node_.mesh.send(*leader, Service::kGatewayLoad, poll);
}

void GatewayLoadExchange::answer_poll(NodeId sender, const internal::GatewayLoads& poll) {
  reports_.erase(sender);
  if (!poll.gateways().empty()) reports_[sender] = {poll.gateways(0), node_.loop.get_time()};
  std::erase_if(reports_, [this](const auto& entry) { return is_expired(entry.second.time); });
  internal::GatewayLoads answer;
  for (const auto& [node, report] : reports_) *answer.add_gateways() = report.load;
  node_.mesh.send(sender, Service::kGatewayLoad, answer);
}

}  // namespace subspace
