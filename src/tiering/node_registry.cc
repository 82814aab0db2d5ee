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

NodeRegistry::NodeRegistry(EventLoop& loop, ClusterBucket& bucket,
                           ColdTierDependencies& dependencies, Duration check_interval)
    : loop_(loop),
      bucket_(bucket),
      local_node_(dependencies.local_node),
      list_nodes_(std::move(dependencies.list_nodes)),
      find_remote_object_(std::move(dependencies.find_remote_object)),
      store_shared_location_(std::move(dependencies.store_shared_location)),
      check_interval_(check_interval),
      is_bucket_shared_(bucket.is_configured() &&
                        bucket.get_location() == dependencies.shared_location),
      timer_(loop, [this] { start_check_if_due(); }),
      scope_(loop) {
  if (bucket.is_configured()) timer_.start(0ms);
}

bool NodeRegistry::has_all_nodes() const {
  return is_registered_ && std::ranges::all_of(list_nodes_().boot_ids, [this](const auto& process) {
           if (process.second == 0) return is_bucket_shared_ && process.first != local_node_;
           const auto confirmed = confirmed_boot_ids_.find(process.first);
           return confirmed != confirmed_boot_ids_.end() && process.second == confirmed->second;
         });
}

void NodeRegistry::record_shared_location() {
  const auto is_confirmed = [this](const auto& process) {
    return confirmed_boot_ids_.contains(process.first);
  };
  if (is_bucket_shared_ || !std::ranges::all_of(list_nodes_().boot_ids, is_confirmed)) return;
  is_bucket_shared_ = true;
  store_shared_location_(bucket_.get_location());
}

void NodeRegistry::confirm_object(const std::string& name, Callback<void(Status)> on_done) {
  struct Progress {
    Callback<void(Status)> on_done;
    std::vector<Status> answers;
  };
  const std::map<NodeId, uint64_t> boot_ids = list_nodes_().boot_ids;
  if (boot_ids.empty()) return on_done(absl::OkStatus());
  const auto on_answer =
      [this, name, node_count = boot_ids.size(),
       progress = std::make_shared<Progress>(Progress{std::move(on_done)})](const Status& answer) {
        std::vector<Status>& answers = progress->answers;
        answers.push_back(answer);
        if (answers.size() < node_count) return;
        const auto refusal = std::ranges::find_if(answers, absl::IsNotFound);
        if (refusal != answers.end()) return progress->on_done(*refusal);
        const size_t found_count = std::ranges::count(answers, absl::OkStatus());
        if (2 * found_count > node_count && has_all_nodes())
          return progress->on_done(absl::OkStatus());
        progress->on_done(absl::UnavailableError(
            fmt::format("object {} is not confirmed; {} of {} data nodes have found it", name,
                        found_count, node_count)));
      };
  for (const auto& [node, boot_id] : boot_ids) find_on_node(node, name, on_answer);
}

// This node has found `name` already.
void NodeRegistry::find_on_node(NodeId node, const std::string& name,
                                Callback<void(Status)> on_done) {
  if (node == local_node_) return on_done(absl::OkStatus());
  auto on_answer = [this, node, name, on_done = std::move(on_done)](Status status) mutable {
    if (absl::IsNotFound(status)) {
      status =
          absl::NotFoundError(fmt::format("node {} lacks object {}, so its object_store.url names "
                                          "another bucket than that of node {}",
                                          node, name, local_node_));
      bucket_.record_failure(status);
    }
    on_done(status);
  };
  find_remote_object_(node, name, scope_.guard(std::move(on_answer)));
}

void NodeRegistry::confirm_node(NodeId node, uint64_t boot_id, const std::string& local_name) {
  const auto confirmed = confirmed_boot_ids_.find(node);
  if (confirmed != confirmed_boot_ids_.end() && confirmed->second == boot_id) return;
  find_on_node(node, local_name, [this, node, boot_id](const Status& status) {
    if (!status.ok()) return;
    confirmed_boot_ids_[node] = boot_id;
    record_shared_location();
  });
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
  is_registered_ = false;
  check_time_ = loop_.get_time();
  timer_.start(std::min(check_interval_, kRegistrationRetryDelay));
  if (!names.ok()) return;
  // The bucket logs a failure, and the next check repeats the request.
  const auto ignore_status = [](const Status& /*status*/) {};
  auto [boot_ids, removed_nodes] = list_nodes_();
  const auto local_boot = boot_ids.find(local_node_);
  // Another process may have taken the node id, and its registration must stay.
  if (local_boot != boot_ids.end() && local_boot->second == 0) return;
  const std::string local_name =
      local_boot == boot_ids.end() ? "" : make_registration_name(local_node_, local_boot->second);
  // A process without any link cannot learn that it was replaced.
  const bool is_isolated =
      boot_ids.size() > 1 && std::ranges::all_of(boot_ids, [this](const auto& process) {
        return process.first == local_node_ || process.second == 0;
      });
  for (const std::string& name : *names) {
    const NodeId node = parse_registered_node(name);
    if (node == local_node_ ? name != local_name && !is_isolated
                            : std::ranges::count(removed_nodes, node) != 0)
      bucket_.delete_object(name, ignore_status);
  }
  if (!local_name.empty() && !names->contains(local_name)) {
    return bucket_.put_verified_object(
        local_name, std::make_shared<const std::string>("registered\n"), ignore_status);
  }
  is_registered_ = true;
  record_shared_location();
  std::vector<NodeId> missing_nodes;
  for (const auto& [node, boot_id] : boot_ids) {
    if (boot_id == 0) {
      if (!is_bucket_shared_) missing_nodes.push_back(node);
    } else if (names->contains(make_registration_name(node, boot_id))) {
      confirm_node(node, boot_id, local_name);
    } else {
      missing_nodes.push_back(node);
      if (confirmed_boot_ids_.contains(node)) confirmed_boot_ids_[node] = 0;
    }
  }
  if (std::exchange(missing_nodes_, missing_nodes) != missing_nodes && !missing_nodes.empty()) {
    log_warning("object store: no data moves until nodes {} have reached the same bucket",
                fmt::format("{}", fmt::join(missing_nodes, ", ")));
  }
}

}  // namespace subspace
