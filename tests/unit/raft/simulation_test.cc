#include <algorithm>
#include <cstdlib>
#include <numeric>

#include <gtest/gtest.h>

#include "test_group.h"

namespace subspace {
namespace {

constexpr int kNodeCount = 5;
// Small limits, so that short runs reach them.
constexpr RaftOptions kOptions{.heartbeat_ticks = 1,
                               .election_ticks = 4,
                               .max_append_bytes = 150,
                               .max_inflight_entries = 6,
                               .max_uncommitted_bytes = 2000};

// Drives a group with random inputs and faults, then heals everything and expects progress.
class RandomSchedule {
 public:
  explicit RandomSchedule(uint64_t seed)
      : random_(seed), group_(seed % 4 == 0 ? 5 : 3, kNodeCount, kOptions, seed) {}

  void run_faults(int step_count) {
    using Action = void (RandomSchedule::*)(int);
    const std::pair<Action, double> actions[] = {{&RandomSchedule::deliver_packet, 400},
                                                 {&RandomSchedule::sync_write, 150},
                                                 {&RandomSchedule::tick, 60},
                                                 {&RandomSchedule::propose, 15},
                                                 {&RandomSchedule::request_read, 10},
                                                 {&RandomSchedule::reconfigure, 15},
                                                 {&RandomSchedule::suspend_voter, 2},
                                                 {&RandomSchedule::disturb_packet, 20},
                                                 {&RandomSchedule::deliver_delayed_packet, 10},
                                                 {&RandomSchedule::crash, 1},
                                                 {&RandomSchedule::restart, 2},
                                                 {&RandomSchedule::replace_disk, 3},
                                                 {&RandomSchedule::restart_all, 0.1},
                                                 {&RandomSchedule::change_links, 1},
                                                 {&RandomSchedule::change_placement, 0.5},
                                                 {&RandomSchedule::change_leader, 4},
                                                 {&RandomSchedule::compact_log, 2},
                                                 {&RandomSchedule::delete_replica, 5}};
    // Each seed has its own mix, because some bugs need one fault often and the others rarely.
    std::vector<double> weights;
    for (const auto& [action, weight] : actions) {
      weights.push_back(weight * (weight > 50 ? 1 + pick(3) : (1 << pick(6)) / 8.0));
    }
    std::discrete_distribution<size_t> distribution(weights.begin(), weights.end());
    for (int step = 0; step < step_count; ++step) {
      const int id = pick_node();
      const Action action = actions[distribution(random_)].first;
      if (group_.get_node(id).raft) {
        (this->*action)(id);
      } else if (pick(40) == 0) {
        restart(id);
      }
      group_.collect_output(pick_node());
    }
  }

  void heal_and_expect_progress() {
    for (int id = 1; id <= kNodeCount; ++id) {
      if (!group_.get_node(id).raft) restart(id);
    }
    for (int step = 0; step < 200; ++step) {
      group_.run_ticks(1);
      if (const int leader = group_.find_leader()) group_.reconfigure(leader);
    }
    SCOPED_TRACE(group_.describe_nodes());
    const int leader = group_.find_leader();
    ASSERT_NE(leader, 0);
    ASSERT_TRUE(group_.reconfigure(leader));
    ASSERT_TRUE(group_.propose(leader, "final"));
    group_.settle();
    ASSERT_TRUE(group_.is_committed("final"));
    for (const NodeId voter : group_[leader].get_log().get_configuration().voters) {
      const TestNode& node = group_.get_node(voter.value);
      group_.request_read(voter.value);
      group_.settle();
      EXPECT_TRUE(node.pending_reads.empty());
      EXPECT_TRUE(is_serving(voter.value));
      EXPECT_EQ(node.raft->get_applicable_index(), group_.get_commit_index());
    }
  }

  uint64_t get_commit_count() const { return group_.get_commit_index().value; }
  uint64_t get_disk_loss_count() const { return disk_loss_count_; }

 private:
  int pick(size_t count) { return static_cast<int>(random_() % count); }
  int pick_node() { return 1 + pick(kNodeCount); }
  int prefer_leader(int id) {
    return group_.find_leader() != 0 && pick(2) ? group_.find_leader() : id;
  }

  bool is_serving(int id) {
    const auto& raft = group_.get_node(id).raft;
    return raft && raft->get_catch_up_index() &&
           raft->get_applicable_index() >= *raft->get_catch_up_index();
  }

