#include "cluster/topology_store.h"

#include <algorithm>
#include <array>

#include <fmt/format.h>

#include "common/log.h"
#include "common/path_counter.h"
#include "storage/whole_file.h"
#include "subspace/internal/peer.pb.h"

namespace subspace {
namespace {

// Without a topology a node cannot ask its peers for one, so it keeps two copies. The first is
// never older than the second.
constexpr std::array<std::string_view, 2> kFileNames = {"topology", "topology.copy"};
constexpr Duration kWriteRetryDelay = 1s;
constexpr size_t kMaxDurabilityWaiters = 64;

StatusOr<internal::Topology> read_topology_file(FileSystem& file_system, std::string_view name) {
  SUBSPACE_ASSIGN_OR_RETURN(const std::string bytes, read_whole_file(file_system, name));
  return decode_topology_file(bytes);
}

// False for an unknown format version, a lack of descriptors or memory, and a lack of permission.
bool is_damage(const Status& read_error) {
  return !absl::IsFailedPrecondition(read_error) && !absl::IsResourceExhausted(read_error) &&
         !absl::IsPermissionDenied(read_error);
}

Status check_cluster_id(uint64_t actual, uint64_t expected) {
  if (actual == 0 || expected == 0 || actual == expected) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("topology has cluster_id {:016x}, expected {:016x}", actual, expected));
}

bool may_predate_growth(const internal::Topology& topology) {
  return !topology.refuses_sole_growth() &&
         std::ranges::count(topology.nodes(), false, &internal::NodeRecord::is_gateway_only) == 1;
}

// An earlier release may have served from such a disk alone. Its log then has other entries than
// its peers' under the same terms, which Raft cannot detect.
bool predates_growth(const internal::Topology& stored, const internal::Topology& offered,
                     NodeId local_node) {
  const internal::NodeRecord* record = find_node_record(stored, local_node);
  return record != nullptr && !record->is_gateway_only() && may_predate_growth(stored) &&
         offered.version() > stored.version() && count_data_nodes(offered) > 1;
}

// The same from a peer's side. A descendant of `stored` would list each of its nodes or the
// removal, except for ephemeral gateways.
bool is_fork(const internal::Topology& stored, const internal::Topology& offered) {
  return may_predate_growth(offered) && offered.version() > stored.version() &&
         std::ranges::any_of(stored.nodes(), [&](const internal::NodeRecord& record) {
           const NodeId node(record.id());
           return !is_ephemeral(node) && find_node_record(offered, node) == nullptr &&
                  std::ranges::count(offered.removed_node_ids(), node.value) == 0;
         });
}

}  // namespace

StatusOr<std::optional<internal::Topology>> read_stored_topology(FileSystem& file_system) {
  const auto first = read_topology_file(file_system, kFileNames[0]);
  if (first.ok()) return *first;
  if (!is_damage(first.status())) return first.status();
  const auto second = read_topology_file(file_system, kFileNames[1]);
  if (second.ok()) return *second;
  if (!is_damage(second.status())) return second.status();
  if (absl::IsNotFound(first.status()) && absl::IsNotFound(second.status())) return std::nullopt;
  return absl::DataLossError(fmt::format(
      "{}: {}; {}: {}; the topology file of any running node of the cluster can replace them",
      kFileNames[0], std::string(first.status().message()), kFileNames[1],
      std::string(second.status().message())));
}

TopologyStore::TopologyStore(EventLoop& loop, FileSystem& file_system, PeerNetwork& peers,
                             uint64_t boot_id)
    : file_system_(file_system),
      peers_(peers),
      selector_(peers.get_local_node(), boot_id),
      retry_timer_(loop, [this] { start_write(); }),
      scope_(loop) {
  peers_.set_handler(Service::kTopology, this);
}

TopologyStore::~TopologyStore() { peers_.set_handler(Service::kTopology, nullptr); }

