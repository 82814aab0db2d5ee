#include "shard_link/shard_leader.h"

#include "common/overloaded.h"
#include "common/path_counter.h"
#include "shard/chat/channel_key.h"
#include "shard_link/shard_tiering.h"

namespace subspace {
namespace {

constexpr uint64_t kTicksPerMailboxTick = 100ms / ShardLeader::kTickInterval;
constexpr uint64_t kTicksPerLoginScan = 250ms / ShardLeader::kTickInterval;
constexpr size_t kLoginScansPerSecond = 1s / ShardLeader::kTickInterval / kTicksPerLoginScan;

}  // namespace

ShardLeader::ShardLeader(const ShardServerContext& context, Shard& shard, Replica& replica,
                         const link::Progress& progress)
    : context_(context),
      shard_(shard),
      replica_(replica),
      progress_(progress),
      proposals_(replica, context.queued_proposal_bytes, context.options.max_proposal_queue_bytes),
      attachments_(context.network, shard, progress, context.options.broadcast_reader_count),
      login_monitor_(shard, attachments_, proposals_),
      real_time_publisher_(context, shard, proposals_),
      queries_(context, shard, replica, attachments_, [this] { schedule_flush(); }),
      mailbox_transport_(context, shard.get_mailboxes(), proposals_),
      tasks_(context.loop) {
  shard.set_listener(&attachments_);
  real_time_publisher_.publish_offset();
  propose_newer_settings();
  if (shard.get_context().shard == ShardId(0)) {
    floor_coordinator_.emplace(context);
    reference_coordinator_.emplace(context.loop, context.client);
  }
  if (context.history.get_cold_tier().has_object_store()) {
    tiering_ = std::make_unique<ShardTiering>(context, shard, proposals_);
  }
  scan_logins();
  mailbox_transport_.tick();
}

ShardLeader::~ShardLeader() {
  shard_.set_listener(nullptr);
  attachments_.detach_all_gateways();
}

bool ShardLeader::handle_frame(Endpoint sender, link::FrameReader& frame) {
  link::GatewayMessage message;
  while (frame.read_message(message)) {
    if (const auto* attach = std::get_if<link::Attach>(&message)) {
      attach_gateway(sender, frame.get_header(), *attach);
    } else if (Attachment* attachment = attachments_.find_attachment(frame.get_header())) {
      if (!handle_message(*attachment, message)) return false;
    } else {
      // An earlier command of this attachment may have been dropped, so none may follow it.
      send_detach(context_.network, sender, frame.get_header());
      break;
    }
  }
  return !frame.has_failed();
}

void ShardLeader::attach_gateway(Endpoint sender, const link::Header& header,
                                 const link::Attach& request) {
  if (progress_.index < request.min_index) {
    SUBSPACE_COUNT_PATH("attachment_to_stale_leader_refused");
    send_detach(context_.network, sender, header);
    return;
  }
  attachments_.attach_gateway(sender, header, request);
  schedule_flush();
}

bool ShardLeader::handle_message(Attachment& attachment, const link::GatewayMessage& message) {
  const uint64_t gateway_id = attachment.writer.get_header().gateway_id;
  bool is_well_formed = true;
  const Overloaded handlers{
      [&](const link::Propose& propose) {
        // In the log, an undecodable command would stop every replica.
        is_well_formed = is_decodable_command(propose.encoded_command);
        if (!is_well_formed || attachment.has_dropped_command) return;
        if (proposals_.propose_command(propose.encoded_command)) return;
        SUBSPACE_COUNT_PATH("proposal_queue_full");
        attachment.has_dropped_command = true;
      },
      [&](const link::QueryCall& call) {
        link::Query query;
        is_well_formed = decode_record(call.encoded_query, query);
        if (is_well_formed) queries_.start_query({gateway_id, call.call_number}, std::move(query));
      },
      [&](const link::ReleaseClaim& release) {
        attachments_.release_claim(attachment, release.login_id);
      },
      [&](const link::Subscribe& request) {
        attachments_.subscribe(attachment, request);
        propose_channel_limit(request.channel);
        schedule_flush();
      },
      [&](const link::SetReaderCount& request) {
        attachment.readers.set_count(make_channel_key(request.channel), request.reader_count);
        propose_channel_limit(request.channel);
      },
      [&](const link::Detach&) { attachments_.detach_gateway(gateway_id); },
      [&](const link::Attach&) { is_well_formed = false; }};
  std::visit(handlers, message);
  return is_well_formed;
}

bool ShardLeader::handle_delivery(std::string_view encoded_command) {
  return mailbox_transport_.receive_delivery(encoded_command);
}

void ShardLeader::schedule_flush() {
  if (std::exchange(is_flush_scheduled_, true)) return;
  tasks_.post([this] {
    is_flush_scheduled_ = false;
    for (const PlayerId sender : attachments_.take_redacted_senders()) {
      queries_.announce_redactions(sender);
    }
    for (const v1::Channel& channel : attachments_.take_channels_with_stale_limits()) {
      propose_channel_limit(channel);
    }
    attachments_.send_frames(false);
    mailbox_transport_.send_new_messages();
    proposals_.propose_queued_commands();
  });
}

void ShardLeader::tick(uint64_t tick_count) {
  proposals_.propose_queued_commands();
  if (tick_count % kTicksPerMailboxTick == 0) mailbox_transport_.tick();
  if (tick_count % kTicksPerLoginScan == 0) {
    real_time_publisher_.publish_offset();
    scan_logins();
    propose_newer_settings();
    attachments_.send_frames(true);
    // A gateway that is detached sooner misses the replies to its queued commands, and resends all.
    if (proposals_.is_empty()) attachments_.detach_gateways_with_dropped_commands();
  }
}

void ShardLeader::propose_newer_settings() {
  if (context_.settings_version <= shard_.get_settings_version()) return;
  proposals_.propose_command(
      encode_command({}, SetSettingsCommand{context_.settings_version, context_.settings}));
}

void ShardLeader::propose_channel_limit(const v1::Channel& channel) {
  const uint32_t limit =
      attachments_.is_broadcast(channel) ? context_.options.max_broadcasts_per_second : 0;
  const std::string key = make_channel_key(channel);
  const auto proposed = proposed_channel_limits_.find(key);
  const uint32_t latest_limit =
      proposed != proposed_channel_limits_.end()
          ? proposed->second
          : shard_.get_chat().get_channel(channel).max_messages_per_second;
  if (limit != latest_limit &&
      proposals_.propose_command(encode_command({}, LimitChannelCommand{channel, limit})))
    proposed_channel_limits_[key] = limit;
}

void ShardLeader::scan_logins() {
  login_monitor_.end_unclaimed_logins();
  load_ = {attachments_.publish_population(),
           proposals_.take_command_count() * kLoginScansPerSecond};
  replica_.set_idle_interval(load_.player_count > 0 ? context_.options.idle_interval_with_players
                                                    : context_.options.idle_interval);
}

}  // namespace subspace
