#include "node/pressure_exchange.h"

#include <algorithm>
#include <cmath>

namespace subspace {
namespace {

constexpr Duration kReportInterval = 250ms;
constexpr Duration kReportLifetime = 1s;
// A report is one byte.
constexpr double kPressureUnit = 1.0 / 32;

}  // namespace

PressureExchange::PressureExchange(EventLoop& loop, PeerNetwork& network,
                                   std::function<double()> get_local_pressure)
    : loop_(loop),
      network_(network),
      get_local_pressure_(std::move(get_local_pressure)),
      timer_(loop, [this] {
        send_reports();
        update_cluster_pressure();
      }) {
  network_.set_handler(Service::kPressure, this);
  timer_.start_periodic(kReportInterval);
}

PressureExchange::~PressureExchange() { network_.set_handler(Service::kPressure, nullptr); }

void PressureExchange::set_topology(const internal::Topology& topology) {
  receivers_.clear();
  data_node_count_ = 0;
  bool is_data_node = false;
  for (const internal::NodeRecord& record : topology.nodes()) {
    receivers_.emplace_back(record.id());
    if (record.is_gateway_only()) continue;
    ++data_node_count_;
    is_data_node |= NodeId(record.id()) == network_.get_local_node();
  }
  if (!is_data_node) receivers_.clear();
}

bool PressureExchange::on_message(Endpoint sender, std::string_view message) {
  if (message.size() != 1) return false;
  reports_[sender.node] = {kPressureUnit * static_cast<uint8_t>(message[0]),
                           loop_.get_time() + kReportLifetime};
  return true;
}

void PressureExchange::send_reports() {
  const auto report = static_cast<char>(
      std::lround(std::min(get_local_pressure_(), kOverloadPressure) / kPressureUnit));
  if (report == 0) return;
  for (const NodeId node : receivers_) network_.send_bytes(node, Service::kPressure, {&report, 1});
}

// The upper quartile, but never the maximum: one slow node must not close the whole cluster.
void PressureExchange::update_cluster_pressure() {
  const MonotonicTime now = loop_.get_time();
  std::erase_if(reports_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
  std::vector<double> pressures;
  pressures.reserve(reports_.size());
  for (const auto& [node, report] : reports_) pressures.push_back(report.pressure);
  std::ranges::sort(pressures, std::greater());
  const size_t index = std::max<size_t>(1, data_node_count_ / 4);
  cluster_pressure_ = index < pressures.size() ? pressures[index] : 0;
}

}  // namespace subspace
