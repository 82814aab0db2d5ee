#pragma once

#include "common/task_scope.h"
#include "common/timer.h"
#include "replication/state_machine.h"
#include "shard_link/attachment_set.h"
#include "shard_link/shard_server_context.h"

namespace subspace {

// Answers gateways' queries, each after a read barrier. A query that fails for any reason is
// answered with OUTCOME_UNKNOWN, which makes the gateway repeat it.
class QueryService {
 public:
  static constexpr size_t kMaxStoreReadCount = 64;

  QueryService(const ShardServerContext& context, const Shard& shard, Replica& replica,
               AttachmentSet& attachments, Task on_output);

  void start_query(const Origin& origin, link::Query query);
  // Tells subscribers of each redacted message of `sender` after `cursor`, which the state machine
  // cannot list without reading the store.
  void announce_redactions(PlayerId sender, uint64_t cursor = 0);

 private:
  using ChatCallback = Callback<void(StatusOr<v1::ChatResult>)>;

  void answer_query(const Origin& origin, const link::Query& query);
  v1::Reply read_account(PlayerId player, bool is_clock_only) const;
  template <typename Read>
  void answer_chat_query(const Origin& origin, Read read);
  template <typename Read>
  void finish_chat_read(Read read, ChatCallback on_done);
  void answer_event_query(const Origin& origin, const link::EventQuery& query);
  void send_reply(const Origin& origin, const v1::Reply& reply);
  void request_retry(const Origin& origin);

  const ShardServerContext& context_;
  const Shard& shard_;
  Replica& replica_;
  AttachmentSet& attachments_;
  Task on_output_;
  size_t store_read_count_ = 0;
  // The cursors of the announcements whose read has failed, by sender.
  std::map<PlayerId, uint64_t> failed_announcements_;
  Timer announcement_timer_;
  TaskScope tasks_;
};

}  // namespace subspace
