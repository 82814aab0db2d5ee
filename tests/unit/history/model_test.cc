// Compares History with plain vectors of all versions, across checkpoints, restarts and cleanup.

#include <map>

#include <gtest/gtest.h>

#include "common/path_counter.h"
#include "common/slot.h"
#include "history/archive/keyframe_selection.h"
#include "unit/history/history_node.h"
#include "unit/history/version_generator.h"

namespace subspace {
namespace {

constexpr uint32_t kShardCount = 3;
constexpr uint64_t kOwnerCount = 3;

struct ModelVessel {
  VersionPtr find_version(UniverseTime time) const {
    const auto next = std::ranges::upper_bound(versions, time, {}, &Version::stamp);
    return next == versions.begin() ? nullptr : *std::prev(next);
  }

  std::vector<VersionPtr> versions;
  // Both are parallel to `versions`. The head counts as a keyframe.
  std::vector<bool> is_keyframe;
  std::vector<ClusterTime> write_times;
  KeyframeState keyframe_state;
};

class ModelTest : public testing::TestWithParam<uint64_t> {
 protected:
  static HistoryOptions make_options() {
    constexpr std::array<Milliseconds, 4> kRetentions = {-1ms, 0ms, 20s, 1h};
    return {.shard_count = kShardCount,
            .exact_retention = kRetentions[GetParam() % kRetentions.size()],
            .cleanup_record_limit = 16,
            .tube_page_size = 16,
            .max_queued_change_bytes = 256 << 10};
  }

  ShardHistory& get_shard_history(VesselId vessel) {
    return *node.shards[get_shard(get_slot(vessel), kShardCount).value];
  }

  static std::string make_definition(const std::string& hash) { return hash + hash + "craft"; }

  void append_to_history(const ModelVessel& vessel, size_t index) {
    const VersionPtr& version = vessel.versions[index];
    ShardHistory& shard = get_shard_history(version->vessel);
    if (version->write_kind == v1::WRITE_KIND_CHANGE_DEFINITION) {
      const std::string hash = version->attributes->decode().definition_hash();
      shard.store_definition(hash, make_definition(hash));
    }
    if (version->is_event()) return shard.append(version);
    shard.append_update({.vessel = version->vessel,
                         .motion = version->motion,
                         .attitude = version->attitude,
                         .payload = version->payload});
  }

  void append_version(const Version& version) {
    ModelVessel& vessel = vessels[version.vessel];
    if (!vessel.versions.empty()) {
      vessel.is_keyframe.back() = select_keyframe(
          node.system, node.options, *vessel.versions.back(), version, vessel.keyframe_state);
    }
    vessel.versions.push_back(std::make_shared<Version>(version));
    vessel.is_keyframe.push_back(true);
    vessel.write_times.push_back(log_time);
    append_to_history(vessel, vessel.versions.size() - 1);
  }

  void launch_vessel() {
    v1::VesselAttributes attributes;
    attributes.set_owner_id(random.generate_below(kOwnerCount));
    const UniverseTime stamp = floor + Milliseconds(random.generate_below(100000));
    live_vessels.push_back(make_vessel_id(Slot(random.generate_bits()), vessels.size() + 1));
    append_version(
        random.make_launch(live_vessels.back(), random.generate_orbit(kEarth, stamp), attributes));
  }

  void append_event(const Version& head, v1::WriteKind kind) {
    v1::VesselAttributes attributes = head.attributes->decode();
    if (kind == v1::WRITE_KIND_TRANSFER_OWNERSHIP) {
      attributes.set_owner_id(random.generate_below(kOwnerCount));
    } else if (kind == v1::WRITE_KIND_CHANGE_DEFINITION) {
      attributes.set_definition_hash(std::string(32, static_cast<char>(random.generate_below(12))));
    } else if (kind == v1::WRITE_KIND_REMOVE) {
      std::erase(live_vessels, head.vessel);
    }
    attributes.set_host_id(kind == v1::WRITE_KIND_DOCK ? 99 : 0);
    const UniverseTime stamp = head.stamp + Milliseconds(random.generate_below(2) * 3000);
    append_version(VersionGenerator::make_event(head, kind, stamp, log_time, attributes));
  }

  void write_randomly() {
    if (live_vessels.size() < 12) return launch_vessel();
    const ModelVessel& vessel = vessels[random.choose_element(live_vessels)];
    if (vessel.versions.back()->attributes->is_docked()) {
      return append_event(*vessel.versions.back(), v1::WRITE_KIND_UNDOCK);
    }
    if (random.generate_bool(0.04)) {
      return append_event(*vessel.versions.back(), v1::WRITE_KIND_REMOVE);
    }
    if (random.generate_bool(0.3)) {
      const std::array kinds = {v1::WRITE_KIND_TRANSFER_OWNERSHIP, v1::WRITE_KIND_CHANGE_DEFINITION,
                                v1::WRITE_KIND_DOCK};
      return append_event(*vessel.versions.back(), random.choose_element(kinds));
    }
    for (uint64_t count = 1 << random.generate_below(8); count > 0; --count) {
      const Version& head = *vessel.versions.back();
      append_version(random.make_update(head, random.generate_next_motion(head)));
    }
  }

