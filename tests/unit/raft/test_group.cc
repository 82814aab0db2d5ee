#include "test_group.h"

#include <algorithm>
#include <utility>

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace subspace {

void TestDisk::write_entry(const RaftEntry& entry) {
  while (!entries.empty() && entries.back().index >= entry.index) entries.pop_back();
  entries.push_back(entry);
}

TestGroup::TestGroup(int voter_count, int node_count, RaftOptions options, uint64_t seed)
    : options_(options), random_(seed) {
  for (int id = 1; id <= voter_count; ++id) placement_.emplace_back(id);
  for (int id = 1; id <= node_count; ++id) start(id, id <= voter_count);
  settle();
}

void TestGroup::start(int id, bool is_bootstrap_member) {
  TestNode& node = nodes_[id];
  node.raft = std::make_unique<Raft>(
      options_, RaftInitialState{NodeId(id), random_(), placement_, is_bootstrap_member,
                                 node.disk.hard_state, node.disk.snapshot, node.disk.entries});
  collect_output(id);
}

void TestGroup::crash(int id) { nodes_[id] = TestNode{.disk = std::move(nodes_[id].disk)}; }

void TestGroup::restart(int id) { restart_with_disk(id, nodes_[id].disk); }

void TestGroup::restart_with_disk(int id, TestDisk disk) {
  nodes_[id] = TestNode{.disk = std::move(disk)};
  start(id, /*is_bootstrap_member=*/false);
}

void TestGroup::delete_replica_if_removed(int id) {
  const int leader = find_leader();
  if (leader == 0 || (*this)[leader].get_term() != leaders_.rbegin()->first) return;
  if (std::ranges::count(placement_, NodeId(id)) == 0 && reconfigure(leader)) {
    nodes_[id] = TestNode{.is_replica_deleted = true};
  }
}

void TestGroup::set_placement(const std::vector<int>& ids) {
  placement_.clear();
  for (const int id : ids) placement_.emplace_back(id);
  for (auto& [id, node] : nodes_) {
    if (node.raft) node.raft->set_member_hint(placement_);
    if (node.is_replica_deleted && std::ranges::count(ids, id) > 0) restart(id);
  }
}

// The clocks disagree, so a new leader's is often behind its log.
ClusterTime TestGroup::get_time(int id) const { return ClusterTime(tick_count_ + 5000 / id); }

int TestGroup::find_leader() const {
  for (auto item = leaders_.rbegin(); item != leaders_.rend(); ++item) {
    const auto& raft = nodes_.at(item->second).raft;
    if (raft && raft->get_role() == RaftRole::kLeader) return item->second;
  }
  return 0;
}

bool TestGroup::is_committed(std::string_view data) const {
  return std::ranges::any_of(committed_entries_,
                             [&](const auto& item) { return item.entry.get_data() == data; });
}

std::string TestGroup::describe_nodes() const {
  std::string text = fmt::format("placement {}\n", fmt::join(placement_, ","));
  for (const auto& [id, node] : nodes_) {
    if (!node.raft) continue;
    const RaftLog& log = node.raft->get_log();
    const RaftConfiguration& configuration = log.get_configuration();
    text += fmt::format(
        "node {}: term {}, leader {}, last {}/{}, commit {}, voters [{}] and learners [{}] at {}, "
        "recovering {}, awaiting [{}]\n",
        id, node.raft->get_term(), node.raft->get_leader(), log.get_last_position().term,
        log.get_last_index(), log.get_commit_index(), fmt::join(configuration.voters, ","),
        fmt::join(configuration.learners, ","), configuration.index, node.raft->is_recovering(),
        fmt::join(node.raft->get_awaited_nodes(), ","));
  }
  return text;
}

void TestGroup::tick(int id) {
  ++tick_count_;
  (*this)[id].tick(get_time(id));
}

bool TestGroup::propose(int id, std::string data) {
  return (*this)[id]
      .propose(std::make_shared<std::string>(std::move(data)), get_time(id))
      .has_value();
}

void TestGroup::request_read(int id) {
  nodes_[id].pending_reads[(*this)[id].request_read()] = get_commit_index();
}

bool TestGroup::reconfigure(int id) {
  return (*this)[id].reconfigure(placement_, /*placement_version=*/0, get_time(id));
}

void TestGroup::suspend_voter(int id, int voter) {
  (*this)[id].suspend_voter(NodeId(voter), get_time(id));
}

void TestGroup::compact_log(int id) {
  collect_output(id);
  TestNode& node = nodes_[id];
  const LogIndex index = node.raft->get_applicable_index();
  if (index == node.disk.snapshot.position.index) return;
  node.disk.snapshot = node.raft->get_log().get_snapshot_metadata(index);
  std::erase_if(node.disk.entries, [&](const RaftEntry& entry) { return entry.index <= index; });
  node.raft->compact_log(index);
}

void TestGroup::collect_output(int id) {
  TestNode& node = nodes_[id];
  if (!node.raft) return;
  RaftOutput output;
  node.raft->take_output(output);
  check_leader(id, *node.raft);
  check_committed_entries(node);
  for (const RaftReadResult& result : output.reads) check_read(node, result);
  for (const RaftMessage& message : output.messages) {
    std::string bytes;
    encode_raft_message(message, bytes);
    ByteReader reader(bytes);
    packets.push_back({id, static_cast<int>(message.peer.value),
                       decode_raft_message(NodeId(id), reader).value()});
  }
  for (const NodeId peer : output.snapshot_recipients) {
    packets.push_back({id, static_cast<int>(peer.value), {}, node.disk.snapshot});
  }
  if (output.write_id != 0) node.unsynced_writes.push_back(std::move(output));
}

void TestGroup::check_leader(int id, const Raft& raft) {
  if (raft.get_role() != RaftRole::kLeader) return;
  const auto [item, is_new] = leaders_.emplace(raft.get_term(), id);
  ASSERT_EQ(item->second, id) << "two leaders in term " << raft.get_term().value;
  if (!is_new) return;
  for (const auto& [entry, commit_term] : committed_entries_) {
    if (commit_term > raft.get_term() || entry.index < raft.get_log().get_base_index()) continue;
    ASSERT_TRUE(raft.get_log().contains(entry.get_position()))
        << "leader " << id << " lacks committed entry " << entry.index.value;
  }
}

void TestGroup::check_committed_entries(TestNode& node) {
  const RaftLog& log = node.raft->get_log();
  node.checked_index = std::max(node.checked_index, log.get_base_index());
  while (node.checked_index < log.get_commit_index()) {
    const size_t offset = node.checked_index.value++;
    const RaftEntry& entry = log.get_entry(node.checked_index);
    if (offset == committed_entries_.size()) {
      ASSERT_TRUE(offset == 0 || entry.time >= committed_entries_.back().entry.time);
      committed_entries_.push_back({entry, node.raft->get_term()});
    }
    const RaftEntry& expected = committed_entries_.at(offset).entry;
    ASSERT_TRUE(entry.term == expected.term && entry.time == expected.time &&
                entry.get_data() == expected.get_data())
        << "replicas disagree on committed entry " << entry.index.value;
  }
}

void TestGroup::check_read(TestNode& node, const RaftReadResult& result) {
  node.read_results.push_back(result);
  std::erase_if(node.pending_reads, [&](const auto& read) {
    if (read.first > result.read_id) return false;
    EXPECT_TRUE(!result.index || *result.index >= read.second) << "stale read " << read.first;
    return true;
  });
}

void TestGroup::sync_write(int id) {
  TestNode& node = nodes_[id];
  if (node.unsynced_writes.empty()) return;
  const RaftOutput& write = node.unsynced_writes.front();
  if (write.log_reset_index) node.disk.entries.clear();
  for (const RaftEntry& entry : write.entries) node.disk.write_entry(entry);
  if (write.hard_state) node.disk.hard_state = *write.hard_state;
  node.raft->on_persisted(write.write_id);
  node.unsynced_writes.pop_front();
  check_committed_entries(node);
}

void TestGroup::deliver(const Packet& packet) {
  TestNode& node = nodes_[packet.recipient];
  if (node.is_replica_deleted && packet.holds<RecoveryRequest>()) {
    const RecoveryResponse response{std::get<RecoveryRequest>(packet.message.body).nonce};
    packets.push_back(
        {packet.recipient, packet.sender, {NodeId(packet.recipient), Term(), response}});
  } else if (node.raft && !packet.snapshot) {
    node.raft->step(packet.message, get_time(packet.recipient));
    check_leader(packet.recipient, *node.raft);
    check_committed_entries(node);
  } else if (node.raft && packet.snapshot->position.index > node.raft->get_applicable_index()) {
    node.disk.snapshot = *packet.snapshot;
    node.raft->on_snapshot_installed(*packet.snapshot);
  }
  drop(packet);
}

void TestGroup::drop(const Packet& packet) {
  const auto& sender = nodes_[packet.sender].raft;
  if (packet.snapshot && sender) sender->on_snapshot_finished(NodeId(packet.recipient));
}

void TestGroup::settle() {
  for (bool has_progress = true; has_progress;) {
    has_progress = false;
    for (auto& [id, node] : nodes_) {
      collect_output(id);
      if (node.is_disk_stalled || node.unsynced_writes.empty()) continue;
      sync_write(id);
      has_progress = true;
    }
    for (const Packet& packet : std::exchange(packets, {})) {
      has_progress = true;
      if (is_blocked && is_blocked(packet)) {
        blocked_packets.push_back(packet);
        drop(packet);
      } else {
        deliver(packet);
      }
    }
  }
}

void TestGroup::run_ticks(int tick_count) {
  for (int step = 0; step < tick_count; ++step) {
    for (auto& [id, node] : nodes_) {
      if (node.raft) tick(id);
    }
    settle();
  }
}

bool TestGroup::elect(int id) {
  for (auto& [other_id, node] : nodes_) {
    if (!node.raft) continue;
    node.raft->step_down();
    node.raft->on_link_down(node.raft->get_leader());
  }
  for (uint32_t step = 0; step < 8 * options_.election_ticks; ++step) {
    tick(id);
    settle();
    if ((*this)[id].get_role() == RaftRole::kLeader) return true;
  }
  return false;
}

void TestGroup::isolate(std::set<int> ids) {
  is_blocked = [ids = std::move(ids)](const Packet& packet) {
    return ids.contains(packet.sender) != ids.contains(packet.recipient);
  };
}

}  // namespace subspace
