#include "deployment/backup_transfer.h"

#include <algorithm>
#include <mutex>
#include <thread>

#include "backup/backup_plan.h"
#include "backup/captured_settings.h"
#include "backup/object_backup.h"
#include "cluster/topology_format.h"
#include "deployment/backup_files.h"
#include "deployment/cluster_calls.h"
#include "http/http_transport.h"
#include "replication/snapshot_format.h"

namespace subspace {
namespace {

constexpr Milliseconds kLeadTime = 2s;
constexpr Duration kBlockTimeout = 30s;
constexpr int kMaxBackupAttemptCount = 5;

// Threads that share a progress count, and all stop after the first failure.
class ParallelTransfer {
 public:
  ParallelTransfer(size_t file_count, const ProgressCallback& on_progress)
      : on_progress_(on_progress), progress_{.file_count = file_count} {}

  void start_thread(std::function<Status()> work) {
    threads_.emplace_back([this, work = std::move(work)] {
      const Status status = work();
      const std::lock_guard lock(mutex_);
      status_.Update(status);
    });
  }

  // Fails if any thread has.
  Status add_progress(size_t byte_count, size_t file_count) {
    const std::lock_guard lock(mutex_);
    progress_.byte_count += byte_count;
    progress_.finished_file_count += file_count;
    on_progress_(progress_);
    return status_;
  }

  Status join_threads() {
    threads_.clear();
    return status_;
  }

