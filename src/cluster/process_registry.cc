#include "cluster/process_registry.h"

#include <algorithm>

#include "cluster/topology_format.h"
#include "common/log.h"
#include "storage/whole_file.h"
#include "subspace/internal/peer.pb.h"

namespace subspace {
namespace {

constexpr std::string_view kFileName = "incarnations";
constexpr uint32_t kFileFormatVersion = 1;
constexpr Duration kWriteRetryDelay = 1s;
// Two live processes without a vote would otherwise displace each other for ever.
constexpr int kMaxRenumberingCount = 4;

void add_entry(internal::IncarnationList& list, NodeId node, Incarnation incarnation) {
  internal::IncarnationList::Entry& entry = *list.add_entries();
  entry.set_node_id(node.value);
  entry.set_number(incarnation.number);
  entry.set_boot_id(incarnation.boot_id);
}

// A damaged file equals an old disk: peers send their incarnations before any Raft message.
StatusOr<internal::IncarnationList> read_incarnations(FileSystem& files, uint64_t cluster_id) {
  const StatusOr<std::string> bytes = read_whole_file(files, kFileName);
  if (absl::IsNotFound(bytes.status())) return internal::IncarnationList();
  SUBSPACE_RETURN_IF_ERROR(bytes.status());
  internal::IncarnationFile file;
  if (!decode_message_file(*bytes, file)) {
    log_warning("ignoring the file {}, which does not match its checksum", kFileName);
    return internal::IncarnationList();
  }
  if (file.format_version() != kFileFormatVersion) {
    return absl::FailedPreconditionError(
        fmt::format("the file {} has format_version {}, expected {}", kFileName,
                    file.format_version(), kFileFormatVersion));
  }
  return file.cluster_id() == cluster_id ? file.incarnations() : internal::IncarnationList();
}

}  // namespace

ProcessRegistry::ProcessRegistry(EventLoop& loop, PeerNetwork& peers, PeerIdentity& local,
                                 Callback<void(NodeId)> on_replaced)
    : peers_(peers),
      local_(local),
      on_replaced_(std::move(on_replaced)),
      retry_timer_(loop, [this] { start_write(); }),
      scope_(loop) {}

Status ProcessRegistry::load(FileSystem& files, uint64_t min_number) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto list, read_incarnations(files, local_.cluster_id));
  files_ = &files;
  for (const auto& entry : list.entries()) {
    incarnations_[NodeId(entry.node_id())] = {entry.number(), entry.boot_id()};
  }
  local_.incarnation_number = std::max(min_number, find_incarnation(local_.node).number + 1);
  return absl::OkStatus();
}

void ProcessRegistry::set_topology(const internal::Topology& topology) {
  for (const uint32_t id : topology.removed_node_ids()) non_voting_nodes_.emplace(id);
  for (const internal::NodeRecord& record : topology.nodes()) {
    const NodeId node(record.id());
    if (record.is_gateway_only() && !is_ephemeral(node)) non_voting_nodes_.insert(node);
  }
  std::erase_if(incarnations_, [&](const auto& entry) {
    const NodeId node = entry.first;
    return is_ephemeral(node) && !peers_.is_link_up(node) && !find_node_record(topology, node);
  });
}

bool ProcessRegistry::may_vote(NodeId node) const {
  return !is_ephemeral(node) && !non_voting_nodes_.contains(node);
}

void ProcessRegistry::record_incarnation(NodeId node, Incarnation incarnation) {
  if (incarnation <= find_incarnation(node)) return;
  store_incarnation(node, incarnation);
  if (may_vote(node)) {
    const std::string message = encode_incarnation(node);
    for (const NodeId peer : linked_peers_) peers_.send_bytes(peer, Service::kProcesses, message);
  }
  on_replaced_(node);
}

Incarnation ProcessRegistry::find_incarnation(NodeId node) const {
  const auto entry = incarnations_.find(node);
  return entry == incarnations_.end() ? Incarnation() : entry->second;
}

std::string ProcessRegistry::encode_incarnation(NodeId node) const {
  internal::IncarnationList list;
  add_entry(list, node, find_incarnation(node));
  return list.SerializeAsString();
}

bool ProcessRegistry::on_message(Endpoint /*sender*/, std::string_view message) {
  internal::IncarnationList list;
  if (!list.ParseFromArray(message.data(), static_cast<int>(message.size()))) return false;
  for (const auto& entry : list.entries()) {
    const NodeId node(entry.node_id());
    const Incarnation incarnation{entry.number(), entry.boot_id()};
    if (node == local_.node) {
      resolve_local_conflict(incarnation);
    } else {
      record_incarnation(node, incarnation);
    }
  }
  // Only the first message may use the first renumbering. Otherwise a process whose wall clock was
  // behind its predecessor's would have one fewer left, and be the one that yields.
  if (local_.cluster_id != 0) renumbering_count_ = std::max(renumbering_count_, 1);
  return true;
}

void ProcessRegistry::on_link_up(NodeId peer) {
  if (local_.cluster_id == 0) return;
  linked_peers_.insert(peer);
  store_incarnation(local_.node, local_.get_incarnation());
  internal::IncarnationList list;
  for (const auto& [node, incarnation] : incarnations_) {
    if (may_vote(node)) add_entry(list, node, incarnation);
  }
  peers_.send(peer, Service::kProcesses, list);
}

void ProcessRegistry::resolve_local_conflict(Incarnation other) {
  if (is_replaced_ || other <= local_.get_incarnation()) return;
  is_replaced_ = has_passed_restart_rule_() || ++renumbering_count_ > kMaxRenumberingCount;
  if (is_replaced_) {
    const std::string reason = fmt::format(
        "another process has taken node id {}; stop this one, or stop the other and restart this "
        "one",
        local_.node);
    log_error("{}", reason);
    on_local_replacement_(absl::UnavailableError(reason));
  } else {
    local_.incarnation_number = other.number + 1;
  }
  store_incarnation(local_.node, std::max(other, local_.get_incarnation()));
  on_replaced_(local_.node);
}

void ProcessRegistry::store_incarnation(NodeId node, Incarnation incarnation) {
  if (std::exchange(incarnations_[node], incarnation) == incarnation) return;
  if (files_ == nullptr || !may_vote(local_.node) || is_ephemeral(node)) return;
  const bool is_writing = !unsynced_nodes_.empty();
  unsynced_nodes_.insert(node);
  if (!is_writing) start_write();
}

void ProcessRegistry::start_write() {
  internal::IncarnationFile file;
  file.set_format_version(kFileFormatVersion);
  file.set_cluster_id(local_.cluster_id);
  for (const auto& [node, incarnation] : incarnations_) {
    if (!is_ephemeral(node)) add_entry(*file.mutable_incarnations(), node, incarnation);
  }
  scope_.run_in_background(
      BackgroundQueue::kLog,
      [&files = *files_, bytes = encode_message_file(file)] {
        return replace_whole_file(files, kFileName, bytes);
      },
      [this, written = incarnations_](const Status& status) { finish_write(written, status); });
}

void ProcessRegistry::finish_write(const Incarnations& written, const Status& status) {
  if (!status.ok()) {
    log_error("cannot write the file {}: {}", kFileName, std::string(status.message()));
    return retry_timer_.start(kWriteRetryDelay);
  }
  for (const auto& [node, incarnation] : written) {
    if (incarnation == find_incarnation(node)) unsynced_nodes_.erase(node);
  }
  if (!unsynced_nodes_.empty()) start_write();
}

}  // namespace subspace