Status TopologyStore::load() {
  SUBSPACE_ASSIGN_OR_RETURN(const auto topology, read_stored_topology(file_system_));
  if (!topology) return absl::OkStatus();
  // The previous process may have ended between the rename and the sync.
  SUBSPACE_RETURN_IF_ERROR(file_system_.sync_directory());
  for (const std::string_view name : kFileNames) {
    const Status status = read_topology_file(file_system_, name).status();
    if (status.ok()) continue;
    SUBSPACE_COUNT_PATH("topology_file_repaired");
    log_warning("writing {} from its copy: {}", name, std::string(status.message()));
    SUBSPACE_RETURN_IF_ERROR(
        replace_whole_file(file_system_, name, encode_topology_file(*topology)));
  }
  newest_ = *topology;
  for (const uint32_t id : newest_.fenced_node_ids()) on_fenced_(NodeId(id));
  publish_topology(newest_);
  return absl::OkStatus();
}

void TopologyStore::add_listener(Callback<void(const internal::Topology&)> on_change) {
  auto& listener = listeners_.emplace_back(std::move(on_change));
  if (current_) listener(*current_);
}

Status TopologyStore::offer_topology(const internal::Topology& topology) {
  SUBSPACE_RETURN_IF_ERROR(validate_topology(topology));
  SUBSPACE_RETURN_IF_ERROR(check_cluster_id(topology.cluster_id(), newest_.cluster_id()));
  if (topology.version() <= newest_.version()) return absl::OkStatus();
  const internal::Topology previous = std::exchange(newest_, topology);
  *newest_.mutable_fenced_node_ids() = previous.fenced_node_ids();
  merge_fenced_nodes(topology.fenced_node_ids());
  request_write();
  return absl::OkStatus();
}

Status TopologyStore::receive_topology(NodeId sender,
                                       const internal::TopologyAnnouncement& announcement) {
  const internal::Topology& offered = announcement.topology();
  if (announcement.has_topology()) SUBSPACE_RETURN_IF_ERROR(validate_topology(offered));
  if (newest_.version() != 0) {
    if (!announcement.has_topology()) return absl::OkStatus();
    if (predates_growth(newest_, offered, peers_.get_local_node())) {
      const Status error = absl::FailedPreconditionError(
          fmt::format("the data directory is an old copy: it lists no other data node, but node {} "
                      "lists {}. To rejoin the cluster, move it aside and start with an empty one",
                      sender, count_data_nodes(offered)));
      on_failure_(error);
      return error;
    }
    if (is_fork(newest_, offered)) {
      return absl::FailedPreconditionError(
          "it comes from a data directory that predates the cluster's growth; move that directory "
          "aside");
    }
    return offer_topology(offered);
  }
  const internal::Topology* candidate = selector_.add_announcement(sender, announcement);
  if (candidate != nullptr && selector_.is_selected(*candidate)) {
    on_offers_changed_(absl::OkStatus());
    return offer_topology(*candidate);
  }
  if (candidate != nullptr && selector_.get_policy().allows_cluster(*candidate))
    on_candidate_(*candidate);
  on_offers_changed_(selector_.explain_wait());
  return absl::OkStatus();
}

bool TopologyStore::has_newest_topology() const {
  return !is_writing_ && std::ranges::all_of(peer_versions_, [this](const auto& peer) {
    return peer.second && *peer.second <= newest_.version();
  });
}

void TopologyStore::fence_nodes(const NodeIdList& node_ids, Task on_durable) {
  if (merge_fenced_nodes(node_ids)) request_write();
  if (!is_writing_) return on_durable();
  // If the disk keeps failing, callers time out and repeat the request.
  if (durability_waiters_.size() >= kMaxDurabilityWaiters) durability_waiters_.clear();
  durability_waiters_.push_back(std::move(on_durable));
}

