#pragma once

#include <memory>
#include <optional>

#include "shard_link/dictionary_trainer.h"
#include "shard_link/floor_coordinator.h"
#include "shard_link/login_monitor.h"
#include "shard_link/mailbox_transport.h"
#include "shard_link/query_service.h"
#include "shard_link/real_time_publisher.h"
#include "shard_link/reference_coordinator.h"

namespace subspace {

class ShardTiering;

// Everything that a replica does only as leader. It exists for one term, and holds only soft state:
// destroying it detaches the gateways, which resend to the next leader.
class ShardLeader {
 public:
  static constexpr Duration kTickInterval = 50ms;

  ShardLeader(const ShardServerContext& context, Shard& shard, Replica& replica,
              const link::Progress& progress);
  ShardLeader(const ShardLeader&) = delete;
  ShardLeader& operator=(const ShardLeader&) = delete;
  ~ShardLeader();

  // Both return false for malformed input.
  bool handle_frame(Endpoint sender, link::FrameReader& frame);
  bool handle_delivery(std::string_view encoded_command);

  void handle_link_down(NodeId peer) { attachments_.forget_node(peer); }
  // Sends the output of all entries and queries of this loop iteration, at its end.
  void schedule_flush();
  // All leaders of a node get the same `tick_count`, so their periodic messages share frames.
  void tick(uint64_t tick_count);
  const ShardLoad& get_load() const { return load_; }

 private:
  void attach_gateway(Endpoint sender, const link::Header& header, const link::Attach& request);
  bool handle_message(Attachment& attachment, const link::GatewayMessage& message);
  void propose_newer_settings();
  // Reader counts are soft state, so the limit that follows from them goes through the log.
  void propose_channel_limit(const v1::Channel& channel);
  void scan_logins();

  const ShardServerContext& context_;
  Shard& shard_;
  Replica& replica_;
  const link::Progress& progress_;
  ProposalQueue proposals_;
  AttachmentSet attachments_;
  LoginMonitor login_monitor_;
  RealTimePublisher real_time_publisher_;
  QueryService queries_;
  MailboxTransport mailbox_transport_;
  std::optional<FloorCoordinator> floor_coordinator_;
  std::optional<ReferenceCoordinator> reference_coordinator_;
  DictionaryTrainer dictionary_trainer_{context_, shard_.get_context().shard, proposals_};
  // Null without an object store.
  std::unique_ptr<ShardTiering> tiering_;
  ShardLoad load_;
  // By channel key. The latest may not have been applied yet.
  HashMap<std::string, uint32_t> proposed_channel_limits_;
  bool is_flush_scheduled_ = false;
  TaskScope tasks_;
};

}  // namespace subspace
