#include "simulation/run_config.h"

#include "orbit/solar_system.h"
#include "simulation/random_choice.h"

namespace subspace {
namespace {

constexpr size_t kMaxDataNodeCount = 48;

// The workload's states jump by metres to kilometres, so each limit refuses some of them.
void add_authority(SeededRandom& random, v1::Settings& settings) {
  settings.set_max_acceleration_m_s2(choose_value(random, {0, 20, 5'000, 5'000}));
  settings.set_max_burn_ms(choose_value(random, {2'000, 120'000}));
  settings.set_are_crashes_final(random.generate_bool(0.5));
  if (random.generate_bool(0.5)) return;
  for (const BodyId body : {kEarth, kMoon}) {
    v1::LaunchSite& site = *settings.add_launch_sites();
    site.set_body_id(body.value);
    site.set_max_orbit_altitude_m(100'000'000);
  }
  v1::LaunchSite& site = *settings.add_launch_sites();
  site.set_body_id(kEarth.value);
  site.set_radius_m(500);
}

// Small enough that expiry, thinning and every cap take effect within seconds.
v1::Settings generate_settings(SeededRandom& random) {
  v1::Settings settings;
  settings.set_shard_count(generate_between(random, 1, 8));
  settings.set_warp_timeout_ms(choose_value(random, {4'000, 10'000}));
  settings.set_login_timeout_ms(choose_value(random, {5'000, 10'000}));
  settings.set_subspace_retention_ms(choose_value(random, {2'000, 60'000}));
  settings.set_max_stamp_age_ms(choose_value(random, {1'000, 10'000}));

  settings.set_request_timeout_ms(choose_value(random, {1'000, 3'000, 10'000}));
  settings.set_max_commands_per_second(choose_value(random, {3, 50, 50, 50, 50, 50}));
  settings.set_max_pending_requests(choose_value(random, {4, 1024, 1024}));
  if (random.generate_bool(0.2)) settings.set_max_outbox_bytes(1 << 10);
  settings.set_max_vessels_per_account(choose_value(random, {3, 10'000, 10'000}));
  settings.set_daily_goods_allowance(choose_value(random, {100, 100'000, 100'000}));
  if (random.generate_bool(0.3)) {
    v1::GoodAllowance& allowance = *settings.add_good_allowances();
    allowance.set_good_id(1);
    allowance.set_daily_allowance(50);
  }
  if (random.generate_bool(0.15)) settings.set_event_retention_ms(1'000);
  settings.set_lead_limit_ms(choose_value<int64_t>(random, {5'000, 30 * kDay.count()}));
  settings.set_max_view_size(choose_value(random, {3, 8, 256, 256}));
  settings.set_near_set_size(std::min(settings.max_view_size(), choose_value(random, {2U, 32U})));
  settings.set_max_page_size(choose_value(random, {7, 1000}));
  settings.set_exact_retention_ms(choose_value(random, {-1, -1, 1'000, 5'000}));
  settings.set_chat_retention_ms(choose_value(random, {-1, -1, -1, 4'000}));
  if (random.generate_bool(0.25)) add_authority(random, settings);
  return settings;
}

NodeOptions generate_node_options(SeededRandom& random) {
  NodeOptions options;
  ReplicationOptions& replication = options.replication;
  const auto shrink_size = [&random](size_t& size, size_t small_size, double probability) {
    if (random.generate_bool(probability)) size = small_size;
  };
  replication.checkpoint_interval = choose_value<Duration>(random, {300ms, 1s, 3s, 10s});
  replication.snapshot_timeout = choose_value<Duration>(random, {2s, 20s});
  replication.update_commit_target = choose_value<Duration>(random, {0ms, 8ms, 8ms, 15ms});
  replication.log.segment_bytes = choose_value(random, {4 << 10, 32 << 10, 256 << 10});
  replication.log.prewrite_bytes = 4 << 10;
  replication.log.max_spare_segments = choose_value(random, {0, 2, 16});
  shrink_size(replication.retained_log_bytes, 1 << 10, 0.6);
  replication.max_spilled_log_age = choose_value<Duration>(random, {0s, 0s, 4s, 5min});
  shrink_size(replication.snapshot_chunk_bytes, 1 << 10, 0.6);
  shrink_size(replication.snapshot_bytes_per_second, 256 << 10, 0.3);
  shrink_size(replication.max_outgoing_snapshots, 1, 0.3);
  shrink_size(replication.max_entry_bytes, 256, 0.2);
  shrink_size(replication.max_inflight_bytes, 1 << 10, 0.2);
  shrink_size(replication.max_uncommitted_bytes, 2 << 10, 0.2);
  shrink_size(replication.apply_slice_bytes, 128, 0.2);
  shrink_size(replication.max_unsynced_bytes, 4 << 10, 0.1);
  shrink_size(replication.log_memory_bytes, 256 << 10, 0.2);
  shrink_size(options.gateway.definition_cache_bytes, 2 << 10, 0.5);
  if (replication.snapshot_chunk_bytes == 1 << 10) {
    shrink_size(options.mesh.link.max_queued_bytes, 48 << 10, 0.2);
  }

  shrink_size(options.history.tube_page_size, 1, 0.5);
  shrink_size(options.history.max_queued_change_bytes, 4 << 10, 0.3);
  shrink_size(options.shard_server.max_proposal_queue_bytes, 2 << 10, 0.5);
  options.shard_server.floor_delay = choose_value<Duration>(random, {2s, 10min});
  options.shard_server.floor_interval = choose_value<Duration>(random, {500ms, 2s});
  options.shard_server.purge_interval = choose_value<Duration>(random, {3s, 6h});
  replication.log.purge_interval = options.shard_server.purge_interval;
  options.control.planning_interval = choose_value<Duration>(random, {100ms, 500ms});
  options.control.rebuild_delay = choose_value<Duration>(random, {500ms, 2s, 10s});
  options.control.max_incoming_moves = choose_value(random, {1, 4});
  options.control.leader_return_delay = choose_value<Duration>(random, {500ms, 10s});
  if (random.generate_bool(0.25)) {
    // The load of about two players.
    options.control.min_busiest_cores = 300e-6;
    options.control.load_averaging_time = 1s;
    options.control.load_move_interval = 1s;
  }
  options.view.min_degradable_cost = 0;
  shrink_size(options.view.max_feed_window_bytes, 256, 0.3);
  options.gateway.redirects_players = random.generate_bool(0.7);
  shrink_size(options.shard_server.broadcast_reader_count, 2, 0.2);
  return options;
}

void generate_small_cluster(SeededRandom& random, RunConfig& config) {
  SimulatedClusterOptions& cluster = config.cluster;
  cluster.data_node_count = choose_value(random, {3, 3, 3, 4, 4, 5});
  cluster.gateway_node_count = choose_value(random, {0, 0, 1, 2, 5});
  cluster.scene_loop_count = choose_value(random, {0, 1, 1, 2});
  cluster.gateway_loop_count = choose_value(random, {0, 1, 2, 3});
  config.player_count = generate_between(random, 3, 9);
}

void generate_crowd(SeededRandom& random, RunConfig& config) {
  config.cluster.settings.set_max_view_size(choose_value(random, {3, 4, 8, 12}));
  config.cluster.settings.set_near_set_size(choose_value(random, {1, 2}));
  config.cluster.settings.set_max_vessels_per_account(10'000);
  config.cluster.node.view.min_crowd_viewer_count = choose_value(random, {0, 0, 2});
  config.cluster.node.view.max_small_scene_size = choose_value(random, {16, 1024});
  config.cluster.node.view.max_active_landing_count = choose_value(random, {2, 192});
  config.target_vessel_count = 60;
  config.site_count = 1;
}

// Production queue sizes: the small ones are below what this many peers need.
void configure_large_cluster(size_t node_count, RunConfig& config) {
  SimulatedClusterOptions& cluster = config.cluster;
  cluster.data_node_count = std::min(node_count, kMaxDataNodeCount);
  cluster.gateway_node_count = node_count - cluster.data_node_count;
  cluster.settings = {};
  cluster.settings.set_exact_retention_ms(-1);
  cluster.node = {};
  cluster.node.replication.log = {.segment_bytes = 256 << 10, .prewrite_bytes = 4 << 10};
  config.network = {};
  config.takes_backup = false;
  config.fault_phase_duration = 5s;
  config.player_count = 100;
  config.target_vessel_count = 100;
  config.mean_action_interval = 500ms;
}

}  // namespace

RunConfig generate_run_config(uint64_t seed, const RunOptions& options) {
  // Complemented, so that this stream differs from the scheduler's.
  SeededRandom random(~seed);
  RunConfig config{.seed = seed, .options = options};
  config.cluster.settings = generate_settings(random);
  config.cluster.node = generate_node_options(random);
  config.cluster.loop.max_clock_drift_ppm = choose_value(random, {0, 200, 20'000});
  config.cluster.loop.background_latency.max = choose_value<Duration>(random, {300us, 300us, 5ms});
  config.cluster.loop.slow_disk_latency.max = choose_value<Duration>(random, {100ms, 1500ms});
  config.network.latency.max = choose_value<Duration>(random, {250us, 2ms, 15ms});
  config.network.send_buffer_bytes = choose_value(random, {2 << 10, 64 << 10});
  config.network.receive_window_bytes = config.network.send_buffer_bytes * 4;

  config.fault_phase_duration = random.generate_duration({10s, 25s});
  config.mean_fault_interval = choose_value<Duration>(random, {400ms, 1s, 2s, 3s});
  config.max_fault_duration = config.mean_fault_interval * choose_value(random, {1, 2, 4});
  config.changes_membership = random.generate_bool(0.35);
  config.takes_backup = random.generate_bool(0.25);
  config.target_vessel_count = choose_value(random, {6, 12, 30});
  config.site_count = choose_value(random, {1, 1, 2, 3});
  config.mean_action_interval = choose_value<Duration>(random, {50ms, 100ms, 200ms});
  const int64_t start_year = choose_value(random, {1, 30, 1'000'000});
  config.start_time =
      UniverseTime(generate_between(random, 0, kDay.count())) + start_year * 365 * kDay;

  // Only without faults can the checker bound the lag of a view.
  if (options.node_count == 0 && random.generate_bool(0.1)) config.options.has_faults = false;

  // A fault could delay an attempt past so short a retention, and it would then take effect again.
  if (!config.options.has_faults) config.cluster.settings.set_request_retention_ms(12'000);

  config.ends_with_cut_link = config.options.has_faults && random.generate_bool(0.3);
  generate_small_cluster(random, config);
  if (options.has_crowd) generate_crowd(random, config);
  if (options.node_count > 0) configure_large_cluster(options.node_count, config);
  return config;
}

std::string describe_run_config(const RunConfig& config) {
  return fmt::format("seed {}: {} data nodes, {} gateway-only nodes, {} players, drift {} ppm, {}",
                     config.seed, config.cluster.data_node_count, config.cluster.gateway_node_count,
                     config.player_count, config.cluster.loop.max_clock_drift_ppm,
                     config.cluster.settings.ShortDebugString());
}

}  // namespace subspace
