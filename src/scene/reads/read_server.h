#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "cluster/paced_send_queue.h"
#include "scene/server_context.h"

namespace subspace {

// Answers one-shot reads after a read barrier.
class ReadServer {
 public:
  // Runs for each shard of a read that fails with DATA_LOSS, before the read is answered.
  using DataLossCallback = Callback<void(Endpoint gateway, ShardId shard)>;

  ReadServer(FeedServerContext& context, DataLossCallback on_data_loss);

  // Returns false if `request` is malformed.
  bool handle_request(Endpoint gateway, const internal::ReadRequest& request);
  void on_link_down(NodeId node) { ++link_generations_[node]; }

 private:
  struct Read {
    Endpoint gateway;
    uint64_t link_generation = 0;
    internal::ReadRequest request;
    MonotonicTime deadline;
    // Look-ups and listings: the highest log time of the shards after the barrier.
    ClusterTime barrier_time;
    internal::FeedClientMessage answer;
  };
  using ReadPtr = std::unique_ptr<Read>;

  // Runs `step` as urgent work, or else in the scheduling class of reads.
  void schedule_step(bool is_urgent, Task step);
  void start_read(ReadPtr read);
  void look_up_vessel(ReadPtr read);
  // Starts `read` again after a delay, or fails it at its deadline.
  void await_intents(ReadPtr read);
  void find_bodies(ReadPtr read);
  // For a read of whole shards. Returns false if it has taken `read`, to fail it or start it again.
  bool resolve_intents(ReadPtr& read);
  void list_vessels(ReadPtr read);
  void find_hosts_elsewhere(ReadPtr read);
  void find_approaches(ReadPtr read);
  void list_versions(ReadPtr read);
  void read_range(ReadPtr read, const VersionQuery& query,
                  Callback<void(ReadPtr, const VersionRange&)> on_done);
  void queue_definition_read(ReadPtr read);
  void start_definition_reads();
  void resume_waiting_reads();
  // Returns how many of `versions` fit into the answer.
  size_t add_versions(Read& read, const std::vector<VersionPtr>& versions);
  void finish_read(ReadPtr read, const Status& status = Status());
  void send_answer(const Read& read);

  FeedServerContext& context_;
  DataLossCallback on_data_loss_;
  HashMap<NodeId, uint64_t> link_generations_;
  // By gateway. A read stays pending while its answer waits here.
  std::map<Endpoint, PacedSendQueue> answer_queues_;
  std::map<Endpoint, size_t> queued_answer_bytes_;
  size_t pending_read_count_ = 0;
  std::vector<ReadPtr> reads_awaiting_intents_;
  std::deque<ReadPtr> definition_reads_;
  size_t running_definition_count_ = 0;
  Timer resume_timer_;
  TaskScope scope_;
};

}  // namespace subspace