  // Loses unflushed checkpoints, and applies the missing versions again as the log would.
  void restart_and_replay() {
    node.restart_process();
    node.set_log_time(log_time);
    for (const auto& [id, vessel] : vessels) {
      const VersionPtr head = get_shard_history(id).find_head(id);
      // A tombstone below the floor is still visible to readers until cleanup erases it.
      if (!head && !node.read_versions({id}).value().versions.empty()) continue;
      for (size_t index = head ? head->sequence : 0; index < vessel.versions.size(); ++index) {
        append_to_history(vessel, index);
      }
    }
    raise_floor(floor);
  }

  void raise_floor(UniverseTime time) {
    floor = time;
    for (const auto& shard : node.shards) shard->set_cleanup_floor(floor);
  }

  // At or near a stamp of `vessel`, and not below the floor.
  UniverseTime generate_time(const ModelVessel& vessel) {
    const auto offset = random.generate_below(uint64_t{3} << random.generate_below(3) * 13);
    return std::max(floor,
                    random.choose_element(vessel.versions)->stamp + Milliseconds(offset) - 1ms);
  }

  // Cleanup of all earlier keyframes restarts classification, so after it only the error bound is
  // the same as the model's.
  bool must_retain(const ModelVessel& vessel, size_t index) const {
    if (expired_time) {
      return vessel.versions[index]->is_event() || index + 1 == vessel.versions.size() ||
             vessel.write_times[index] > *expired_time;
    }
    return node.options.is_exact_for_ever() || vessel.versions[index]->is_event() ||
           index + 1 == vessel.versions.size() ||
           (vessel.is_keyframe[index] && vessel.versions[0]->stamp >= floor) ||
           log_time - vessel.write_times[index] < node.options.exact_retention;
  }

  void check_heads() {
    uint64_t live_count = 0;
    for (const auto& shard : node.shards) live_count += shard->get_live_vessel_count();
    ASSERT_EQ(live_count, live_vessels.size());
    const auto& [id, vessel] = random.choose_element(vessels);
    const Version& expected = *vessel.versions.back();
    const VersionPtr head = get_shard_history(id).find_head(id);
    ASSERT_EQ(head != nullptr, !expected.is_removal());
    ASSERT_TRUE(!head || serialize_version(*head) == serialize_version(expected));
    if (!expected.is_removal() || expected.stamp < floor) return;
    const VersionRange newest =
        node.read_versions({id, {kMaxUniverseTime, kMaxUniverseTime}}).value();
    ASSERT_EQ(newest.versions.size(), 1);
    ASSERT_EQ(serialize_version(*newest.versions[0]), serialize_version(expected));
  }

  void check_state_at_time() {
    const auto& [id, vessel] = random.choose_element(vessels);
    const UniverseTime time = generate_time(vessel);
    const VersionPtr expected = vessel.find_version(time);
    const VersionRange range = node.read_versions({id, {time, time}}).value();
    if (expected && expected->is_removal() && expected->stamp < floor) return;
    ASSERT_EQ(range.versions.size(), expected ? 1 : 0);
    ASSERT_EQ(range.has_next(), vessel.versions.back()->stamp > time);
    if (!expected) return;
    const Version& actual = *range.versions[0];
    ASSERT_LE(actual.stamp, time);
    ASSERT_EQ(actual.attributes->get_encoded(), expected->attributes->get_encoded());
    const StateVector exact = locate(node.system, expected->motion, time).state;
    const StateVector thinned = locate(node.system, actual.motion, time).state;
    ASSERT_LE(norm(exact.position - thinned.position), 25);
    ASSERT_LE(norm(exact.velocity - thinned.velocity), 1);
  }

