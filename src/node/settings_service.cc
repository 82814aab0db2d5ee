#include "node/settings_service.h"

#include <algorithm>

#include "metadata/metadata_group.h"
#include "model/protocol.h"
#include "model/reply.h"
#include "node/settings_changes.h"
#include "operations/reply_collector.h"

namespace subspace {
namespace {

constexpr Duration kSettingsAttemptInterval = 50ms;
constexpr Duration kSettingsDecisionTimeout = 5s;

v1::Reply make_timeout_reply() {
  return make_error_reply(make_error(v1::OUTCOME_UNKNOWN,
                                     "the metadata group did not decide within {} ms",
                                     kSettingsDecisionTimeout / 1ms));
}

}  // namespace

struct SettingsService::Change {
  OperatorCommand command;
  MonotonicTime deadline;
  ReplyCallback on_reply;
  bool is_decided = false;
};

void SettingsService::change_settings(const OperatorCommand& command, ReplyCallback on_reply) {
  continue_change(std::make_shared<Change>(
      Change{command, node_.loop.get_time() + kSettingsDecisionTimeout, std::move(on_reply)}));
}

// Compares and swaps, until this node's topology shows the change.
void SettingsService::continue_change(const std::shared_ptr<Change>& change) {
  const internal::Topology& topology = *node_.topologies.find_topology();
  const OperatorCommand& command = change->command;
  const Duration time_left = change->deadline - node_.loop.get_time();
  const std::optional<NodeId> leader = node_.router.find_leader(get_metadata_group_id(topology));
  const bool is_read = command.request.change_settings().ByteSizeLong() == 0;
  // The clock and the topology of a node that has just started lag until it hears from a peer.
  if (!leader && !is_read) {
    if (time_left <= 0s) return change->on_reply(make_timeout_reply());
    return schedule_attempt(change);
  }
  const ClusterTime expiry_time =
      node_.clock.get_time() -
      std::chrono::ceil<Milliseconds>(kSettingsDecisionTimeout - time_left) -
      Milliseconds(topology.settings().request_retention_ms());
  const auto is_this_request = [&](const internal::OperatorRequestKey& key) {
    // The topology keeps its newest keys at any age, but an expired Idempotency-Key is reusable.
    const bool is_reusable = key.request_id() > kMaxSequentialRequestId &&
                             key.cluster_time() != 0 &&
                             ClusterTime(key.cluster_time()) < expiry_time;
    return key.client_id() == command.client_id && key.request_id() == command.request_id &&
           !is_reusable;
  };
  const uint64_t stored_version = topology.settings().settings_version();
  if (is_read || std::ranges::any_of(topology.settings_request_keys(), is_this_request)) {
    v1::Reply success;
    *success.mutable_operator_result()->mutable_settings() = topology.settings();
    // Stated also while it is zero, so that every copy of the result has it.
    success.mutable_operator_result()->mutable_settings()->set_settings_version(stored_version);
    change->is_decided = !is_read;
    return switch_shards(change, success);
  }
  if (std::ranges::any_of(topology.expired_settings_request_keys(), [&](const auto& key) {
        return key.client_id() == command.client_id && key.request_id() >= command.request_id;
      })) {
    return change->on_reply(make_error_reply(
        make_error(v1::OUTCOME_UNKNOWN, "the outcome of request_id {} is no longer recorded",
                   command.request_id)));
  }
  if (const v1::Settings& requested = command.request.change_settings().settings();
      requested.has_settings_version() && requested.settings_version() != stored_version) {
    return switch_shards(
        change, make_error_reply(make_error(
                    v1::STALE,
                    "settings_version {} differs from the universe's {}; read the settings again, "
                    "or send only those that change",
                    requested.settings_version(), stored_version)));
  }
  const StatusOr<v1::Settings> settings =
      merge_settings(topology.settings(), command.request.change_settings());
  if (!settings.ok()) {
    return switch_shards(change,
                         make_error_reply(make_error(v1::INVALID_ARGUMENT, "{}",
                                                     std::string(settings.status().message()))));
  }
  if (time_left <= 0s) return change->on_reply(make_timeout_reply());

  internal::ControlRequest request;
  internal::ReplaceSettings& replacement = *request.mutable_replace_settings();
  replacement.set_base_settings_version(topology.settings_version());
  *replacement.mutable_settings() = *settings;
  replacement.mutable_settings()->set_settings_version(stored_version + 1);
  replacement.mutable_request_key()->set_client_id(command.client_id);
  replacement.mutable_request_key()->set_request_id(command.request_id);
  replacement.mutable_request_key()->set_cluster_time(node_.clock.get_time().value);
  channel_.call_node(*leader, request, kSettingsDecisionTimeout,
                     tasks_.guard([this, change](const StatusOr<internal::ControlResult>& result) {
                       if (absl::IsResourceExhausted(result.status())) {
                         return change->on_reply(make_error_reply(make_error(
                             v1::RATE_LIMITED, "{}", std::string(result.status().message()))));
                       }
                       schedule_attempt(change);
                     }));
}

void SettingsService::schedule_attempt(const std::shared_ptr<Change>& change) {
  node_.loop.start_timer(kSettingsAttemptInterval,
                         tasks_.guard([this, change] { continue_change(change); }));
}

// Sends `reply` once all shards have this node's settings or newer ones. A change returns only when
// all shards have it, so this node has missed none unless all of them have newer ones.
void SettingsService::switch_shards(const std::shared_ptr<Change>& change, const v1::Reply& reply) {
  const internal::Topology& topology = *node_.topologies.find_topology();
  const SetSettingsCommand command{topology.settings_version(), topology.settings()};
  auto on_replies = [this, change, result = reply](const std::vector<v1::Reply>& replies) {
    bool is_outdated = !change->is_decided;
    for (const v1::Reply& shard_reply : replies) {
      if (shard_reply.error().has_outdated_settings()) continue;
      if (shard_reply.has_error()) return change->on_reply(shard_reply);
      is_outdated = false;
    }
    if (!is_outdated) return change->on_reply(result);
    if (node_.loop.get_time() < change->deadline) return schedule_attempt(change);
    change->on_reply(
        make_error_reply(make_error(v1::OUTCOME_UNKNOWN, "{}", kOutdatedSettingsMessage)));
  };
  const ReplyCollector collector(shards_.get_shard_count(), tasks_.guard(std::move(on_replies)));
  for (uint32_t index = 0; index < shards_.get_shard_count(); ++index) {
    auto on_reply = [change, reply, collect_reply = collector.make_callback(index)](
                        const v1::Reply& shard_reply) mutable {
      // A refusal needs only one shard without newer settings.
      if (reply.has_error() && !shard_reply.has_error())
        std::exchange(change->on_reply, [](const v1::Reply&) {})(reply);
      collect_reply(shard_reply);
    };
    shards_.run_command(ShardId(index), command, tasks_.guard(std::move(on_reply)));
  }
}

}  // namespace subspace
