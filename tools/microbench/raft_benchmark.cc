#include <array>

#include <benchmark/benchmark.h>

#include "common/check.h"
#include "raft/raft.h"

namespace subspace {
namespace {

// Three replicas with instant disks, which exchange encoded messages in memory.
class InMemoryGroup {
 public:
  InMemoryGroup() {
    const std::vector voters{NodeId(1), NodeId(2), NodeId(3)};
    for (const NodeId node : voters) {
      replicas_[node.value - 1].emplace(RaftOptions(),
                                        RaftInitialState{node, node.value, voters, true});
    }
    while (!get_leader().can_propose()) {
      get_leader().tick(ClusterTime());
      exchange_messages();
    }
  }

  Raft& get_leader() { return *replicas_[0]; }

  // Runs until the group is idle, and returns the number of messages.
  size_t exchange_messages() {
    size_t message_count = 0;
    for (bool has_progress = true; has_progress;) {
      has_progress = false;
      for (size_t index = 0; index < replicas_.size(); ++index) {
        replicas_[index]->take_output(output_);
        if (output_.write_id != 0) replicas_[index]->on_persisted(output_.write_id);
        for (const RaftMessage& message : output_.messages) deliver(NodeId(index + 1), message);
        message_count += output_.messages.size();
        has_progress |= output_.write_id != 0 || !output_.messages.empty();
      }
    }
    return message_count;
  }

  void compact_logs() {
    for (auto& replica : replicas_) replica->compact_log(replica->get_applicable_index());
  }

 private:
  void deliver(NodeId sender, const RaftMessage& message) {
    bytes_.clear();
    encode_raft_message(message, bytes_);
    ByteReader reader(bytes_);
    replicas_[message.peer.value - 1]->step(decode_raft_message(sender, reader).value(),
                                            ClusterTime());
  }

  std::array<std::optional<Raft>, 3> replicas_;
  RaftOutput output_;
  std::string bytes_;
};

// The work of all three replicas for one entry, without any batching.
void commit_entry(benchmark::State& state) {
  InMemoryGroup group;
  const auto data = std::make_shared<const std::string>(state.range(0), 'x');
  size_t message_count = 0;
  for (auto _ : state) {
    const LogIndex index = group.get_leader().propose(data, ClusterTime()).value();
    message_count = group.exchange_messages();
    SUBSPACE_CHECK(group.get_leader().get_applicable_index() == index);
    if (index.value % 1024 == 0) group.compact_logs();
  }
  state.counters["messages"] = static_cast<double>(message_count);
}
BENCHMARK(commit_entry)->Arg(0)->Arg(1024);

}  // namespace
}  // namespace subspace
