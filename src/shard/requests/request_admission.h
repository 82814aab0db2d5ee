#pragma once

#include "shard/requests/request_scheduler.h"
#include "shard/vessels/vessel_service.h"

namespace subspace {

// The entry point of players' commands: fencing, then deduplication, then rate limits. In any other
// order, the retry of a request that took effect could be refused.
class RequestAdmission {
 public:
  RequestAdmission(const ShardContext& context, PlayerTables& players, PlayerClocks& clocks,
                   const OutcomeTable& outcomes, RequestScheduler& scheduler,
                   VesselService& vessels)
      : context_(context),
        players_(players),
        clocks_(clocks),
        outcomes_(outcomes),
        scheduler_(scheduler),
        vessels_(vessels) {}

  // The hot path. An update that nothing holds back is decided here, without becoming pending.
  // Any patch in `command` is replaced by the payload.
  void admit_update(const Origin& origin, UpdateCommand& command);
  void admit_request(const Origin& origin, RequestCommand command);
  void admit_keepalive(const KeepaliveCommand& command);

 private:
  // Answers and returns null if the connection is fenced.
  SessionState* find_session(const Origin& origin, PlayerId player, uint64_t login_id);
  // Answers and returns false if the update cannot be decided without its whole payload.
  bool restore_payload(const Origin& origin, const SessionState& session, UpdateCommand& command);
  // Both return false if the request is new. Otherwise `origin` gets its outcome, now or later.
  bool answer_update_retry(const Origin& origin, SessionState& session, uint64_t update_number);
  bool answer_request_retry(const Origin& origin, SessionState& session, const RequestKey& key);
  Refusal check_rate(const Account& account, SessionState& session, bool is_update) const;
  void decide_update(const Origin& origin, const UpdateCommand& command, const Account& account,
                     SessionState& session);

  const ShardContext& context_;
  PlayerTables& players_;
  PlayerClocks& clocks_;
  const OutcomeTable& outcomes_;
  RequestScheduler& scheduler_;
  VesselService& vessels_;
  std::string restored_payload_;
};

}  // namespace subspace
