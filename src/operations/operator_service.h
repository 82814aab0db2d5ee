#pragma once

#include <cstdint>
#include <memory>

#include "auth/token.h"
#include "cluster/cluster_clock.h"
#include "model/validation.h"
#include "operations/operator_reads.h"
#include "operations/operator_writes.h"

namespace subspace {

// Serves operator requests from any node, for the client protocol and the HTTP API alike. The
// caller has verified the token. The constructor's arguments outlive it, and none of them
// may run a callback after it is destroyed.
class OperatorService {
 public:
  OperatorService(EventLoop& loop, const v1::Settings& settings, uint64_t cluster_id,
                  const RequestValidator& validator, const ClusterClock& clock, ShardClient& shards,
                  ViewService& views, const SubspaceDirectory& directory);

  // Executes ChangeSettings, which the metadata group decides. Set it before the first request.
  using SettingsHandler = Callback<void(const OperatorCommand&, ReplyCallback)>;
  void set_settings_handler(SettingsHandler handler) { change_settings_ = std::move(handler); }

  // A repeated (client_id, request_id) has one effect. `on_reply` gets operator_result or error,
  // possibly before this returns.
  void execute_request(const Identity& caller, uint64_t client_id, uint64_t request_id,
                       const v1::OperatorRequest& request, ReplyCallback on_reply);

 private:
  void validate_and_execute(const Identity& caller,
                            const std::shared_ptr<const OperatorCommand>& original,
                            MonotonicTime deadline, ReplyCallback on_reply);

  EventLoop& loop_;
  const v1::Settings& settings_;
  const ShardClient& shards_;
  const RequestValidator& validator_;
  const ClusterClock& clock_;
  OperatorReads reads_;
  OperatorWrites writes_;
  SettingsHandler change_settings_;
  TaskScope tasks_;
};

}  // namespace subspace
