#include "admin/cluster_routes.h"

namespace subspace {
namespace {

using internal::ControlRequest;
using internal::ControlResult;

template <typename Request>
void add_control_route(RouteTable& routes, Node& node, std::string path, std::string summary,
                       Request* (ControlRequest::*select_kind)()) {
  routes.add_json_route<Request, ControlResult>(
      std::move(path), std::move(summary),
      [&node, select_kind](const Request& body, const auto& respond) {
        ControlRequest request;
        *(request.*select_kind)() = body;
        node.get_control().execute_request(request, respond);
      });
}

void serve_status(Node& node, const MessageResponder<internal::ClusterStatus>& respond) {
  ControlRequest request;
  request.mutable_get_cluster_status();
  node.get_control().execute_request(request, [respond](const StatusOr<ControlResult>& result) {
    if (!result.ok()) return respond(result.status());
    respond(result->cluster_status());
  });
}

StatusOr<internal::Topology> get_unfinished_topology(Node& node) {
  if (node.is_founding_unfinished()) return *node.find_topology();
  return absl::NotFoundError("the node has no unfinished `cluster init`");
}

StatusOr<NoBody> resume_founding(Node& node, const internal::Topology& topology) {
  SUBSPACE_RETURN_IF_ERROR(node.resume_founding(topology));
  return NoBody();
}

StatusOr<BackupSource*> get_backup_source(Node& node) {
  if (DataServices* data = node.find_data_services()) return &*data->backup_source;
  return absl::FailedPreconditionError("the node holds no replicas");
}

StatusOr<NoBody> start_backup(Node& node, const internal::StartBackup& request) {
  SUBSPACE_ASSIGN_OR_RETURN(BackupSource * source, get_backup_source(node));
  SUBSPACE_RETURN_IF_ERROR(source->start_backup(request));
  return NoBody();
}

Status read_backup_block(Node& node, const HttpRequest& request, const HttpResponder& respond) {
  internal::ReadBackupBlock message;
  SUBSPACE_RETURN_IF_ERROR(decode_request_body(request, message));
  SUBSPACE_ASSIGN_OR_RETURN(BackupSource * source, get_backup_source(node));
  source->read_block(message, [respond](StatusOr<std::string> block) {
    if (!block.ok()) return respond(make_error_response(block.status()));
    respond({.body = *std::move(block), .content_type = "application/octet-stream"});
  });
  return absl::OkStatus();
}

Status restore_block(Node& node, const HttpRequest& request, const HttpResponder& respond) {
  internal::RestoreBlock message;
  if (!message.ParseFromString(request.body)) {
    return absl::InvalidArgumentError("the body is not a binary RestoreBlock");
  }
  node.get_context().restore_target.write_block(
      std::move(message), [respond](const Status& status) {
        respond(status.ok() ? HttpResponse{.body = "{}\n"} : make_error_response(status));
      });
  return absl::OkStatus();
}

// `start_request` responds later unless it fails.
void add_binary_route(RouteTable& routes, Node& node, std::string path,
                      Status (*start_request)(Node&, const HttpRequest&, const HttpResponder&)) {
  const auto handler = [&node, start_request](const HttpRequest& request,
                                              const HttpResponder& respond) {
    const Status status = start_request(node, request, respond);
    if (!status.ok()) respond(make_error_response(status));
  };
  routes.add_route(std::move(path), {.method = "POST", .handler = handler});
}

}  // namespace

void add_cluster_routes(RouteTable& routes, Node& node) {
  routes.add_json_route<NoBody, internal::ClusterStatus>(
      "/v1/cluster/status", "The health of every node and group",
      [&node](const NoBody& /*request*/, const auto& respond) { serve_status(node, respond); },
      Access::kMonitor);
  add_control_route(routes, node, "/v1/cluster/add", "Adds running nodes",
                    &ControlRequest::mutable_add_nodes);
  add_control_route(routes, node, "/v1/cluster/drain", "Moves replicas and players off nodes",
                    &ControlRequest::mutable_drain_nodes);
  add_control_route(routes, node, "/v1/cluster/remove", "Removes drained nodes",
                    &ControlRequest::mutable_remove_nodes);
  add_control_route(routes, node, "/v1/cluster/recover",
                    "Stops waiting for lost nodes, which may lose acknowledged writes",
                    &ControlRequest::mutable_recover_cluster);

  routes.add_json_route<NoBody, internal::Topology>(
      "/v1/cluster/init/unfinished", "", [&node](const NoBody& /*request*/, const auto& respond) {
        respond(get_unfinished_topology(node));
      });
  routes.add_json_route<internal::Topology, NoBody>(
      "/v1/cluster/init/resume", "",
      [&node](const internal::Topology& topology, const auto& respond) {
        respond(resume_founding(node, topology));
      });

  routes.add_json_route<internal::StartBackup, NoBody>(
      "/v1/backup/start", "", [&node](const internal::StartBackup& request, const auto& respond) {
        respond(start_backup(node, request));
      });
  add_binary_route(routes, node, "/v1/backup/read", read_backup_block);
  add_binary_route(routes, node, "/v1/backup/restore", restore_block);
}

}  // namespace subspace
