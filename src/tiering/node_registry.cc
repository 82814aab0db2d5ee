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
    : bucket_(bucket),
      local_node_(local_node),
      list_nodes_(std::move(list_nodes)),
      check_interval_(check_interval),
      timer_(loop, [this] { list_registrations({}); }),
      scope_(loop) {
  if (bucket.is_configured()) timer_.start(0ms);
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
  has_all_nodes_ = false;
  timer_.start(std::min(check_interval_, kRegistrationRetryDelay));
  if (!names.ok()) return;
  const auto is_registered = [&](NodeId node) {
    return names->contains(make_registration_name(node));
  };
  // The bucket logs a failure, and the next check repeats the request.
  const auto ignore_status = [](const Status& /*status*/) {};
  auto [missing_nodes, removed_nodes] = list_nodes_();
  for (const NodeId node : removed_nodes) {
    if (is_registered(node)) bucket_.delete_object(make_registration_name(node), ignore_status);
  }
  std::erase_if(missing_nodes, is_registered);
  if (std::ranges::count(missing_nodes, local_node_) != 0) {
    return bucket_.put_verified_object(make_registration_name(local_node_),
                                       std::make_shared<const std::string>("registered\n"),
                                       ignore_status);
  }
  has_all_nodes_ = missing_nodes.empty();
  if (has_all_nodes_) timer_.start(check_interval_);
  if (std::exchange(missing_nodes_, missing_nodes) != missing_nodes && !has_all_nodes_) {
    log_warning("object store: no data moves until nodes {} have reached the same bucket",
                fmt::format("{}", fmt::join(missing_nodes, ", ")));
  }
}

}  // namespace subspace
