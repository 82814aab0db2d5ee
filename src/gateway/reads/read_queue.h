#pragma once

#include <memory>
#include <optional>
#include <utility>

#include "common/admission_queue.h"
#include "gateway/chat/channel_access.h"
#include "gateway/connection/client_connection.h"
#include "gateway/reads/definition_read.h"

namespace subspace {

// Runs one player's read requests, a few at a time. A read waits while the client is slow, while
// the account's CPU budget is spent, and for the gateway's output budget if its reply may be large.
class ReadQueue {
 public:
  using ReplySink = Callback<void(uint64_t request_id, const v1::Reply&)>;

  ReadQueue(GatewayContext& context, const ClientConnection& connection, PlayerId player,
            PlayerLink& link, AccountBudgets& budgets, ReplySink send_reply);
  ~ReadQueue();

  // GetPlayerClock, ListSubspaces, GetVessel, ListVessels, FindApproaches, GetDefinition or
  // ReadChat.
  void add_request(const v1::Request& request);
  // GetViewDefinitions. `viewer` must outlive the queue.
  void add_view_request(const v1::Request& request, const Viewer& viewer);
  // Answers a refused write, once a read has settled the reason.
  void add_provisional_refusal(uint64_t request_id, const v1::Error& error);
  // Answers the retry of a STALE write, whose recorded `error` lacks the current version.
  void add_stale_refusal(uint64_t request_id, const v1::Error& error);
  // Call it when the client has caught up.
  void resume_reads() {
    if (std::exchange(is_awaiting_client_, false)) schedule_reads();
  }

  size_t get_unanswered_count() const { return unanswered_count_; }

 private:
  struct Read {
    uint64_t request_id;
    Callback<void(ReplyCallback)> start;
  };

  struct Lane {
    AdmissionQueue<Read> reads;
    // Empty for the reads that complete a write, which never wait for the CPU budget.
    const std::optional<CpuUse> cpu_use;
  };

  void add_read(Lane& lane, uint64_t request_id, Callback<void(ReplyCallback)> start);
  void schedule_reads();
  void start_reads();
  // Returns how long the rest of `lane` has to wait for the CPU budget, or Duration::max().
  Duration start_lane(Lane& lane);
  void finish_read(uint64_t request_id, const v1::Reply& reply);

  void read_current_version(VesselId vessel, ReplyCallback on_reply);
  void start_page_read(const v1::Request& request, ReplyCallback on_reply);
  void start_read(const v1::Request& request, ReplyCallback on_reply);
  void start_search(const v1::Request& request, ReplyCallback on_reply);
  v1::Reply list_subspaces(const v1::ListSubspaces& request) const;

  size_t unanswered_count_ = 0;
  bool is_awaiting_client_ = false;
  bool is_start_due_ = false;
  GatewayContext& context_;
  const ClientConnection& connection_;
  const PlayerId player_;
  PlayerLink& link_;
  AccountBudgets& budgets_;
  ReplySink send_reply_;
  Lane write_completions_{AdmissionQueue<Read>(4), std::nullopt};
  Lane lookups_{AdmissionQueue<Read>(4), CpuUse::kRead};
  Lane pages_{AdmissionQueue<Read>(1), CpuUse::kRead};
  Lane definitions_{AdmissionQueue<Read>(1), CpuUse::kDefinition};
  // Of the running read in each of the last two lanes.
  ReadReservation page_reservation_;
  std::unique_ptr<DefinitionRead> definition_read_;
  ChannelAccess channel_access_;
  Timer start_timer_;
  TaskScope tasks_;
};

}  // namespace subspace