 private:
  const ProgressCallback& on_progress_;
  std::mutex mutex_;
  TransferProgress progress_;
  Status status_;
  std::vector<std::jthread> threads_;
};

StatusOr<std::string> post_with_retries(const AdminClient& node, const std::string& path,
                                        const std::string& body) {
  StatusOr<std::string> response;
  SUBSPACE_RETURN_IF_ERROR(retry_until_available(kBlockTimeout, [&] {
    response = node.send_request("POST", path, body);
    return response.status();
  }));
  return response;
}

StatusOr<internal::BackupFile> download_shard(const AdminClient& node,
                                              internal::ReadBackupBlock request,
                                              const std::filesystem::path& directory,
                                              ParallelTransfer& transfer,
                                              CapturedSettings& settings) {
  BackupFileWriter writer(directory, request.shard());
  for (bool is_last = false; !is_last; request.set_block_index(request.block_index() + 1)) {
    SUBSPACE_ASSIGN_OR_RETURN(const std::string block,
                              post_with_retries(node, "/v1/backup/read", encode_json(request)));
    SUBSPACE_ASSIGN_OR_RETURN(is_last, check_is_last_block(block));
    if (request.block_index() > 0) SUBSPACE_RETURN_IF_ERROR(settings.scan_block(block));
    SUBSPACE_RETURN_IF_ERROR(writer.append_block(block));
    SUBSPACE_RETURN_IF_ERROR(transfer.add_progress(block.size(), is_last ? 1 : 0));
  }
  return writer.finish();
}

Status download_shards(const AdminClient& node, const internal::StartBackup& request,
                       const std::filesystem::path& directory, ParallelTransfer& transfer,
                       std::vector<internal::BackupFile>& files,
                       std::vector<CapturedSettings>& settings) {
  SUBSPACE_RETURN_IF_ERROR(node.post_message("/v1/backup/start", request).status());
  internal::ReadBackupBlock read;
  read.set_cluster_time(request.cluster_time());
  for (const uint32_t shard : request.shards()) {
    read.set_shard(shard);
    SUBSPACE_ASSIGN_OR_RETURN(files.at(shard),
                              download_shard(node, read, directory, transfer, settings.at(shard)));
  }
  return absl::OkStatus();
}

StatusOr<bool> check_is_object_block(uint32_t shard, std::string_view block) {
  ByteReader reader(block);
  SUBSPACE_ASSIGN_OR_RETURN(const std::string_view payload, decode_snapshot_block(reader));
  SUBSPACE_ASSIGN_OR_RETURN(const auto records, decode_snapshot_records(ShardId(shard), payload));
  return find_backup_object(ShardId(shard), records).has_value();
}

enum class RestorePart { kObjects, kRecords };

struct RestorePass {
  const std::filesystem::path& directory;
  const internal::BackupManifest& manifest;
  const internal::Topology& topology;
  RestorePart part;
};

Status upload_shard(const AdminClient& node, const RestorePass& pass, uint32_t shard,
                    ParallelTransfer& transfer) {
  const auto upload_block = [&](const std::string& block) {
    SUBSPACE_ASSIGN_OR_RETURN(const bool is_object, check_is_object_block(shard, block));
    if (is_object != (pass.part == RestorePart::kObjects)) return absl::OkStatus();
    internal::RestoreBlock request;
    request.set_cluster_id(pass.topology.cluster_id());
    request.set_shard(shard);
    request.set_block(block);
    const std::string body = request.SerializeAsString();
    // A node that has restarted may have lost earlier records, so those are not sent again.
    SUBSPACE_RETURN_IF_ERROR((is_object ? post_with_retries(node, kRestorePath, body)
                                        : node.send_request("POST", kRestorePath, body))
                                 .status());
    return transfer.add_progress(block.size(), 0);
  };
  SUBSPACE_RETURN_IF_ERROR(read_backup_file(pass.directory, pass.manifest, shard, upload_block));
  return transfer.add_progress(0, pass.part == RestorePart::kRecords ? 1 : 0);
}

// Records go to every replica of a shard, and objects through the first.
Status upload_part(const std::vector<AdminClient>& nodes, const RestorePass& pass,
                   ParallelTransfer& transfer) {
  for (int index = 0; index < pass.topology.nodes_size(); ++index) {
    transfer.start_thread([&, &node = nodes.at(index), id = pass.topology.nodes(index).id()] {
      for (int shard = 0; shard < pass.manifest.files_size(); ++shard) {
        const auto& replicas = pass.topology.placements(shard).nodes();
        if (std::ranges::count(replicas, id) == 0) continue;
        if (pass.part == RestorePart::kObjects && replicas[0] != id) continue;
        SUBSPACE_RETURN_IF_ERROR(upload_shard(node, pass, shard, transfer));
      }
      return absl::OkStatus();
    });
  }
  return transfer.join_threads();
}

// An object is uploaded through one node, so all data nodes must have the same bucket. A mirror
// would pass a probe in one direction.
Status check_shared_bucket(const std::vector<AdminClient>& nodes,
                           const internal::Topology& topology) {
  const auto send_probe = [&](int writer_index, int index) -> Status {
    internal::RestoreBlock probe;
    probe.set_cluster_id(topology.cluster_id());
    probe.set_probing_node_id(topology.nodes(writer_index).id());
    probe.set_is_probing_node(index == writer_index);
    const Status status =
        post_with_retries(nodes.at(index), kRestorePath, probe.SerializeAsString()).status();
    return {status.code(),
            fmt::format("node {}: {}", topology.nodes(index).id(), std::string(status.message()))};
  };
  std::optional<int> first_index;
  for (int index = 0; index < topology.nodes_size(); ++index) {
    if (topology.nodes(index).is_gateway_only()) continue;
    SUBSPACE_RETURN_IF_ERROR(send_probe(index, index));
    if (first_index) {
      SUBSPACE_RETURN_IF_ERROR(send_probe(*first_index, index));
      SUBSPACE_RETURN_IF_ERROR(send_probe(index, *first_index));
    } else {
      first_index = index;
    }
  }
  return absl::OkStatus();
}

// Two restores of one backup must not share an epoch, and only the wall clock tells them apart.
uint64_t choose_epoch(const internal::BackupManifest& manifest) {
  const int64_t unix_seconds = std::chrono::system_clock::now().time_since_epoch() / 1s;
  return std::max<uint64_t>(manifest.epoch() + 1, unix_seconds);
}

Status attempt_backup(const AdminClient& member, const std::filesystem::path& directory,
                      const ProgressCallback& on_progress) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto topology,
                            member.get_message<internal::Topology>("/v1/cluster/topology"));
  SUBSPACE_ASSIGN_OR_RETURN(const internal::ClusterStatus status, get_cluster_status(member));
  SUBSPACE_ASSIGN_OR_RETURN(const auto requests, plan_backup(status, kLeadTime));

