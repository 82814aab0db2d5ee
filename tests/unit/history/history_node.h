#pragma once

#include <gtest/gtest.h>

#include "history/shard_history.h"
#include "model/definition_frame.h"
#include "subspace/v1/settings.pb.h"
#include "support/simulated_machine.h"
#include "support/simulated_object_store.h"

namespace subspace {

// A History with all shards attached, on a simulated machine.
class HistoryNode {
 public:
  // A `real_store` replaces the machine's.
  HistoryNode(uint64_t seed, const HistoryOptions& history_options,
              KeyValueStore* real_store = nullptr, SimulatedBucket* bucket = nullptr)
      : simulation(seed),
        machine(simulation, "node"),
        options(history_options),
        real_store_(real_store),
        bucket_(bucket) {
    start_history();
  }

  void restart_process() {
    machine.kill_process();
    shards.clear();
    history.reset();
    machine.start_process();
    start_history();
  }

  // Does nothing while another checkpoint is in flight.
  void start_checkpoint(size_t shard_index) {
    if (std::exchange(is_checkpointing, true)) return;
    Checkpoint checkpoint = shards[shard_index]->begin_checkpoint();
    machine.get_loop().run_in_background(
        BackgroundQueue::kStore,
        [&store = get_store(), encode = std::move(checkpoint.encode)]() mutable {
          WriteBatch batch;
          EXPECT_EQ(encode(store, batch), absl::OkStatus());
          EXPECT_EQ(store.write(batch), absl::OkStatus());
        },
        [this, on_written = std::move(checkpoint.on_written)]() mutable {
          on_written();
          is_checkpointing = false;
        });
  }

  void wait_for_checkpoint() {
    EXPECT_TRUE(simulation.run_until([&] { return !is_checkpointing; }));
  }

  void checkpoint_all() {
    wait_for_checkpoint();
    for (size_t index = 0; index < shards.size(); ++index) {
      start_checkpoint(index);
      wait_for_checkpoint();
    }
    EXPECT_EQ(get_store().flush(), absl::OkStatus());
  }

  void set_log_time(ClusterTime time) {
    for (const auto& shard : shards) shard->set_log_time(time);
  }

  void set_exact_retention(Milliseconds retention) {
    options.exact_retention = retention;
    v1::Settings settings;
    settings.set_shard_count(options.shard_count);
    settings.set_exact_retention_ms(retention.count());
    history->apply_settings(settings);
  }

  // Waits until it has applied every change so far.
  HistoryReader& get_reader() {
    SUBSPACE_CHECK(simulation.run_until([&] { return history->are_readers_current(); }));
    return *reader_;
  }

  // `start_read` passes its argument to one of the reader's methods as the callback.
  template <typename Result>
  StatusOr<Result> wait_for_result(const auto& start_read) {
    std::optional<StatusOr<Result>> result;
    start_read([&](StatusOr<Result> value) { result = std::move(value); });
    EXPECT_FALSE(result) << "the callback ran before the call returned";
    SUBSPACE_CHECK(simulation.run_until([&] { return result.has_value(); }));
    return *std::move(result);
  }

  StatusOr<VersionRange> read_versions(const VersionQuery& query) {
    const auto start_read = [&](auto on_done) { get_reader().read_versions({query}, on_done); };
    SUBSPACE_ASSIGN_OR_RETURN(auto ranges, wait_for_result<std::vector<VersionRange>>(start_read));
    return ranges.at(0);
  }

  StatusOr<std::string> read_definition(VesselId vessel, const std::string& hash) {
    const ShardId shard = get_shard(get_slot(vessel), history->get_options().shard_count);
    const auto start_read = [&](auto on_done) {
      get_reader().read_definitions({{shard, hash}}, /*awaits_object_store=*/true, on_done);
    };
    SUBSPACE_ASSIGN_OR_RETURN(const auto frames,
                              wait_for_result<std::vector<std::string>>(start_read));
    if (frames.at(0).empty()) return absl::NotFoundError("the shard retains no such definition");
    return decompress_definition_frame(frames[0]).value();
  }

  StatusOr<std::vector<VesselContact>> find_vessels(const Tube& scene,
                                                    const std::vector<ShardId>& selected_shards) {
    const auto start_query = [&](auto on_done) {
      get_reader().find_vessels(scene, selected_shards, on_done);
    };
    SUBSPACE_ASSIGN_OR_RETURN(SceneContacts result, wait_for_result<SceneContacts>(start_query));
    EXPECT_EQ(result.radius_m, scene.radius_m);
    return std::move(result.contacts);
  }

  StatusOr<ListingPage> list_vessels(const ListingQuery& query) {
    return wait_for_result<ListingPage>(
        [&](auto on_done) { get_reader().list_vessels(query, shard_ids, on_done); });
  }

  std::vector<std::string> list_keys(Table table) {
    std::vector<std::string> keys;
    const auto cursor = get_store().create_cursor(table);
    for (cursor->seek_at_or_after({}); cursor->is_valid(); cursor->move_next()) {
      keys.emplace_back(cursor->get_key());
    }
    return keys;
  }

  const SolarSystem& system = SolarSystem::get_built_in();
  Simulation simulation;
  SimulatedMachine machine;
  HistoryOptions options;
  std::unique_ptr<History> history;
  std::vector<std::unique_ptr<ShardHistory>> shards;
  std::vector<ShardId> shard_ids;
  SimulatedEventLoop* reader_loop = nullptr;
  bool is_checkpointing = false;

 private:
  KeyValueStore& get_store() { return real_store_ ? *real_store_ : machine.get_store(); }

  void start_history() {
    is_checkpointing = false;
    shard_ids.clear();
    if (bucket_) object_store_.emplace(simulation, machine.get_loop(), *bucket_);
    history = std::make_unique<History>(machine.get_loop(), get_store(), machine.get_file_system(),
                                        system, options,
                                        ColdTierDependencies{bucket_ ? &*object_store_ : nullptr});
    reader_loop = &machine.get_loop().add_sibling();
    reader_ = &history->add_reader(*reader_loop);
    for (uint32_t index = 0; index < options.shard_count; ++index) {
      const ShardId shard = shard_ids.emplace_back(index);
      shards.push_back(ShardHistory::load(system, options, shard, get_store()).value());
      shards.back()->attach(*history);
    }
  }

  HistoryReader* reader_ = nullptr;
  KeyValueStore* real_store_;
  SimulatedBucket* bucket_;
  std::optional<SimulatedObjectStore> object_store_;
};

}  // namespace subspace