  void check_range() {
    const auto& [id, vessel] = random.choose_element(vessels);
    if (vessel.versions.back()->is_removal() && vessel.versions.back()->stamp < floor) return;
    VersionQuery query{id, {generate_time(vessel), generate_time(vessel)}};
    if (random.generate_bool(0.3)) query.interval = {floor, kEndOfTime};
    if (random.generate_bool(0.4))
      query.after_sequence = random.generate_below(vessel.versions.size());
    if (random.generate_bool(0.5)) query.limit = 1 + random.generate_below(20);
    query.events_only = random.generate_bool(0.2);
    const VersionRange range = node.read_versions(query).value();
    ASSERT_LE(range.versions.size(), query.limit);

    // An earlier keyframe may stand in for the version in effect. The loop then checks that every
    // version between the two may be dropped.
    VersionPtr first = vessel.find_version(query.interval.start);
    if (first && !range.versions.empty() && range.versions[0]->sequence < first->sequence) {
      first = vessel.versions[range.versions[0]->sequence - 1];
      ASSERT_TRUE(range.versions.size() == 1 || range.versions[1]->stamp > query.interval.start);
    }
    size_t matched_count = 0;
    size_t index = std::max(first ? first->sequence - 1 : 0, query.after_sequence);
    for (; index < vessel.versions.size(); ++index) {
      const VersionPtr& expected = vessel.versions[index];
      if (query.events_only && !expected->is_event()) continue;
      const bool is_selected = expected == first || (expected->stamp < query.interval.end &&
                                                     matched_count < query.limit);
      if (!is_selected && expected->stamp == range.next_stamp) break;
      if (is_selected && matched_count < range.versions.size() &&
          range.versions[matched_count]->sequence == expected->sequence) {
        ASSERT_EQ(serialize_version(*range.versions[matched_count++]),
                  serialize_version(*expected));
      } else {
        ASSERT_FALSE(must_retain(vessel, index)) << "sequence " << expected->sequence;
      }
    }
    ASSERT_EQ(matched_count, range.versions.size());
    ASSERT_EQ(range.has_next(), index < vessel.versions.size());
  }

  void check_listing() {
    ListingQuery query{PlayerId(random.generate_below(kOwnerCount)),
                       generate_time(random.choose_element(vessels).second)};
    const std::array bodies = {kSun, kEarth, kMoon};
    if (random.generate_bool(0.6)) query.filter = random.choose_element(bodies);
    query.limit = 1 + random.generate_below(8);

    std::vector<VesselId> expected;
    for (const auto& [id, vessel] : vessels) {
      const VersionPtr version = vessel.find_version(query.time);
      if (!version || version->is_removal()) continue;
      const BodyId body = locate(node.system, version->motion, query.time).body;
      const bool is_at_any_body =
          version->attributes->is_docked() && std::holds_alternative<BodyId>(query.filter);
      using Filter = decltype(query.filter);
      if (is_at_any_body || query.filter == Filter(body) ||
          query.filter == Filter(version->attributes->get_owner())) {
        expected.push_back(id);
      }
    }
    std::vector<VesselId> actual;
    do {
      const ListingPage page = node.list_vessels(query).value();
      ASSERT_LE(page.versions.size(), query.limit);
      for (const VersionPtr& version : page.versions) actual.push_back(version->vessel);
      query.after_vessel = page.next_after_vessel;
      ASSERT_TRUE(!vessels.contains(query.after_vessel) ||
                  vessels[query.after_vessel].find_version(query.time));
    } while (query.after_vessel != VesselId());
    ASSERT_EQ(actual, expected);
  }

  bool is_in_scene(const ModelVessel& vessel, const Tube& scene, UniverseTime time) const {
    const VersionPtr version = vessel.find_version(time);
    if (!version || version->is_removal() || version->attributes->is_docked()) return false;
    const Location location = locate(node.system, version->motion, time);
    const Vector3 centre = propagate(node.system, scene.reference, time).position;
    return !location.is_crashed && location.body == scene.reference.body &&
           norm(location.state.position - centre) <= scene.radius_m;
  }

  void check_scene() {
    const ModelVessel& focus = random.choose_element(vessels).second;
    const UniverseTime start = generate_time(focus);
    const VersionPtr version = focus.find_version(start);
    if (!version) return;
    const Tube scene{random.continue_motion(version->motion, start + 2s),
                     random.generate_bool(0.5) ? 10 : 3e6,
                     {start, start + 10s}};
    const std::vector<ShardId> shards = {ShardId(0), ShardId(1 + random.generate_below(2))};
    const std::vector<VesselContact> contacts = node.find_vessels(scene, shards).value();
    for (const auto& [id, vessel] : vessels) {
      const auto contact = std::ranges::find(contacts, id, &VesselContact::vessel);
      if (std::ranges::count(shards, get_shard(get_slot(id), kShardCount)) == 0) {
        ASSERT_EQ(contact, contacts.end());
        continue;
      }
      for (UniverseTime time = start; time < scene.interval.end; time = time + 1s) {
        if (!is_in_scene(vessel, scene, time)) continue;
        ASSERT_NE(contact, contacts.end());
        ASSERT_LE(contact->first_contact, time);
        ++contact_count;
        break;
      }
    }
  }

