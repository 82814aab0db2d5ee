#include "node/founding_marker.h"

#include <absl/strings/numbers.h>

#include "common/log.h"
#include "storage/whole_file.h"

namespace subspace {
namespace {

constexpr std::string_view kFileName = "founding";
constexpr Duration kCheckInterval = 20ms;

void log_failure(const Status& status) {
  if (!status.ok()) log_error("cannot update the file {}: {}", kFileName, status.ToString());
}

bool has_all_leaders(const Router& router, const internal::Topology& topology) {
  for (int index = 0; index < topology.placements_size(); ++index) {
    if (!router.find_leader(ShardId(index))) return false;
  }
  return true;
}

}  // namespace

FoundingMarker::FoundingMarker(NodeContext& node)
    : node_(node), timer_(node.loop, [this] { remove_file_if_finished(); }) {}

void FoundingMarker::load_file() {
  const StatusOr<std::string> text = read_whole_file(node_.files, kFileName);
  if (text.ok() && absl::SimpleAtoi(*text, &cluster_id_)) timer_.start_periodic(kCheckInterval);
}

void FoundingMarker::create_file(const internal::Topology& topology) {
  if (!is_founding_resumable(topology) || cluster_id_ == topology.cluster_id()) return;
  cluster_id_ = topology.cluster_id();
  const auto write_file = [&files = node_.files, cluster_id = cluster_id_] {
    log_failure(replace_whole_file(files, kFileName, std::to_string(cluster_id)));
  };
  node_.loop.run_in_background(BackgroundQueue::kLog, write_file, [] {});
  timer_.start_periodic(kCheckInterval);
}

bool FoundingMarker::is_founding_unfinished() {
  remove_file_if_finished();
  return cluster_id_ != 0 && node_.topologies.find_topology() != nullptr;
}

void FoundingMarker::remove_file_if_finished() {
  const internal::Topology* topology = node_.topologies.find_topology();
  if (cluster_id_ == 0 || topology == nullptr) return;
  if (topology->cluster_id() == cluster_id_ && is_founding_resumable(*topology) &&
      !has_all_leaders(node_.router, *topology)) {
    return;
  }
  cluster_id_ = 0;
  timer_.stop();
  const auto remove_file = [&files = node_.files] {
    log_failure(files.remove_file(kFileName));
    log_failure(files.sync_directory());
  };
  node_.loop.run_in_background(BackgroundQueue::kLog, remove_file, [] {});
}

}  // namespace subspace
