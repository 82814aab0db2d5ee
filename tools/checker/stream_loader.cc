#include "checker/stream_loader.h"

#include <algorithm>

#include "checker/clock_formula.h"

namespace subspace::checker {
namespace {

bool is_clock_request(const v1::Request& request) {
  return request.has_warp() || request.has_stop_warp() || request.has_sync();
}

class StreamLoader final : public StreamVisitor {
 public:
  StreamLoader(Run& run, StreamStorage& storage, Findings& findings)
      : run_(run), storage_(storage), findings_(findings) {}

  void on_login(const EntryHeader& header, const v1::Login& login, bool is_read_back) override {
    if (login.focus().centre_case() != v1::Focus::CENTRE_NOT_SET) ++run_.focus_request_count;
    storage_.connections.push_back({.client_id = login.client_id(),
                                    .is_read_back = is_read_back,
                                    .accepts_degraded_views = login.accepts_degraded_views(),
                                    .login_sent_at = header.real_time,
                                    .outcomes = &storage_.outcomes[{0, login.client_id()}]});
  }

  void on_update(const EntryHeader& header, const RecordedUpdate& update) override {
    SentUpdate* sent = add_attempt(header, update.request_id, storage_.updates);
    if (sent == nullptr) return;
    sent->is_update = true;
    sent->content = update;
    if (update.plan != nullptr) sent->content.plan = &storage_.plans.emplace_back(*update.plan);
    run_.get_or_add_vessel(update.vessel_id).updates.push_back(sent);
  }

  void on_request(const EntryHeader& header, const v1::Request& request) override {
    const Connection& connection = storage_.connections[header.connection_index];
    if (connection.is_read_back) {
      if (request.operator_request().has_read_chat()) {
        chat_reads_[request.request_id()] =
            &get_channel(request.operator_request().read_chat().channel());
      }
    } else if (SentRequest* sent = add_attempt(header, request.request_id(), storage_.requests)) {
      sent->content = request;
      if (request.operator_request().has_announce()) {
        *sent->content.mutable_send_chat() = to_chat_send(request.operator_request().announce());
      }
      index_request(*sent);
    }
  }

  void on_frame(const EntryHeader& header, const RecordedFrame& frame) override {
    Connection& connection = storage_.connections[header.connection_index];
    if (frame.welcome) add_welcome(connection, frame, header.real_time);
    if (connection.is_read_back) {
      for (const VersionDigest& update : frame.retained_updates) add_retained_version(update);
      for (const v1::Reply& reply : frame.replies) add_final_state(header, reply);
      return;
    }
    connection.last_time = std::max(connection.last_time, frame.universe_time);
    ++run_.frame_count;
    if (frame.has_view && frame.view.is_landing) ++run_.landing_count;
    if (frame.clock) {
      connection.last_clock = *frame.clock;
      run_.players[connection.player_id].clocks.push_back({header.real_time, *frame.clock});
    }
    for (const auto& [request_id, sequence] : frame.acknowledgements) {
      if (Outcome* outcome = find_outcome(header, request_id)) {
        acknowledge(header, *outcome);
        if (!outcome->is_update) continue;
        set_sequence(static_cast<SentUpdate&>(*outcome), sequence);
        const Outcome*& newest = connection.newest_update;
        if (newest == nullptr || newest->sent_at < outcome->sent_at) newest = outcome;
      }
    }
    for (const v1::Reply& reply : frame.replies) {
      if (Outcome* outcome = find_outcome(header, reply.request_id())) {
        add_reply(header, *outcome, reply);
      }
    }
  }

 private:
  void add_welcome(Connection& connection, const RecordedFrame& frame, MonotonicTime real_time) {
    connection.welcomed_at = real_time;
    run_.settings = frame.welcome->settings();
    run_.epochs.insert(frame.welcome->epoch());
    connection.player_id = frame.welcome->player_id();
    connection.outcomes = &storage_.outcomes[{connection.player_id, connection.client_id}];
    connection.first_time = frame.universe_time;
    if (connection.player_id == 0) return;
    connection.is_service = frame.welcome->is_service();
    if (connection.is_service) run_.service_player_ids.insert(connection.player_id);
    run_.players[connection.player_id].connections.push_back(&connection);
    if (frame.clock && connection.login_sent_at < run_.origin_real_time) {
      run_.origin_real_time = connection.login_sent_at;
      run_.origin_cluster_time = to_cluster_time(*frame.clock, frame.universe_time);
    }
  }