  std::vector<internal::BackupFile> files(topology.settings().shard_count());
  std::vector<CapturedSettings> settings;
  settings.reserve(files.size());
  for (size_t shard = 0; shard < files.size(); ++shard)
    settings.emplace_back(topology, ShardId(shard));
  ParallelTransfer transfer(files.size(), on_progress);
  for (const internal::NodeStatus& node_status : status.nodes()) {
    const auto request = requests.find(NodeId(node_status.record().id()));
    if (request == requests.end()) continue;
    AdminClient node = member;
    node.url = node_status.record().admin_url();
    transfer.start_thread([&, node, request] {
      return download_shards(node, request->second, directory, transfer, files, settings);
    });
  }
  SUBSPACE_RETURN_IF_ERROR(transfer.join_threads());

  internal::BackupManifest manifest;
  manifest.set_cluster_id(topology.cluster_id());
  manifest.set_epoch(topology.epoch());
  manifest.set_cluster_time(requests.begin()->second.cluster_time());
  *manifest.mutable_settings() =
      std::ranges::max_element(settings, {}, &CapturedSettings::get_version)->get_settings();
  manifest.mutable_files()->Assign(files.begin(), files.end());
  return write_backup_manifest(directory, std::move(manifest));
}

}  // namespace

Status create_backup(const AdminClient& member, const std::filesystem::path& directory,
                     const ProgressCallback& on_progress) {
  SUBSPACE_RETURN_IF_ERROR(create_backup_directory(directory));
  for (int attempt_count = 1;; ++attempt_count) {
    Status status = attempt_backup(member, directory, on_progress);
    // A node answers so if the plan is outdated: a replica has moved, or the cut has passed.
    if (!absl::IsFailedPrecondition(status) || attempt_count == kMaxBackupAttemptCount)
      return status;
  }
}

Status restore_backup(const std::vector<AdminClient>& nodes, internal::Topology topology,
                      const std::filesystem::path& directory, const ProgressCallback& on_progress) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto manifest, read_backup_manifest(directory));
  size_t replica_count = 0;
  bool has_objects = false;
  for (int shard = 0; shard < manifest.files_size(); ++shard) {
    const auto detect_object = [&](const std::string& block) {
      if (!has_objects) has_objects = check_is_object_block(shard, block).value_or(false);
      return absl::OkStatus();
    };
    SUBSPACE_RETURN_IF_ERROR(read_backup_file(directory, manifest, shard, detect_object));
    replica_count += topology.placements(shard).nodes_size();
  }
  if (has_objects) SUBSPACE_RETURN_IF_ERROR(check_shared_bucket(nodes, topology));

  ParallelTransfer transfer(replica_count, on_progress);
  // Objects come first, so that nodes without a working object store stay empty.
  for (const RestorePart part : {RestorePart::kObjects, RestorePart::kRecords}) {
    SUBSPACE_RETURN_IF_ERROR(upload_part(nodes, {directory, manifest, topology, part}, transfer));
  }

  // An override is a change like any other, for which shards may have to adapt their state.
  if (topology.settings().SerializeAsString() != manifest.settings().SerializeAsString()) {
    *topology.mutable_founding_settings() = manifest.settings();
    topology.set_settings_version(1);
  }
  topology.set_epoch(choose_epoch(manifest));
  topology.set_separates_login_ids(true);
  topology.set_start_time(manifest.cluster_time());
  return initialize_cluster(nodes, topology);
}

}  // namespace subspace
