#include "checker/stamp_check.h"

#include "checker/clock_check.h"

namespace subspace::checker {

void StampCheck::on_frame(const Read& read, const RecordedFrame& frame) {
  if (frame.clock || clock_.get_recent_rate() > 1) steady_since_time_ = read.time;
  for (const UpdateAcknowledgement& acknowledgement : frame.acknowledgements) {
    const Outcome* write = connection_.find_outcome(acknowledgement.request_id);
    if (write != nullptr && write->is_update) {
      check_client_stamp(*write, static_cast<const SentUpdate*>(write)->content.stamp, read);
    }
  }
  for (const v1::Reply& reply : frame.replies) {
    const SentRequest* sent = connection_.find_request(reply.request_id());
    if (sent == nullptr) continue;
    if (reply.has_clock() && sent->content.has_sync() &&
        has_moved_player(run_.players.at(connection_.player_id), *sent)) {
      sync_ = sent;
    }
    if (!reply.has_write() || !get_write_kind(sent->content)) continue;
    const int64_t stamp = reply.write().stamp();
    if (stamp > read.time) {
      findings_.report(kNoFuture, "{} gives {} the stamp {}", describe(read), describe(*sent),
                       stamp);
    } else if (get_client_stamp(*sent)) {
      check_client_stamp(*sent, stamp, read);
    } else {
      check_server_stamp(*sent, stamp);
    }
  }
}

void StampCheck::check_client_stamp(const Outcome& write, int64_t stamp, const Read& read) {
  const int64_t oldest_stamp = write.time_when_sent - run_.settings.max_stamp_age_ms();
  std::string_view problem;
  if (stamp > read.time) {
    problem = "after that time";
  } else if (stamp < oldest_stamp && steady_since_time_ <= oldest_stamp) {
    problem = "older than max_stamp_age_ms";
  } else if (sync_ != nullptr && sync_->acknowledged_at < write.sent_at &&
             stamp < sync_->reply.clock().time()) {
    problem = "before the player's last sync";
  } else {
    return;
  }
  findings_.report(kWriteRules, "{} accepts {}, whose stamp is {}", describe(read), describe(write),
                   problem);
}

void StampCheck::check_server_stamp(const SentRequest& write, int64_t stamp) {
  if (stamp < write.time_when_sent) {
    findings_.report(kWriteRules, "{} was sent at time {} and stamped {}", describe(write),
                     write.time_when_sent, stamp);
  }
  if ((get_named_vessels(write).size() == 2 || write.content.has_detach() ||
       write.content.has_split() || write.content.has_purchase()) &&
      clock_.is_warping_at(write.time_when_sent) && clock_.is_warping_at(stamp)) {
    findings_.report(kWriteRules, "{} was accepted at time {}, during the warp {{{}}}",
                     describe(write), stamp, clock_.get_clock().ShortDebugString());
  }
}

}  // namespace subspace::checker
