#pragma once

#include <map>
#include <set>
#include <vector>

#include <boost/container/flat_map.hpp>

#include "shard/shard.h"
#include "shard_link/link_frame.h"
#include "shard_link/population_counter.h"
#include "shard_link/reader_counts.h"

namespace subspace {

// The leader's end of one gateway's link. It is soft state.
struct Attachment {
  link::FrameWriter writer;
  link::Progress reported_progress;
  ReaderCounts readers;
  HashSet<uint64_t> claimed_login_ids;
  // No later command of this attachment may be proposed.
  bool has_dropped_command = false;
};

// The gateways attached to a leader. It turns the effects of applied entries into their streams.
class AttachmentSet final : public ShardListener {
 public:
  // `progress` is the replica's position, which moves before an entry is applied.
  AttachmentSet(PeerNetwork& network, const Shard& shard, const link::Progress& progress,
                size_t broadcast_reader_count);

  // Replaces any earlier attachment of the gateway.
  void attach_gateway(Endpoint gateway, const link::Header& header, const link::Attach& request);
  Attachment* find_attachment(const link::Header& header);
  void detach_gateway(uint64_t gateway_id);
  void detach_gateways_with_dropped_commands();
  void detach_all_gateways();
  void forget_node(NodeId node);

  void subscribe(Attachment& attachment, const link::Subscribe& request);
  // Whether the gateways have reported more than broadcast_reader_count readers.
  bool is_broadcast(const v1::Channel& channel) const;
  bool is_claimed(const Login& login) const;
  void release_claim(Attachment& attachment, uint64_t login_id);
  // Whether some login may have become unclaimed since the previous call.
  bool take_lost_claims() { return std::exchange(has_lost_claims_, false); }
  // Returns the number of online players.
  size_t publish_population();
  // The senders whose messages have been redacted since the previous call.
  std::set<PlayerId> take_redacted_senders() { return std::exchange(redacted_senders_, {}); }
  // The channels that have had a message since the previous call, under a rate limit for which they
  // have too few readers. A gateway that fails does not report the loss of its readers.
  std::vector<v1::Channel> take_channels_with_stale_limits() {
    return std::exchange(channels_with_stale_limits_, {});
  }

  // A frame with only the log time goes to a gateway with players about as often as a quiet shard
  // commits an entry, and to all gateways if `includes_idle_gateways`.
  void send_frames(bool includes_idle_gateways);

  void on_reply(const Origin& origin, const v1::Reply& reply) override;
  void on_update_applied(const Origin& origin, uint64_t sequence) override;
  void on_login_granted(PlayerId player, const Login& login, const Account& account) override;
  void on_connection_fenced(const Login& login, const v1::Error& error) override;
  void on_account_changed(const Login& login, const Account& account) override;
  void on_subspace_left(SubspaceId subspace) override { departed_subspaces_.push_back(subspace); }
  void on_chat_message(const v1::ChatMessage& message) override;
  void on_sender_redacted(PlayerId sender) override { redacted_senders_.insert(sender); }
  void on_events_changed() override;
  void on_median_changed() override;

 private:
  void report_progress(Attachment& attachment) const;
  void append_message(Attachment& attachment, const link::LeaderMessage& message) const;
  // Returns null, and drops `message`, if the gateway is not attached.
  Attachment* append_message(const Origin& origin, const link::LeaderMessage& message);
  // To the attachments of main loops, which keep the directories of their nodes.
  void publish_to_directories(const link::LeaderMessage& message);

  PeerNetwork& network_;
  const Shard& shard_;
  const link::Progress& progress_;
  const size_t broadcast_reader_count_;
  ReadersByChannel reader_totals_;
  boost::container::flat_map<uint64_t, std::unique_ptr<Attachment>> attachments_by_gateway_;
  bool has_lost_claims_ = true;
  PopulationCounter population_;
  // Since the population was published.
  std::vector<SubspaceId> departed_subspaces_;
  std::set<PlayerId> redacted_senders_;
  std::vector<v1::Channel> channels_with_stale_limits_;
};

// Tells a gateway that the attachment named in `header` does not exist.
void send_detach(PeerNetwork& network, Endpoint gateway, const link::Header& header);

}  // namespace subspace