  // Returns null for a retry within request_retention_ms.
  template <typename Sent>
  Sent* add_attempt(const EntryHeader& header, uint64_t request_id, StableVector<Sent>& storage) {
    const Connection& connection = storage_.connections[header.connection_index];
    Outcome* outcome = connection.outcomes->find_outcome(request_id);
    const int64_t offset =
        connection.last_time - to_cluster_time(connection.last_clock, connection.last_time);
    if (outcome != nullptr) {
      // Between attempts, the account may have been erased or its clock may have stopped.
      outcome->time_when_sent = std::min(outcome->time_when_sent, connection.last_time);
      outcome->offset_when_sent = std::min(outcome->offset_when_sent, offset);
      // A refusal covers the attempts before it, and not this one.
      outcome->is_refused = false;
      findings_.add_count("retries");
      // Once the server may have forgotten the id, a retry is a second request of unknown outcome.
      outcome->has_late_retry = run_.get_max_cluster_ms(header.real_time - outcome->sent_at) >=
                                run_.settings.request_retention_ms();
      if (!outcome->has_late_retry) return nullptr;
      findings_.add_count("late_retries");
    }
    Sent& sent = storage.emplace_back();
    sent.player_id = connection.player_id;
    sent.sent_at = header.real_time;
    sent.time_when_sent = connection.last_time;
    sent.offset_when_sent = offset;
    if (outcome == nullptr) {
      connection.outcomes->add_outcome(request_id, sent);
    } else {
      static_cast<Outcome&>(sent) = *outcome;
      sent.acknowledged_at = kNever;
    }
    return &sent;
  }

  Outcome* find_outcome(const EntryHeader& header, uint64_t request_id) {
    const Connection& connection = storage_.connections[header.connection_index];
    if (Outcome* outcome = connection.outcomes->find_outcome(request_id)) return outcome;
    findings_.report(kOnce, "player {} received a reply to request {}, which it had not sent",
                     connection.player_id, request_id);
    return nullptr;
  }

  Channel& get_channel(const v1::Channel& id) {
    Channel& channel = run_.channels[hash_channel(id)];
    if (channel.name.empty()) channel.name = "channel {" + id.ShortDebugString() + "}";
    return channel;
  }

  void index_request(const SentRequest& sent) {
    const v1::Request& request = sent.content;
    for (const uint64_t vessel_id : get_named_vessels(request)) {
      run_.get_or_add_vessel(vessel_id).requests.push_back(&sent);
    }
    if (is_clock_request(request)) run_.players[sent.player_id].clock_requests.push_back(&sent);
    if (request.has_send_chat()) get_channel(request.send_chat().channel()).sends.push_back(&sent);
    if (request.has_list_vessels() || request.has_find_approaches()) ++run_.listing_count;
    if (request.has_set_focus()) ++run_.focus_request_count;
    if (request.has_join_channel()) get_channel(request.join_channel().channel());
    if (request.has_read_chat()) get_channel(request.read_chat().channel());
    if (request.has_operator_request()) index_operation(sent);
  }

  void index_operation(const SentRequest& sent) {
    const v1::OperatorRequest& operation = sent.content.operator_request();
    if (operation.has_set_event()) run_.events.push_back(&sent);
    if (operation.has_advance_idle_accounts() || operation.change_account().has_advance_to_time()) {
      run_.advances.push_back(&sent);
    }
    for (const v1::NewAccount& account : operation.create_accounts().accounts()) {
      for (const uint64_t group_id : account.group_ids()) {
        run_.group_memberships.emplace(account.player_id(), group_id);
      }
    }
    for (const uint64_t group_id : operation.change_account().add_group_ids()) {
      run_.group_memberships.emplace(operation.change_account().player_id(), group_id);
    }
    for (const uint64_t group_id : operation.change_account().remove_group_ids()) {
      run_.group_removals.emplace(operation.change_account().player_id(), group_id);
    }
    if (operation.has_redact_chat()) {
      get_channel(operation.redact_chat().channel())
          .redaction_requests.insert(operation.redact_chat().sequence());
    }
    if (operation.has_change_settings()) run_.settings_changes.push_back(&sent);
    if (operation.change_account().has_is_service() || operation.has_erase_account())
      run_.role_changes.push_back(&sent);
    if (operation.change_account().is_service())
      run_.service_player_ids.insert(operation.change_account().player_id());
    if (operation.has_erase_account()) {
      run_.erased_player_ids.insert(operation.erase_account().player_id());
    }
  }

