#include "tiering/node_registry.h"

#include <algorithm>
#include <utility>

#include <fmt/format.h>

#include "common/log.h"
#include "tiering/object_names.h"

namespace subspace {
namespace {

constexpr Duration kRegistrationRetryDelay = 10s;

}  // namespace

NodeRegistry::NodeRegistry(EventLoop& loop, ClusterBucket& bucket, NodeId local_node,
                           Callback<DataNodeList()> list_nodes, Duration check_interval)
    : loop_(loop),
      bucket_(bucket),
      local_node_(local_node),
      list_nodes_(std::move(list_nodes)),
      check_interval_(check_interval),
      timer_(loop, [this] { start_check_if_due(); }),
      scope_(loop) {
  if (bucket.is_configured()) timer_.start(0ms);
}

void NodeRegistry::start_check_if_due() {
  if (!has_all_nodes() || loop_.get_time() >= check_time_ + check_interval_)
    return list_registrations({});
  timer_.start(std::min(check_interval_, kRegistrationRetryDelay));
}

void NodeRegistry::list_registrations(std::set<std::string> names) {
  std::string start_after = names.empty() ? "" : *names.rbegin();
  auto on_page = [this, names = std::move(names)](const StatusOr<ObjectListing>& page) mutable {
    if (!page.ok()) return check_registrations(page.status());
    names.insert(page->names.begin(), page->names.end());
    if (page->is_truncated) return list_registrations(std::move(names));
    check_registrations(names);
  };
  bucket_.list_objects(kRegistrationPrefix, std::move(start_after),
                       scope_.guard(std::move(on_page)));
}

void NodeRegistry::check_registrations(const StatusOr<std::set<std::string>>& names) {
  registered_boot_ids_.reset();
  check_time_ = loop_.get_time();
  timer_.start(std::min(check_interval_, kRegistrationRetryDelay));
  if (!names.ok()) return;
  // The bucket logs a failure, and the next check repeats the request.
  const auto ignore_status = [](const Status& /*status*/) {};
  auto [boot_ids, removed_nodes] = list_nodes_();
  const auto local_boot = boot_ids.find(local_node_);
  const std::string local_name =
      local_boot == boot_ids.end() ? "" : make_registration_name(local_node_, local_boot->second);
  for (const std::string& name : *names) {
    const NodeId node = parse_registered_node(name);
    if (node == local_node_ ? name != local_name : std::ranges::count(removed_nodes, node) != 0)
      bucket_.delete_object(name, ignore_status);
  }
  if (!local_name.empty() && !names->contains(local_name)) {
    return bucket_.put_verified_object(
        local_name, std::make_shared<const std::string>("registered\n"), ignore_status);
  }
  std::vector<NodeId> missing_nodes;
  for (const auto& [node, boot_id] : boot_ids) {
    if (!names->contains(make_registration_name(node, boot_id))) missing_nodes.push_back(node);
  }
  if (missing_nodes.empty()) registered_boot_ids_ = std::move(boot_ids);
  if (std::exchange(missing_nodes_, missing_nodes) != missing_nodes && !missing_nodes.empty()) {
    log_warning("object store: no data moves until nodes {} have reached the same bucket",
                fmt::format("{}", fmt::join(missing_nodes, ", ")));
  }
}

}  // namespace subspace