  void tick(int id) { group_.tick(id); }
  void sync_write(int id) { group_.sync_write(id); }
  void propose(int id) { group_.propose(prefer_leader(id), std::to_string(pick(1'000'000))); }
  void request_read(int id) { group_.request_read(id); }
  void reconfigure(int id) { group_.reconfigure(prefer_leader(id)); }
  void suspend_voter(int id) { group_.suspend_voter(prefer_leader(id), pick_node()); }
  void compact_log(int id) { group_.compact_log(id); }
  void delete_replica(int id) { group_.delete_replica_if_removed(id); }

  void restart(int id) {
    if (!group_.get_node(id).is_replica_deleted) group_.restart(id);
  }

  Packet take_packet() {
    const auto position = group_.packets.begin() + (pick(8) == 0 ? pick(group_.packets.size()) : 0);
    Packet packet = std::move(*position);
    group_.packets.erase(position);
    return packet;
  }

  void deliver_packet(int /*id*/) {
    if (group_.packets.empty()) return;
    do {
      const Packet packet = take_packet();
      if (cut_links_.contains({packet.sender, packet.recipient})) {
        group_.drop(packet);
      } else {
        group_.deliver(packet);
      }
    } while (group_.packets.size() > 30);
  }

  // Delays a packet for any length of time, or forever, and may deliver it now as well.
  void disturb_packet(int /*id*/) {
    if (group_.packets.empty()) return;
    const Packet& packet = delayed_packets_[pick(32)] = take_packet();
    pick(3) == 0 ? group_.deliver(packet) : group_.drop(packet);
  }

  void deliver_delayed_packet(int /*id*/) {
    const auto item = delayed_packets_.find(pick(32));
    if (item != delayed_packets_.end()) group_.deliver(item->second);
  }

  // Tears the write that is in progress.
  void crash(int id) {
    TestNode& node = group_.get_node(id);
    if (!node.unsynced_writes.empty()) {
      const RaftOutput& write = node.unsynced_writes.front();
      if (write.log_reset_index) node.disk.entries.clear();
      for (const RaftEntry& entry :
           std::span(write.entries).first(pick(write.entries.size() + 1))) {
        node.disk.write_entry(entry);
      }
    }
    group_.crash(id);
  }

  void restart_all(int /*id*/) {
    for (int id = 1; id <= kNodeCount; ++id) restart(id);
  }

  // A disk is lost only when the previous victim has caught up, or is that victim's again.
  void replace_disk(int id) {
    if (pick(3) == 0) {
      disk_copies_[id] = group_.get_node(id).disk;
    } else if (victim_ == 0 || victim_ == id || is_serving(victim_) ||
               group_.get_node(victim_).is_replica_deleted) {
      victim_ = id;
      ++disk_loss_count_;
      group_.restart_with_disk(id, pick(2) ? disk_copies_[id] : TestDisk());
    }
  }

  void change_links(int id) {
    if (pick(2) == 0) return cut_links_.clear();
    for (int peer = 1; peer <= kNodeCount; ++peer) {
      if (pick(4) != 0) cut_links_.insert({id, peer});
      if (pick(4) != 0) cut_links_.insert({peer, id});
    }
  }

  void change_placement(int /*id*/) {
    std::vector<int> ids(kNodeCount);
    std::iota(ids.begin(), ids.end(), 1);
    std::ranges::shuffle(ids, random_);
    ids.resize(2 + pick(3));
    group_.set_placement(ids);
  }

  void change_leader(int id) {
    group_[id].on_link_down(group_[id].get_leader());
    group_[prefer_leader(id)].transfer_leadership(NodeId(pick_node()));
  }

  std::mt19937_64 random_;
  TestGroup group_;
  std::set<std::pair<int, int>> cut_links_;
  std::map<int, Packet> delayed_packets_;
  std::map<int, TestDisk> disk_copies_;
  int victim_ = 0;
  uint64_t disk_loss_count_ = 0;
};

uint64_t get_environment_number(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text ? std::stoull(text) : default_value;
}

TEST(RaftSimulation, IsSafeUnderFaultsAndLiveAfterHealing) {
  const uint64_t first_seed = get_environment_number("RAFT_FIRST_SEED", 1);
  const uint64_t seed_count = get_environment_number("RAFT_SEED_COUNT", 300);
  uint64_t commit_count = 0;
  uint64_t disk_loss_count = 0;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("RAFT_FIRST_SEED={}", seed));
    RandomSchedule schedule(seed);
    schedule.run_faults(20'000);
    commit_count += schedule.get_commit_count();
    disk_loss_count += schedule.get_disk_loss_count();
    schedule.heal_and_expect_progress();
  }
  fmt::print("{} entries committed under faults, {} disks lost\n", commit_count, disk_loss_count);
  // Safety holds trivially in a group that never gets anywhere.
  EXPECT_TRUE(HasFailure() || seed_count < 100 || commit_count > 20 * seed_count);
}

}  // namespace
}  // namespace subspace
