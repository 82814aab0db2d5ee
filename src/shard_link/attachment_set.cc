#include "shard_link/attachment_set.h"

#include "shard/chat/channel_key.h"

namespace subspace {
namespace {

// The notices of an erasure follow its entry, as the leader reads the sender's messages.
constexpr Milliseconds kMaxAnnouncementDelay = 30s;
// Below ShardServerOptions::idle_interval_with_players, by the jitter of a round.
constexpr Milliseconds kMinProgressInterval = 14ms;

link::PlayerState make_player_state(uint64_t login_id, const Account& account) {
  const std::set<GroupId>& groups = account.get_lists().groups;
  return {login_id, account.clock, {groups.begin(), groups.end()}};
}

}  // namespace

void send_detach(PeerNetwork& network, Endpoint gateway, const link::Header& header) {
  link::FrameWriter writer(network, gateway, Service::kShardClient, header);
  writer.append_leader_message(link::Detach{});
  writer.send_frame();
}

AttachmentSet::AttachmentSet(PeerNetwork& network, const Shard& shard,
                             const link::Progress& progress, size_t broadcast_reader_count)
    : network_(network),
      shard_(shard),
      progress_(progress),
      broadcast_reader_count_(broadcast_reader_count) {
  const PlayerTables& players = shard.get_players();
  players.sessions.visit_records([&](PlayerId player, const SessionState& session) {
    if (session.login)
      population_.set_clock(session.login->login_id, players.accounts.get(player).clock);
  });
}

void AttachmentSet::attach_gateway(Endpoint gateway, const link::Header& header,
                                   const link::Attach& request) {
  std::unique_ptr<Attachment>& entry = attachments_by_gateway_[header.gateway_id];
  entry.reset(new Attachment{
      {network_, gateway, Service::kShardClient, header}, progress_, ReaderCounts(reader_totals_)});
  Attachment& attachment = *entry;
  link::Attached snapshot{.progress = progress_};
  if (gateway.loop == kMainLoop) {
    const link::PopulationMap& population = population_.get_population();
    snapshot.population = {population.begin(), population.end()};
    snapshot.events = shard_.get_events();
    snapshot.latest_start = {shard_.get_reference().get_latest_start()};
    snapshot.departure_times = shard_.get_clocks().get_departure_times(request.directory_time);
  }
  const PlayerTables& players = shard_.get_players();
  for (const link::Claim& claim : request.claims) {
    const Account* account = players.accounts.find(claim.player);
    if (players.has_connection(claim.player, claim.login_id)) {
      attachment.claimed_login_ids.insert(claim.login_id);
      snapshot.players.push_back(make_player_state(claim.login_id, *account));
    } else {
      snapshot.fences.push_back(
          {claim.login_id, explain_fence(account, claim.client_id, shard_.get_context().settings)});
    }
  }
  attachment.writer.append_leader_message(std::move(snapshot));
  has_lost_claims_ = true;
}

Attachment* AttachmentSet::find_attachment(const link::Header& header) {
  const auto entry = attachments_by_gateway_.find(header.gateway_id);
  const bool is_current =
      entry != attachments_by_gateway_.end() && entry->second->writer.get_header() == header;
  return is_current ? entry->second.get() : nullptr;
}

void AttachmentSet::detach_gateway(uint64_t gateway_id) {
  const auto entry = attachments_by_gateway_.find(gateway_id);
  if (entry == attachments_by_gateway_.end()) return;
  entry->second->writer.append_leader_message(link::Detach{});
  entry->second->writer.send_frame();
  attachments_by_gateway_.erase(entry);
  has_lost_claims_ = true;
}

void AttachmentSet::detach_gateways_with_dropped_commands() {
  std::vector<uint64_t> gateway_ids;
  for (const auto& [gateway_id, attachment] : attachments_by_gateway_) {
    if (attachment->has_dropped_command) gateway_ids.push_back(gateway_id);
  }
  for (const uint64_t gateway_id : gateway_ids) detach_gateway(gateway_id);
}

void AttachmentSet::detach_all_gateways() {
  while (!attachments_by_gateway_.empty()) detach_gateway(attachments_by_gateway_.begin()->first);
}

void AttachmentSet::forget_node(NodeId node) {
  has_lost_claims_ = true;
  for (auto entry = attachments_by_gateway_.begin(); entry != attachments_by_gateway_.end();) {
    entry = entry->second->writer.get_peer().node == node ? attachments_by_gateway_.erase(entry)
                                                          : entry + 1;
  }
}

void AttachmentSet::subscribe(Attachment& attachment, const link::Subscribe& request) {
  attachment.readers.set_count(make_channel_key(request.channel), request.reader_count);
  const ChannelState& channel = shard_.get_chat().get_channel(request.channel);
  append_message(attachment, link::Subscribed{request.channel, channel.newest_sequence});
  for (const ChannelState::RedactionNotice& notice : channel.recent_redactions) {
    if (request.resume_time && notice.time >= *request.resume_time) {
      append_message(attachment,
                     link::ChannelMessage{make_redaction_notice(request.channel, notice.sequence)});
    }
  }
  if (!request.resume_time) return;
  for (const auto& [sender, time] : shard_.get_chat().get_recent_sender_redactions()) {
    if (time + kMaxAnnouncementDelay >= *request.resume_time) on_sender_redacted(sender);
  }
}

bool AttachmentSet::is_broadcast(const v1::Channel& channel) const {
  const auto entry = reader_totals_.find(make_channel_key(channel));
  return entry != reader_totals_.end() && entry->second > broadcast_reader_count_;
}

bool AttachmentSet::is_claimed(const Login& login) const {
  const auto entry = attachments_by_gateway_.find(login.origin.gateway_id);
  return entry != attachments_by_gateway_.end() &&
         entry->second->claimed_login_ids.contains(login.login_id);
}

void AttachmentSet::release_claim(Attachment& attachment, uint64_t login_id) {
  has_lost_claims_ |= attachment.claimed_login_ids.erase(login_id) > 0;
}

size_t AttachmentSet::publish_population() {
  link::PopulationChange change = population_.update_counts(shard_.get_context().now);
  // A subspace that was entered and left between two reports must become a sync target too.
  for (const SubspaceId subspace : std::exchange(departed_subspaces_, {})) {
    if (!population_.get_population().contains(subspace)) change.counts[subspace] = 0;
  }
  if (!change.counts.empty()) publish_to_directories(std::move(change));
  return population_.get_login_count();
}

void AttachmentSet::send_frames(bool includes_idle_gateways) {
  for (auto& [gateway_id, attachment] : attachments_by_gateway_) {
    const bool is_due = progress_.time - attachment->reported_progress.time >= kMinProgressInterval;
    if (includes_idle_gateways || (is_due && !attachment->claimed_login_ids.empty()))
      report_progress(*attachment);
    attachment->writer.send_frame();
  }
}

void AttachmentSet::on_reply(const Origin& origin, const v1::Reply& reply) {
  append_message(origin, link::CallReply{origin.call_number, reply});
}

void AttachmentSet::on_update_applied(const Origin& origin, uint64_t sequence) {
  append_message(origin, link::UpdateApplied{origin.call_number, sequence});
}

void AttachmentSet::on_login_granted(PlayerId player, const Login& login, const Account& account) {
  link::LoginGranted grant{login.origin.call_number, make_player_state(login.login_id, account)};
  grant.budgets = shard_.get_budgets().get_state(player);
  grant.welcome.set_player_id(player.value);
  grant.welcome.set_login_id(login.login_id);
  grant.first_login_id = login.first_login_id;
  grant.welcome.set_was_advanced(login.was_advanced);
  grant.welcome.set_is_service(account.is_service);
  if (Attachment* attachment = append_message(login.origin, std::move(grant))) {
    attachment->claimed_login_ids.insert(login.login_id);
  } else {
    has_lost_claims_ = true;
  }
  population_.set_clock(login.login_id, account.clock);
}

void AttachmentSet::on_connection_fenced(const Login& login, const v1::Error& error) {
  if (Attachment* attachment = append_message(login.origin, link::Fence{login.login_id, error})) {
    attachment->claimed_login_ids.erase(login.login_id);
  }
  population_.erase_login(login.login_id);
}

void AttachmentSet::on_account_changed(const Login& login, const Account& account) {
  append_message(login.origin, make_player_state(login.login_id, account));
  population_.set_clock(login.login_id, account.clock);
}

void AttachmentSet::on_chat_message(const v1::ChatMessage& message) {
  const std::string channel_key = make_channel_key(message.channel());
  const bool has_many_readers = is_broadcast(message.channel());
  if (!has_many_readers &&
      shard_.get_chat().get_channel(message.channel()).max_messages_per_second != 0) {
    channels_with_stale_limits_.push_back(message.channel());
  }
  const link::LeaderMessage link_message = link::ChannelMessage{message, has_many_readers};
  for (auto& [gateway_id, attachment] : attachments_by_gateway_) {
    if (attachment->readers.contains(channel_key)) append_message(*attachment, link_message);
  }
}

void AttachmentSet::on_events_changed() {
  publish_to_directories(shard_.get_events());
  on_median_changed();
}

void AttachmentSet::on_median_changed() {
  if (shard_.get_context().shard != ShardId(0)) return;
  publish_to_directories(link::LatestStart{shard_.get_reference().get_latest_start()});
}

void AttachmentSet::report_progress(Attachment& attachment) const {
  if (std::exchange(attachment.reported_progress, progress_).index != progress_.index) {
    attachment.writer.append_leader_message(progress_);
  }
}

void AttachmentSet::append_message(Attachment& attachment,
                                   const link::LeaderMessage& message) const {
  report_progress(attachment);
  attachment.writer.append_leader_message(message);
}

Attachment* AttachmentSet::append_message(const Origin& origin,
                                          const link::LeaderMessage& message) {
  const auto entry = attachments_by_gateway_.find(origin.gateway_id);
  if (entry == attachments_by_gateway_.end()) return nullptr;
  append_message(*entry->second, message);
  return entry->second.get();
}

void AttachmentSet::publish_to_directories(const link::LeaderMessage& message) {
  for (auto& [gateway_id, attachment] : attachments_by_gateway_) {
    if (attachment->writer.get_peer().loop == kMainLoop) append_message(*attachment, message);
  }
}

}  // namespace subspace
