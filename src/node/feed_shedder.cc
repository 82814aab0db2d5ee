#include "node/feed_shedder.h"

#include <algorithm>
#include <cmath>

#include "cluster/feed_shedding.h"
#include "common/log.h"
#include "common/path_counter.h"

namespace subspace {
namespace {

constexpr Duration kSampleInterval = 250ms;
constexpr size_t kSamplesPerWindow = 6;
constexpr Duration kReportLifetime = 2s;
// By then the feeds have moved, and the reports of the partners show it.
constexpr Duration kMinChangeInterval = (kSamplesPerWindow + 2) * kSampleInterval;
// A report is one byte.
constexpr double kUtilizationUnit = 0.01;

}  // namespace

FeedShedder::FeedShedder(NodeContext& node)
    : node_(node),
      next_change_time_(node.loop.get_time() + kMinChangeInterval),
      timer_(node.loop, [this] { on_timer(); }) {
  node_.mesh.set_handler(Service::kFeedLoad, this);
  timer_.start_periodic(kSampleInterval);
}

FeedShedder::~FeedShedder() { node_.mesh.set_handler(Service::kFeedLoad, nullptr); }

bool FeedShedder::on_message(Endpoint sender, std::string_view message) {
  if (message.size() != 1) return false;
  reports_[sender.node] = {kUtilizationUnit * static_cast<uint8_t>(message[0]),
                           node_.loop.get_time() + kReportLifetime};
  return true;
}

void FeedShedder::on_timer() {
  const MonotonicTime now = node_.loop.get_time();
  PeerRouter& router = node_.router;
  const FeedLoad local{sample_utilization(), router.get_shed_level(node_.id),
                       router.has_slow_feeds(node_.id)};
  const auto byte = static_cast<char>(std::lround(local.utilization / kUtilizationUnit));
  std::vector<FeedLoad> partners;
  bool lacks_report = false;
  for (const NodeId partner : list_partners()) {
    node_.mesh.send_bytes(partner, Service::kFeedLoad, {&byte, 1});
    const auto report = reports_.find(partner);
    const bool is_current = report != reports_.end() && now < report->second.expiry_time;
    lacks_report |= !is_current;
    partners.push_back({is_current ? report->second.utilization : 1, router.get_shed_level(partner),
                        router.has_slow_feeds(partner)});
  }

  // A lossy link loses reports and resets, which says nothing about the partners' load.
  if (local.is_slow && (lacks_report || partners.empty())) return;
  if (std::exchange(was_slow_, local.is_slow) == local.is_slow && now < next_change_time_) return;
  const uint8_t level = choose_shed_level(local, partners);
  if (level == local.shed_level) return;
  if (!local.is_slow && level > local.shed_level) SUBSPACE_COUNT_PATH("busy_node_shed_feeds");
  log_info("node {} sheds {} of {} parts of its feeds; its scene loops are up to {:.0f}% busy",
           node_.id, level, kMaxShedLevel, 100 * local.utilization);
  next_change_time_ = now + kMinChangeInterval;
  router.announce_shed_level(level);
}

double FeedShedder::sample_utilization() {
  std::vector<LoopTimes>& newest = samples_.emplace_back();
  // The scene loops are the first secondary loops.
  for (size_t index = 0; index < node_.scene_loops.size(); ++index)
    newest.push_back(node_.secondary_loops[index].times.get_times());
  if (newest.empty()) newest.push_back(read_loop_times(node_.loop));
  if (samples_.size() <= kSamplesPerWindow) return 0;

  double utilization = 0;
  for (size_t index = 0; index < newest.size(); ++index) {
    const LoopTimes& oldest = samples_.front()[index];
    const Duration elapsed_time = newest[index].sample_time - oldest.sample_time;
    // A loop that has published no sample is blocked.
    const Duration busy_time = newest[index].busy_time - oldest.busy_time;
    utilization = std::max(utilization, elapsed_time == 0s ? 1 : 1.0 * busy_time / elapsed_time);
  }
  samples_.pop_front();
  return std::min(utilization, 1.0);
}

std::set<NodeId> FeedShedder::list_partners() const {
  std::set<NodeId> partners;
  for (uint32_t index = 0; index < node_.main_context.settings.shard_count(); ++index) {
    const std::span<const NodeId> nodes = node_.router.get_serving_nodes(ShardId(index));
    if (std::ranges::binary_search(nodes, node_.id)) partners.insert(nodes.begin(), nodes.end());
  }
  partners.erase(node_.id);
  return partners;
}

}  // namespace subspace
