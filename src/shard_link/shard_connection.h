#pragma once

#include <optional>
#include <vector>

#include "cluster/router.h"
#include "common/task_scope.h"
#include "shard/records/command.h"
#include "shard_link/call_queue.h"
#include "shard_link/channel_subscriptions.h"
#include "shard_link/player_registry.h"
#include "shard_link/population.h"
#include "shard_link/update_batcher.h"

namespace subspace {

// What the connections of one ShardClient share.
struct ShardClientContext {
  EventLoop& loop;
  PeerNetwork& network;
  Router& router;
  const v1::Settings& settings;
  uint64_t gateway_id = 0;
  DirectoryListener* directory_listener = nullptr;
  // Null on a data node.
  std::unique_ptr<UpdateBatcher> update_batcher = nullptr;
  // The version of `settings`, if known.
  std::optional<uint64_t> settings_version = std::nullopt;
};

// A gateway's link to one shard, over a succession of attachments to its leaders.
class ShardConnection {
 public:
  ShardConnection(const ShardClientContext& context, ShardId shard);

  ShardId get_shard() const { return shard_; }
  const v1::Settings& get_settings() const { return context_.settings; }
  std::optional<uint64_t> get_settings_version() const { return context_.settings_version; }
  EventLoop& get_loop() const { return context_.loop; }
  PlayerRegistry& get_players() { return players_; }
  const ShardCallQueue& get_calls() const { return calls_; }
  size_t get_unanswered_bytes() const { return calls_.get_encoded_bytes(); }
  bool is_attached() const { return is_attached_; }
  bool is_changing_leader() const { return context_.loop.get_time() < transfer_deadline_; }
  MonotonicTime get_progress_time() const { return progress_time_; }

  // Fills in the submit time of `call`.
  CallId submit_command(const Command& command, ShardCall call);
  void submit_update(UpdateCommand command, PayloadPatcher& patcher, MonotonicTime now);
  void send_deferred_updates();
  void submit_query(const link::Query& query, ReplyCallback on_reply);
  void abandon_call(CallId call);
  bool send_if_attached(const link::GatewayMessage& message);

  void subscribe(const v1::Channel& channel, ChannelListener& listener);
  void set_reader_count(const v1::Channel& channel, uint32_t reader_count);
  void unsubscribe(const v1::Channel& channel);

  void handle_frame(NodeId sender, link::FrameReader& frame);
  void handle_link_down(NodeId peer);
  // Attaches to the node that the router names, unless it is the current one.
  void follow_leader();
  // Drives timeouts and retries.
  void tick();

 private:
  CallId add_call(ShardCall call, std::string encoded);
  void schedule_flush();
  void write_window_probe();
  void leave_former_leader();
  void drop_attachment();

  void handle_message(link::LeaderMessage& message);
  void complete_attachment(const link::Attached& snapshot);
  void note_progress(const link::Progress& progress);
  void prefetch_callers(CallId first_call);
  void accept_reply(CallId id, v1::Reply& reply);
  // `is_new_update` means that the call itself has appended a version, without waiting.
  void finish_call(CallId id, v1::Reply& reply, bool is_new_update = false);
  void expire_call(CallId id);
  void apply_population_change(const link::PopulationChange& change);
  void report_events(const EventsByName& events) const;
  void report_latest_start(const link::LatestStart& start) const;

  const ShardClientContext& context_;
  ShardId shard_;

  // Present from the Attach message on.
  std::optional<link::FrameWriter> writer_;
  bool is_attached_ = false;
  bool is_flush_scheduled_ = false;
  bool has_deferred_updates_ = false;
  uint64_t attachment_number_ = 0;
  MonotonicTime attach_deadline_;
  MonotonicTime transfer_deadline_ = MonotonicTime::min();
  MonotonicTime progress_time_;
  // When the current frame or tick began, so that each reply need not read the clock.
  MonotonicTime reply_time_;

  ShardCallQueue calls_;
  // Zero unless a window probe is unanswered.
  uint64_t probe_number_ = 0;
  CallId first_unprefetched_call_;
  std::vector<CallId> calls_to_retry_;
  PlayerRegistry players_;
  ChannelSubscriptions subscriptions_;
  link::PopulationMap population_;
  // The log time of the last report of that population.
  ClusterTime directory_time_;
  // Reused, so that acknowledging an update allocates nothing.
  v1::Reply update_reply_;
  std::string payload_patch_;
  TaskScope tasks_;
};

}  // namespace subspace
