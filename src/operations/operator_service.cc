#include "operations/operator_service.h"

#include "model/reply.h"
#include "operations/operator_access.h"

namespace subspace {
namespace {

// An invalid request may be as large as a frame.
constexpr size_t kMaxLoggedRequestBytes = size_t{64} << 10;
constexpr Duration kOutdatedSettingsRetryInterval = 50ms;

// The text format escapes strings, so a name cannot forge a log line.
std::string describe_request(const v1::OperatorRequest& request) {
  if (request.has_create_accounts()) {
    return fmt::format("create_accounts ({})", request.create_accounts().accounts_size());
  }
  if (request.has_create_vessels()) {
    return fmt::format("create_vessels ({})", request.create_vessels().vessels_size());
  }
  return request.ShortDebugString().substr(0, kMaxLoggedRequestBytes);
}

// Every write, and the reads of private data.
bool is_logged(const v1::OperatorRequest& request) {
  const v1::Channel& channel = request.read_chat().channel();
  return !OperatorReads::is_read(request) || request.has_export_account() ||
         channel.has_player_id() || channel.has_group_id();
}

}  // namespace

OperatorService::OperatorService(EventLoop& loop, const v1::Settings& settings, uint64_t cluster_id,
                                 const RequestValidator& validator, const ClusterClock& clock,
                                 ShardClient& shards, ViewService& views,
                                 const SubspaceDirectory& directory)
    : loop_(loop),
      settings_(settings),
      shards_(shards),
      validator_(validator),
      clock_(clock),
      reads_(loop, settings, cluster_id, clock, shards, views, directory),
      writes_(loop, settings, shards, views),
      tasks_(loop) {}

void OperatorService::execute_request(const Identity& caller, uint64_t client_id,
                                      uint64_t request_id, const v1::OperatorRequest& request,
                                      ReplyCallback on_reply) {
  if (is_logged(request)) {
    on_reply = [caller, action = describe_request(request),
                on_reply = std::move(on_reply)](const v1::Reply& reply) mutable {
      log_operator_action(caller, action,
                          reply.has_error() ? v1::ErrorCode_Name(reply.error().code()) : "done");
      on_reply(reply);
    };
  }
  validate_and_execute(caller,
                       std::make_shared<OperatorCommand>(OperatorCommand{
                           .client_id = client_id, .request_id = request_id, .request = request}),
                       loop_.get_time() + Milliseconds(settings_.request_timeout_ms()),
                       std::move(on_reply));
}

// Repeats while the deciding shard has newer settings than this node.
void OperatorService::validate_and_execute(const Identity& caller,
                                           const std::shared_ptr<const OperatorCommand>& original,
                                           MonotonicTime deadline, ReplyCallback on_reply) {
  const v1::OperatorRequest& request = original->request;
  // An earlier attempt may have taken effect under a higher limit, which only the shards know.
  Refusal validation_refusal = validator_.check_operator_request(request);
  if (validation_refusal &&
      (OperatorReads::is_read(request) || !validator_.is_valid_under_higher_limits(request))) {
    return on_reply(make_error_reply(*validation_refusal));
  }
  if (const Refusal refusal = check_operator_access(caller, request)) {
    return on_reply(make_error_reply(*refusal));
  }
  if (OperatorReads::is_read(request)) return reads_.execute_read(request, std::move(on_reply));
  OperatorCommand command = *original;
  command.receive_time = clock_.get_time();
  command.refusal = std::move(validation_refusal);
  command.settings_version = shards_.get_settings_version();
  if (request.has_change_settings()) return change_settings_(command, std::move(on_reply));
  writes_.execute_write(std::move(command), [this, caller, original, deadline,
                                             on_reply = std::move(on_reply)](
                                                const v1::Reply& reply) mutable {
    if (!reply.error().has_outdated_settings()) return on_reply(reply);
    if (loop_.get_time() >= deadline) {
      return on_reply(
          make_error_reply(make_error(v1::OUTCOME_UNKNOWN, "{}", kOutdatedSettingsMessage)));
    }
    auto retry = [this, caller, original, deadline, on_retried = std::move(on_reply)]() mutable {
      validate_and_execute(caller, original, deadline, std::move(on_retried));
    };
    loop_.start_timer(kOutdatedSettingsRetryInterval, tasks_.guard(std::move(retry)));
  });
}

}  // namespace subspace