  void check_definition() {
    const auto& [id, vessel] = random.choose_element(vessels);
    const VersionPtr version = vessel.find_version(generate_time(vessel));
    if (!version || version->is_removal()) return;
    const std::string hash = version->attributes->decode().definition_hash();
    if (hash.empty()) return;
    ASSERT_EQ(node.read_definition(id, hash).value(), make_definition(hash));
  }

  void run_step() {
    log_time = log_time + 200ms;
    node.set_log_time(log_time);
    write_randomly();
    if (random.generate_bool(0.3)) node.start_checkpoint(random.generate_below(kShardCount));
    if (random.generate_bool(0.5)) write_randomly();
    if (random.generate_bool(0.02)) node.checkpoint_all();
    if (random.generate_bool(0.02)) node.simulation.run_for(10s);
    if (random.generate_bool(0.01)) restart_and_replay();
    // The only files are those of the orbit index.
    if (random.generate_bool(0.005)) node.machine.get_disk().corrupt_random_file();
    if (random.generate_bool(0.02)) {
      raise_floor(floor + Milliseconds(1 << random.generate_below(24)));
    }
    std::array checks = {&ModelTest::check_heads, &ModelTest::check_state_at_time,
                         &ModelTest::check_range, &ModelTest::check_listing,
                         &ModelTest::check_scene, &ModelTest::check_definition};
    for (int count = 0; count < 3; ++count) (this->*random.choose_element(checks))();
  }

  HistoryNode node{GetParam(), make_options()};
  VersionGenerator random{GetParam()};
  std::map<VesselId, ModelVessel> vessels;
  std::vector<VesselId> live_vessels;
  ClusterTime log_time;
  UniverseTime floor;
  // Set if the retention changes: the latest write time that any retention so far has passed.
  std::optional<ClusterTime> expired_time;
  int contact_count = 0;
};

TEST_P(ModelTest, ReadsMatchTheModelAndCleanupLeavesNothing) {
  for (int step = 0; step < 1000; ++step) ASSERT_NO_FATAL_FAILURE(run_step()) << "step " << step;
  EXPECT_GT(contact_count, 100);

  while (!live_vessels.empty()) {
    append_event(*vessels[live_vessels.back()].versions.back(), v1::WRITE_KIND_REMOVE);
  }
  raise_floor(kMaxUniverseTime);
  for (int round = 0; round < 200; ++round) node.checkpoint_all();
  node.set_log_time(log_time + 2h);
  node.simulation.run_for(10min);
  node.checkpoint_all();
  EXPECT_EQ(node.list_keys(Table::kHeads).size(), kShardCount);
  for (const Table table :
       {Table::kKeyframes, Table::kDetail, Table::kTubes, Table::kDefinitions, Table::kQueues}) {
    EXPECT_EQ(node.list_keys(table).size(), 0) << "table " << static_cast<int>(table);
  }
}

TEST_P(ModelTest, ReadsMatchTheModelWhileTheRetentionChanges) {
  constexpr std::array<Milliseconds, 5> kRetentions = {-1ms, -1ms, 4s, 20s, 1h};
  expired_time = ClusterTime();
  for (int step = 0; step < 500; ++step) {
    if (random.generate_bool(0.04)) node.set_exact_retention(random.choose_element(kRetentions));
    if (!node.options.is_exact_for_ever()) {
      expired_time = std::max(*expired_time, log_time + 200ms - node.options.exact_retention);
    }
    ASSERT_NO_FATAL_FAILURE(run_step()) << "step " << step;
    for (int count = 0; count < 3; ++count) ASSERT_NO_FATAL_FAILURE(check_range());
  }
}

TEST_P(ModelTest, ReadsMatchTheModelAfterTheChangeQueueHasOverflowed) {
  const PathCounter& overflows = path_counter<"change_queue_overflowed">;
  for (int round = 0; round < 4; ++round) {
    const uint64_t initial_count = overflows.get_count();
    node.reader_loop->pause();
    // The writer goes on for at least three checkpoints after the overflow, so vessels are packed.
    for (int step = 0, late_count = 0; late_count < 30; ++step) {
      ASSERT_LT(step, 1000);
      late_count += overflows.get_count() > initial_count;
      write_randomly();
      node.simulation.run_for(10ms);
      if (step % 10 == 0) node.checkpoint_all();
    }
    node.reader_loop->resume();
    for (int count = 0; count < 20; ++count) ASSERT_NO_FATAL_FAILURE(check_scene());
    for (int step = 0; step < 40; ++step) ASSERT_NO_FATAL_FAILURE(run_step()) << "step " << step;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ModelTest, testing::Range<uint64_t>(0, 12));

}  // namespace
}  // namespace subspace
