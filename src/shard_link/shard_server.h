#pragma once

#include <map>
#include <memory>
#include <optional>

#include "common/timer.h"
#include "replication/state_machine.h"
#include "shard_link/shard_server_context.h"

namespace subspace {

class ShardLeader;

// A data node's end of the shard links. It creates the node's shard state machines and passes peer
// messages to those that lead. It registers Service::kShardServer and kMailbox, is used on the
// event loop, and must outlive the ReplicaHost.
class ShardServer : private PeerHandler {
 public:
  explicit ShardServer(const ShardServerDependencies& dependencies,
                       const ShardServerOptions& options = {});
  ~ShardServer() override;

  // For the groups below Settings.shard_count.
  StateMachineLoader make_loader(const v1::Settings& founding_settings, uint64_t epoch,
                                 bool separates_login_ids = true);
  void set_settings_version(uint64_t version) { context_.settings_version = version; }
  // Empty unless this node leads `shard`.
  std::optional<ShardLoad> find_load(ShardId shard) const;
  size_t get_queued_proposal_bytes() const { return context_.queued_proposal_bytes; }

 private:
  bool on_message(Endpoint sender, std::string_view message) override;
  void on_link_down(NodeId peer) override;

  class MailboxHandler : public PeerHandler {
   public:
    explicit MailboxHandler(ShardServer& server) : server_(server) {}
    bool on_message(Endpoint sender, std::string_view message) override;

   private:
    ShardServer& server_;
  };

  ShardLeader* find_leader(ShardId shard) const;
  void tick_leaders();

  ShardServerContext context_;
  std::map<ShardId, std::unique_ptr<ShardLeader>> leaders_;
  MailboxHandler mailbox_handler_{*this};
  uint64_t tick_count_ = 0;
  Timer tick_timer_;
};

}  // namespace subspace
