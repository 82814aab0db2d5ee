#pragma once

#include <map>

#include "common/task_scope.h"
#include "operations/reply_collector.h"
#include "shard_link/shard_client.h"
#include "view/view_service.h"

namespace subspace {

// Splits an operator request that changes the universe into one command per shard.
class OperatorWrites {
 public:
  OperatorWrites(EventLoop& loop, const v1::Settings& settings, ShardClient& shards,
                 ViewService& views)
      : shard_count_(settings.shard_count()), shards_(shards), views_(views), scope_(loop) {}

  void execute_write(OperatorCommand command, ReplyCallback on_reply);

 private:
  using RequestsByShard = std::map<ShardId, v1::OperatorRequest>;

  void create_accounts(OperatorCommand command, ReplyCallback on_reply);
  void create_vessels(OperatorCommand command, ReplyCallback on_reply);
  void reply_after_checkpoints(v1::Reply reply, ReplyCallback on_reply);
  void set_event(OperatorCommand command, ReplyCallback on_reply);
  void erase_account(OperatorCommand command, ReplyCallback on_reply);
  void relaunch_vessel(OperatorCommand command, ReplyCallback on_reply);
  void relaunch_from_host(OperatorCommand command, ReplyCallback on_reply);
  void relaunch_from_host_history(VesselId host, v1::VesselVersion candidate,
                                  OperatorCommand command, ReplyCallback on_reply);
  void relaunch_with_definition(OperatorCommand command, ReplyCallback on_reply);

  void run_on_slot(Slot slot, const OperatorCommand& command, ReplyCallback on_reply);
  void run_on_shards(OperatorCommand command, RequestsByShard parts,
                     ReplyCollector::DoneCallback on_done);
  // The other parts follow the decision on the first.
  void run_after_first_shard(OperatorCommand command, RequestsByShard parts,
                             ReplyCollector::DoneCallback on_done);
  RequestsByShard copy_to_all_shards(const v1::OperatorRequest& request) const;

  const uint32_t shard_count_;
  ShardClient& shards_;
  ViewService& views_;
  TaskScope scope_;
};

}  // namespace subspace
