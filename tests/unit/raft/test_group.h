#pragma once

#include <deque>
#include <functional>
#include <map>
#include <random>
#include <set>

#include "raft/raft.h"

namespace subspace {

struct TestDisk {
  void write_entry(const RaftEntry& entry);

  RaftHardState hard_state;
  SnapshotMetadata snapshot;
  std::vector<RaftEntry> entries;
};

struct TestNode {
  std::unique_ptr<Raft> raft;  // null while the node is down
  TestDisk disk;
  std::deque<RaftOutput> unsynced_writes;
  LogIndex checked_index;
  // For each unanswered read, the group's commit index when it was requested.
  std::map<uint64_t, LogIndex> pending_reads;
  std::vector<RaftReadResult> read_results;
  bool is_disk_stalled = false;
  bool is_replica_deleted = false;
};

struct Packet {
  template <typename Body>
  bool holds() const {
    return !snapshot && std::holds_alternative<Body>(message.body);
  }

  int sender = 0;
  int recipient = 0;
  RaftMessage message;
  std::optional<SnapshotMetadata> snapshot;  // replaces `message`
};

// Hosts the nodes 1 to `node_count`, of which the first `voter_count` found the group. After every
// input it checks election safety, leader completeness, agreement on committed entries, monotonic
// log time and linearizable reads, and reports violations as test failures.
class TestGroup {
 public:
  TestGroup(int voter_count, int node_count, RaftOptions options = {}, uint64_t seed = 1);
  explicit TestGroup(int voter_count) : TestGroup(voter_count, voter_count) {}

  Raft& operator[](int id) { return *nodes_.at(id).raft; }
  TestNode& get_node(int id) { return nodes_.at(id); }
  // The leader with the highest term, or zero.
  int find_leader() const;
  LogIndex get_commit_index() const { return LogIndex(committed_entries_.size()); }
  bool is_committed(std::string_view data) const;

  std::string describe_nodes() const;

  void crash(int id);
  void restart(int id);
  void restart_with_disk(int id, TestDisk disk);
  // Does nothing unless `id` is outside the placement and its removal is committed.
  void delete_replica_if_removed(int id);
  void set_placement(const std::vector<int>& ids);

  void tick(int id);
  bool propose(int id, std::string data);
  void request_read(int id);
  bool reconfigure(int id);
  void suspend_voter(int id, int voter);
  void compact_log(int id);
  void collect_output(int id);
  // Makes the oldest unsynced write durable.
  void sync_write(int id);
  void deliver(const Packet& packet);
  void drop(const Packet& packet);

  // Syncs writes and delivers packets until none is left.
  void settle();
  void run_ticks(int tick_count);
  // Makes the other replicas forget their leader, and ticks only `id` until it leads or gives up.
  bool elect(int id);
  void isolate(std::set<int> ids);

  std::deque<Packet> packets;
  // settle() moves the packets that match this to `blocked_packets`.
  std::function<bool(const Packet&)> is_blocked;
  std::vector<Packet> blocked_packets;

 private:
  struct CommittedEntry {
    RaftEntry entry;
    Term commit_term;  // at least the term in which it was committed
  };

  void start(int id, bool is_bootstrap_member);
  ClusterTime get_time(int id) const;
  void check_committed_entries(TestNode& node);
  void check_leader(int id, const Raft& raft);
  void check_read(TestNode& node, const RaftReadResult& result);

  RaftOptions options_;
  std::mt19937_64 random_;
  std::map<int, TestNode> nodes_;
  std::vector<NodeId> placement_;
  int64_t tick_count_ = 0;
  std::map<Term, int> leaders_;
  std::vector<CommittedEntry> committed_entries_;
};

}  // namespace subspace
