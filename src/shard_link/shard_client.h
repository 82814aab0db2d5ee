#pragma once

#include <memory>
#include <vector>

#include "cluster/cluster_clock.h"
#include "cluster/peer_network.h"
#include "cluster/router.h"
#include "common/task_scope.h"
#include "common/timer.h"
#include "shard/chat/channel_key.h"
#include "shard/records/command.h"
#include "shard_link/listeners.h"
#include "shard_link/player_link.h"

namespace subspace {

struct ShardClientContext;

// A loop's end of the shard links. It attaches to the leader of every shard, and after a failure
// attaches again and resends what is unanswered, in order. One per loop; it
// registers Service::kShardClient. The arguments of the constructor outlive it. Callbacks that are
// pending when it is destroyed never run.
class ShardClient : private PeerHandler {
 public:
  ShardClient(EventLoop& loop, PeerNetwork& network, Router& router, const v1::Settings& settings);
  ~ShardClient() override;

  // For a node that leads no shard; see UpdateBatcher. `clock` outlives this client.
  // `on_batch`, which may be null, runs at the time of each batch.
  void enable_update_batching(const ClusterClock& clock, Duration round_interval, Task on_batch);

  // Call it whenever the constructor's `settings` have changed, before the next command.
  void set_settings_version(uint64_t version);
  std::optional<uint64_t> get_settings_version() const;

  // `listener` outlives the link.
  std::unique_ptr<PlayerLink> log_in(const LoginParameters& login, PlayerListener& listener);

  // At most one subscription per channel. Checks no permission.
  void subscribe(const v1::Channel& channel, ChannelListener& listener);
  // How many connections share the subscription to `channel`; at first 1.
  void set_reader_count(const v1::Channel& channel, uint32_t reader_count);
  void unsubscribe(const v1::Channel& channel);

  // Only on a node's main loop: leaders report to no other. Set it before the loop runs again after
  // construction.
  void set_directory_listener(DirectoryListener* listener);

  // Queries reflect everything acknowledged before the call, and check no permission. They are
  // retried for request_timeout_ms and then answer UNAVAILABLE. Reply.request_id is zero.

  // Reply.clock, or NOT_FOUND.
  void read_player_clock(PlayerId player, ReplyCallback on_reply);
  // Reply.operator_result.account, or NOT_FOUND.
  void read_account(PlayerId player, ReplyCallback on_reply);
  // Reply.chat. A channel that nobody has used has sequence zero.
  void read_chat(const v1::ReadChat& request, ReplyCallback on_reply);
  // Reply.chat: a page of the messages that `sender` sent to channels of `shard`. `cursor` is zero
  // for the first page. Reply.chat.sequence is the cursor of the next page, or zero after the last.
  void read_sent_messages(ShardId shard, PlayerId sender, uint64_t cursor, ReplyCallback on_reply);
  // Reply.operator_result.universe_status, for this shard alone.
  void read_shard_status(ShardId shard, ReplyCallback on_reply,
                         const v1::GetUniverseStatus& request = {});
  // Reply.operator_result.events, as EventStreamRead fills it. Its next_cursor is the shard's
  // newest serial in decimal.
  void read_events(ShardId shard, uint64_t after_serial, uint32_t limit, ReplyCallback on_reply);
  // Reply.operator_result.versions: one for each of `times`, with only its real_time_ms.
  void read_real_times(ShardId shard, std::vector<ClusterTime> times, ReplyCallback on_reply);
  // Reply.operator_result, from describe_account_sample().
  void read_account_sample(ShardId shard, bool includes_inactive, ReplyCallback on_reply);

  // Reply.operator_result or a refusal. Retried for request_timeout_ms, then OUTCOME_UNKNOWN.
  void run_operator_command(ShardId shard, const OperatorCommand& command, ReplyCallback on_reply);

  // The same for a command of a coordinator. The reply to one about the cleanup floor has the
  // resulting time in Reply.operator_result.universe_status.cleanup_floor.
  void run_command(ShardId shard, const Command& command, ReplyCallback on_reply);

  uint32_t get_shard_count() const { return connections_.size(); }
  // Advances with every entry while this node has a player on `shard`, otherwise every 250 ms.
  ClusterTime get_log_time(ShardId shard) const;
  // How long ago get_log_time() last advanced, or this client was constructed.
  Duration get_time_since_progress(ShardId shard) const;
  bool is_attached(ShardId shard) const;
  // True for a moment after a reachable leader has been replaced or has detached this gateway.
  bool is_changing_leader(ShardId shard) const;
  // Of all commands and queries, including those of players who have left.
  size_t count_unanswered_bytes() const;

 private:
  bool on_message(Endpoint sender, std::string_view message) override;
  void on_link_up(NodeId peer) override;
  void on_link_down(NodeId peer) override;

  void tick_connections();
  void report_directory_expiry() const;
  ShardConnection& get_connection(ShardId shard) const;
  ShardConnection& get_connection(Slot slot) const;

  std::unique_ptr<ShardClientContext> context_;
  std::vector<std::unique_ptr<ShardConnection>> connections_;
  // As of the last set_settings_version().
  std::optional<uint32_t> max_payload_bytes_;
  Timer tick_timer_;
  TaskScope tasks_;
};

}  // namespace subspace
