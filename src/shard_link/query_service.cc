#include "shard_link/query_service.h"

#include "common/log.h"
#include "common/overloaded.h"
#include "common/path_counter.h"
#include "model/store_outage.h"
#include "shard/operator/shard_status.h"
#include "shard/requests/replies.h"
#include "tiering/cold_tier.h"

namespace subspace {

QueryService::QueryService(const ShardServerContext& context, const Shard& shard, Replica& replica,
                           AttachmentSet& attachments, Task on_output)
    : context_(context),
      shard_(shard),
      replica_(replica),
      attachments_(attachments),
      on_output_(std::move(on_output)),
      announcement_timer_(
          context.loop,
          [this] {
            for (const auto& [sender, cursor] : std::exchange(failed_announcements_, {})) {
              announce_redactions(sender, cursor);
            }
          }),
      tasks_(context.loop) {}

void QueryService::start_query(const Origin& origin, link::Query query) {
  replica_.pass_read_barrier(
      tasks_.guard([this, origin, query = std::move(query)](bool has_passed) {
        if (has_passed) {
          answer_query(origin, query);
        } else {
          request_retry(origin);
        }
      }));
}

void QueryService::answer_query(const Origin& origin, const link::Query& query) {
  const ChatService& chat = shard_.get_chat();
  const Overloaded handlers{
      [&](const link::PlayerClockQuery& clock) {
        send_reply(origin, read_account(clock.player, true));
      },
      [&](const link::AccountQuery& account) {
        send_reply(origin, read_account(account.player, false));
      },
      [&](const v1::ReadChat& request) {
        answer_chat_query(origin, chat.prepare_channel_read(request));
      },
      [&](const link::SentMessagesQuery& sent) {
        answer_chat_query(origin, chat.prepare_sender_read(sent.sender, sent.cursor));
      },
      [&](const link::AccountSampleQuery& sample) {
        v1::Reply reply;
        *reply.mutable_operator_result() =
            describe_account_sample(shard_, sample.includes_inactive);
        send_reply(origin, reply);
      },
      [&](const link::EventQuery& events) { answer_event_query(origin, events); },
      [&](const link::RealTimeQuery& conversion) {
        v1::Reply reply;
        for (const ClusterTime time : conversion.times) {
          reply.mutable_operator_result()->add_versions()->set_real_time_ms(
              shard_.get_real_times().get_real_time_ms(time));
        }
        send_reply(origin, reply);
      },
      [&](const v1::GetUniverseStatus& request) {
        v1::Reply reply;
        *reply.mutable_operator_result()->mutable_universe_status() =
            describe_shard(shard_, request);
        send_reply(origin, reply);
      }};
  std::visit(handlers, query);
}

v1::Reply QueryService::read_account(PlayerId player, bool is_clock_only) const {
  const Account* account = shard_.get_players().accounts.find(player);
  if (account == nullptr) return make_error_reply(make_unknown_player_error(player));
  const ClusterTime now = shard_.get_context().now;
  v1::Reply reply;
  if (is_clock_only) {
    *reply.mutable_clock() = make_clock_result(account->clock, now, account->is_online);
  } else {
    *reply.mutable_operator_result()->mutable_account() = describe_account(player, *account, now);
  }
  return reply;
}

template <typename Read>
void QueryService::answer_chat_query(const Origin& origin, Read read) {
  if (read.needs_store() && store_read_count_ >= kMaxStoreReadCount) return request_retry(origin);
  finish_chat_read(std::move(read), [this, origin](StatusOr<v1::ChatResult> result) {
    if (is_store_outage(result.status())) {
      return send_reply(origin,
                        make_error_reply(make_error(v1::UNAVAILABLE, "{}", kStoreOutageMessage)));
    }
    if (!result.ok()) return request_retry(origin);
    v1::Reply reply;
    *reply.mutable_chat() = *std::move(result);
    send_reply(origin, reply);
  });
}

template <typename Read>
void QueryService::finish_chat_read(Read read, ChatCallback on_done) {
  const ShardId shard = shard_.get_context().shard;
  if (!read.needs_store()) return on_done(std::move(read).finish_read({shard, context_.store}));
  ++store_read_count_;
  auto on_read = [this, on_done = std::move(on_done)](StatusOr<v1::ChatResult> result) mutable {
    // The bucket logs its own failures, at a bounded rate.
    if (!result.ok() && !absl::IsUnavailable(result.status())) {
      log_warning("shard {} cannot read chat: {}", shard_.get_context().shard,
                  result.status().ToString());
    }
    if (absl::IsDataLoss(result.status())) replica_.request_rebuild(result.status());
    on_done(std::move(result));
  };
  context_.history.get_cold_tier().get_reader().run_read(
      BackgroundQueue::kRead,
      [&store = context_.store, shard, read = std::move(read)](BlockSet& blocks) {
        return Read(read).finish_read({shard, *store.create_snapshot(), &blocks});
      },
      tasks_.guard(std::move(on_read)), tasks_.guard([this] { --store_read_count_; }));
}

void QueryService::answer_event_query(const Origin& origin, const link::EventQuery& query) {
  const EventStream& stream = shard_.get_event_stream();
  const auto send_page = [this, origin,
                          newest_serial = stream.get_newest_serial()](v1::EventPage page) {
    page.set_next_cursor(std::to_string(newest_serial));
    v1::Reply reply;
    *reply.mutable_operator_result()->mutable_events() = std::move(page);
    send_reply(origin, reply);
  };
  if (query.limit == 0) return send_page({});
  if (store_read_count_ >= kMaxStoreReadCount) return request_retry(origin);
  ++store_read_count_;
  tasks_.run_in_background(
      BackgroundQueue::kRead,
      [store = EventStreamStore(shard_.get_context().shard, context_.store),
       read = stream.prepare_read(query.after_serial, query.limit)] {
        return read.finish_read(store);
      },
      [this, origin, send_page](StatusOr<v1::EventPage> page) {
        --store_read_count_;
        if (page.ok()) return send_page(*std::move(page));
        if (absl::IsDataLoss(page.status())) replica_.request_rebuild(page.status());
        request_retry(origin);
      });
}

void QueryService::announce_redactions(PlayerId sender, uint64_t cursor) {
  const auto announce_page = [this, sender, cursor](StatusOr<v1::ChatResult> page) {
    if (!page.ok()) {
      uint64_t& retry_cursor = failed_announcements_.try_emplace(sender, cursor).first->second;
      retry_cursor = std::min(retry_cursor, cursor);
      if (!announcement_timer_.is_running()) announcement_timer_.start(1s);
      return;
    }
    for (const v1::ChatMessage& message : page->messages()) {
      if (message.is_redacted()) attachments_.on_chat_message(message);
    }
    on_output_();
    if (page->sequence() != 0) announce_redactions(sender, page->sequence());
  };
  finish_chat_read(shard_.get_chat().prepare_sender_read(sender, cursor), announce_page);
}

void QueryService::send_reply(const Origin& origin, const v1::Reply& reply) {
  attachments_.on_reply(origin, reply);
  on_output_();
}

void QueryService::request_retry(const Origin& origin) {
  SUBSPACE_COUNT_PATH("shard_query_retried");
  send_reply(origin, make_error_reply(make_error(v1::OUTCOME_UNKNOWN, "the query was not served")));
}

}  // namespace subspace