  void acknowledge(const EntryHeader& header, Outcome& outcome) {
    outcome.acknowledged_at = std::min(outcome.acknowledged_at, header.real_time);
    if (std::exchange(outcome.is_refused, false)) {
      findings_.report(kOnce, "{} was acknowledged after its refusal", describe(outcome));
    }
  }

  void set_sequence(SentUpdate& update, uint64_t sequence) {
    if (update.sequence == 0) update.sequence = sequence;
    if (sequence != 0 && sequence != update.sequence) {
      findings_.report(kOnce, "{} was acknowledged as sequences {} and {}", describe(update),
                       update.sequence, sequence);
    }
  }

  void add_reply(const EntryHeader& header, Outcome& outcome, const v1::Reply& reply) {
    if (reply.error().code() == v1::OUTCOME_UNKNOWN) return;
    auto* sent = outcome.is_update ? nullptr : static_cast<SentRequest*>(&outcome);
    if (sent != nullptr && sent->content.has_send_chat() && reply.has_operator_result()) {
      v1::Reply send_reply;
      *send_reply.mutable_chat() = reply.operator_result().chat();
      return add_reply(header, outcome, send_reply);
    }
    const bool is_write =
        sent == nullptr || get_write_kind(sent->content) || sent->content.has_send_chat();
    const bool has_effect = is_write || is_clock_request(sent->content);
    if (reply.error().code() == v1::PARTLY_APPLIED && !has_effect) return;
    if (reply.has_error()) {
      outcome.is_refused = !outcome.is_acknowledged();
      if (outcome.is_acknowledged() && has_effect && !outcome.has_late_retry) {
        findings_.report(kOnce, "a retry of {} was refused with {}", describe(outcome),
                         v1::ErrorCode_Name(reply.error().code()));
      }
      return;
    }
    if (sent == nullptr) {
      set_sequence(static_cast<SentUpdate&>(outcome), reply.write().sequence());
    } else if (!sent->is_acknowledged()) {
      if (has_effect || sent->content.operator_request().has_set_event()) sent->reply = reply;
    } else if (is_write && !sent->has_late_retry &&
               sent->reply.SerializeAsString() != reply.SerializeAsString()) {
      findings_.report(kOnce, "{} has two results: {{{}}} and {{{}}}", describe(outcome),
                       sent->reply.ShortDebugString(), reply.ShortDebugString());
    }
    acknowledge(header, outcome);
  }

  Version& add_retained_version(const VersionDigest& digest) {
    return run_.get_or_add_vessel(digest.vessel_id)
        .versions.emplace_back(
            Version{digest, /*is_retained=*/true, /*is_first_in_page=*/false, digest.stamp});
  }

  void add_final_state(const EntryHeader& header, const v1::Reply& reply) {
    const v1::OperatorResult& result = reply.operator_result();
    for (const v1::VesselVersion& message : result.versions()) {
      Version& version = add_retained_version(make_digest(message, Form::kCompact));
      version.message = &storage_.messages.emplace_back(message);
      version.motion = &storage_.motions.emplace_back(to_motion(message.state().motion()));
      version.plan = find_plan(version.message->attributes());
      version.state_time = message.stamp() - message.state_age_ms();
      version.is_first_in_page = &message == &result.versions(0);
      if (result.has_more_versions()) continue;
      Vessel& vessel = run_.get_or_add_vessel(message.vessel_id());
      vessel.has_head = true;
      if (&message == &*result.versions().rbegin()) vessel.versions.shrink_to_fit();
    }
    if (const auto read = chat_reads_.find(reply.request_id()); read != chat_reads_.end()) {
      Channel& channel = *read->second;
      channel.newest_sequence = std::max(channel.newest_sequence, result.chat().sequence());
      channel.expired_sequence =
          std::max(channel.expired_sequence, result.chat().expired_sequence());
      for (const v1::ChatMessage& message : result.chat().messages()) {
        channel.messages[message.sequence()] = make_digest(message);
      }
    }
    if (result.has_universe_status()) {
      run_.final_status = result.universe_status();
      run_.read_back_end = header.real_time;
    }
  }

  Run& run_;
  StreamStorage& storage_;
  Findings& findings_;
  HashMap<uint64_t, Channel*> chat_reads_;
};

}  // namespace

Status load_stream(const Stream& stream, Run& run, StreamStorage& storage, Findings& findings) {
  StreamLoader loader(run, storage, findings);
  return read_stream(stream, loader);
}

}  // namespace subspace::checker
