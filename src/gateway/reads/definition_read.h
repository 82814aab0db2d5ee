#pragma once

#include <optional>
#include <vector>

#include "gateway/admission/account_budgets.h"

namespace subspace {

// One GetDefinition or GetViewDefinitions. It reserves output for the definitions that the player's
// versions name, and takes them from the cache or from the replicas.
class DefinitionRead {
 public:
  // `on_reply` runs in a task of its own, in SchedulingClass::kRead, because sending a large
  // definition takes a millisecond or more. It must not destroy this object.
  DefinitionRead(GatewayContext& context, AccountBudgets& budgets, ReplyCallback on_reply);

  // Call one of these, once.
  void read_at_time(VesselId vessel, UniverseTime time);
  void read_from_view(const v1::GetViewDefinitions& request, const Viewer& viewer);

 private:
  struct Entry {
    DefinitionReference definition;
    DefinitionFrame frame;
  };

  void accept_vessel(const v1::Reply& reply);
  void reserve_output();
  void read_frames();
  void accept_frame(Entry& entry, const DefinitionFrame& frame, const Refusal& refusal);
  // Ends the reads, even if some are pending.
  void finish_reads();
  v1::Reply make_reply() const;

  GatewayContext& context_;
  AccountBudgets& budgets_;
  bool is_batch_ = false;
  bool accepts_zstd_ = false;
  std::vector<Entry> entries_;
  size_t pending_count_ = 0;
  // Of the entries that have their frames.
  size_t reply_bytes_ = 0;
  // The answer if no entry has a frame.
  Refusal refusal_;
  ReadReservation reservation_;
  // While it runs, the frames that have arrived wait for the others.
  Timer batch_timer_;
  Timer reply_timer_;
  std::optional<TaskScope> reads_;
};

}  // namespace subspace
