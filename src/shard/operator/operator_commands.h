#pragma once

#include "shard/chat/chat_service.h"
#include "shard/clocks/event_table.h"
#include "shard/operator/account_operations.h"
#include "shard/operator/operator_undocks.h"
#include "shard/operator/vessel_operations.h"
#include "shard/requests/outcome_table.h"
#include "shard/vessels/lock_table.h"

namespace subspace {

// Deduplicates operator commands and passes each to the component that applies it.
class OperatorCommands {
 public:
  OperatorCommands(const ShardContext& context, OutcomeTable& outcomes, AccountOperations accounts,
                   VesselOperations vessels, OperatorUndocks& undocks, const LockTable& locks,
                   EventTable& events, ChatService& chat, Mailboxes& mailboxes)
      : context_(context),
        outcomes_(outcomes),
        accounts_(accounts),
        vessels_(vessels),
        undocks_(undocks),
        locks_(locks),
        events_(events),
        chat_(chat),
        mailboxes_(mailboxes) {}

  void apply_command(const Origin& origin, const OperatorCommand& command);
  void accept_event_change(const EventChange& change);

 private:
  // Why this shard cannot decide a SetEvent now.
  Refusal check_event_order() const;
  // Sends the current state of the event to the other shards.
  void send_event_change(const RequestKey& key, const std::string& name);
  void send_outcome(const Origin& origin, const OperatorCommand& command,
                    const v1::Reply& outcome) const;
  Refusal apply_request(const OperatorCommand& command, ClusterTime receive_time,
                        v1::OperatorResult& result);

  const ShardContext& context_;
  OutcomeTable& outcomes_;
  AccountOperations accounts_;
  VesselOperations vessels_;
  OperatorUndocks& undocks_;
  const LockTable& locks_;
  EventTable& events_;
  ChatService& chat_;
  Mailboxes& mailboxes_;
};

}  // namespace subspace