bool TopologyStore::merge_fenced_nodes(const NodeIdList& node_ids) {
  const int old_count = newest_.fenced_node_ids_size();
  for (const uint32_t id : node_ids) {
    if (is_fenced(newest_, id)) continue;
    newest_.add_fenced_node_ids(id);
    on_fenced_(NodeId(id));
  }
  std::ranges::sort(*newest_.mutable_fenced_node_ids());
  return newest_.fenced_node_ids_size() != old_count;
}

bool TopologyStore::on_message(Endpoint sender, std::string_view message) {
  internal::TopologyAnnouncement announcement;
  if (!announcement.ParseFromArray(message.data(), static_cast<int>(message.size()))) return false;
  Status status = check_cluster_id(announcement.cluster_id(), newest_.cluster_id());
  if (status.ok()) status = receive_topology(sender.node, announcement);
  if (!status.ok()) {
    log_warning("topology from node {} refused: {}", sender.node, std::string(status.message()));
    return false;
  }
  // A node without a topology gets the set with its first one.
  if (newest_.version() != 0 && merge_fenced_nodes(announcement.fenced_node_ids())) request_write();
  std::optional<uint64_t>& peer_version = peer_versions_[sender.node];
  peer_version = std::max(peer_version.value_or(0), announcement.version());
  if (current_ && *peer_version < current_->version()) send_announcement(sender.node);
  return true;
}

void TopologyStore::on_link_up(NodeId peer) { send_announcement(peer); }

void TopologyStore::on_link_down(NodeId peer) {
  peer_versions_.erase(peer);
  selector_.remove_peer(peer);
  if (newest_.version() == 0) on_offers_changed_(selector_.explain_wait());
}

void TopologyStore::request_write() {
  is_dirty_ = true;
  if (!is_writing_) start_write();
}

void TopologyStore::start_write() {
  is_writing_ = true;
  is_dirty_ = false;
  scope_.run_in_background(
      BackgroundQueue::kLog,
      [&file_system = file_system_, bytes = encode_topology_file(newest_)] {
        for (const std::string_view name : kFileNames) {
          SUBSPACE_RETURN_IF_ERROR(replace_whole_file(file_system, name, bytes));
        }
        return absl::OkStatus();
      },
      [this, topology = newest_](const Status& status) mutable {
        finish_write(std::move(topology), status);
      });
}

void TopologyStore::finish_write(internal::Topology topology, const Status& status) {
  if (!status.ok()) {
    SUBSPACE_COUNT_PATH("topology_write_failed");
    retry_timer_.start(kWriteRetryDelay);
    return on_failure_(
        Status(status.code(), fmt::format("cannot store topology version {}: {}",
                                          topology.version(), std::string(status.message()))));
  }
  is_writing_ = false;
  if (is_dirty_) start_write();
  publish_topology(std::move(topology));
  if (is_writing_) return;
  for (Task& on_durable : std::exchange(durability_waiters_, {})) on_durable();
}

void TopologyStore::publish_topology(internal::Topology topology) {
  current_ = std::move(topology);
  // Peers come first, because a listener closes the links to removed nodes.
  for (const auto& [peer, version] : peer_versions_) send_announcement(peer);
  // add_listener() has already called any listener that is added during this loop.
  std::for_each_n(listeners_.begin(), listeners_.size(),
                  [this](auto& listener) { listener(*current_); });
}

void TopologyStore::send_announcement(NodeId peer) {
  std::optional<uint64_t>& peer_version = peer_versions_[peer];
  internal::TopologyAnnouncement announcement;
  if (current_) {
    announcement.set_cluster_id(current_->cluster_id());
    announcement.set_version(current_->version());
    *announcement.mutable_fenced_node_ids() = current_->fenced_node_ids();
    if (peer_version && *peer_version < current_->version()) {
      *announcement.mutable_topology() = *current_;
      peer_version = current_->version();
    }
  }
  peers_.send(peer, Service::kTopology, announcement);
}

}  // namespace subspace
