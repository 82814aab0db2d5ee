#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "bench/enum_array.h"
#include "bench/link_conditions.h"
#include "bench/random.h"
#include "common/ids.h"
#include "common/status.h"
#include "subspace/v1/settings.pb.h"

// The contents of a scenario file. docs/benchmark.md describes each key.

namespace subspace::bench {

enum class Activity { kThrusting, kCloseFlying, kCoasting, kWarping, kIdle, kCount };
inline constexpr EnumNames<Activity> kActivityNames{"thrusting", "close_flying", "coasting",
                                                    "warping", "idle"};
using ActivityMix = EnumArray<Activity, double>;

enum class Action {
  kLaunch,
  kRemove,
  kDock,
  kTrade,
  kChangeDefinition,
  kGetDefinition,
  kChangeFocus,
  kChat,
  kSync,
  kLogin,
  kPlanFlight,
  kSearch,
  kAttachModule,
  kPurchase,
  kCount
};
inline constexpr EnumNames<Action> kActionNames{
    "launch",         "remove",       "dock",          "trade",   "change_definition",
    "get_definition", "change_focus", "chat",          "sync",    "login",
    "plan_flight",    "search",       "attach_module", "purchase"};

enum class ChannelKind { kGlobal, kRegional, kGroup, kDirect, kCount };
inline constexpr EnumNames<ChannelKind> kChannelKindNames{"global", "regional", "group", "direct"};

enum class StepKind {
  kSetActivity,
  kSplit,
  kGather,
  kSync,
  kStall,
  kLogout,
  kSetTradeRate,
  kSwitchCraft,
  kCount
};
inline constexpr EnumNames<StepKind> kStepKindNames{
    "set_activity", "split", "gather", "sync", "stall", "logout", "set_trade_rate", "switch_craft"};

enum class Downloads { kNone, kHotStation, kAll, kCount };
inline constexpr EnumNames<Downloads> kDownloadsNames{"none", "hot_station", "all"};

enum class FaultKind {
  kKill,
  kPause,
  kPartition,
  kEmptyDisk,
  kOldDisk,
  kRestartAll,
  kKillMachine,
  kRestartMachine,
  kDestroyMachine,
  kAddMachine,
  kDrainMachine,
  kSlowDisk,
  kSlowLink,
  kCpuQuota,
  kSilenceMachine,
  kLoseQuorum,
  kExternal,
  kCount
};
inline constexpr EnumNames<FaultKind> kFaultKindNames{
    "kill",          "pause",        "partition",       "empty_disk",      "old_disk",
    "restart_all",   "kill_machine", "restart_machine", "destroy_machine", "add_machine",
    "drain_machine", "slow_disk",    "slow_link",       "cpu_quota",       "silence_machine",
    "lose_quorum",   "external"};

enum class PartitionShape { kNode, kMinority, kOneWay, kOneLink, kFlapping, kCount };
inline constexpr EnumNames<PartitionShape> kPartitionShapeNames{"node", "minority", "one_way",
                                                                "one_link", "flapping"};

enum class FaultTarget { kRandom, kBusiest, kStationLeader, kNewest, kCount };
inline constexpr EnumNames<FaultTarget> kFaultTargetNames{"random", "busiest", "station_leader",
                                                          "newest"};

struct Region {
  bool is_landed() const { return launch_site_count > 0; }

  std::string name;
  double share = 0;
  std::vector<BodyId> bodies;
  Range periapsis_altitude_km{200, 2000};
  Range eccentricity{0, 0.01};
  Range inclination_deg{0, 110};
  uint32_t crossing_vessels_per_site = 0;
  uint32_t launch_site_count = 0;
  double launch_site_radius_km = 20;
};

struct UniverseSpec {
  uint32_t account_count = 0;
  uint32_t vessel_count = 0;
  uint32_t station_count = 1;
  double debris_share = 0.75;
  double station_zipf_exponent = 1.1;
  double lag_median_s = 3600;
  double lag_p99_s = 86'400;
  double formation_size_median = 11;
  double formation_size_p90 = 90;
  double catalog_site_share = 0.25;
  uint32_t payload_bytes = 128;
  double definition_median_bytes = 1400;
  double definition_p99_bytes = 120'000;
  double debris_definition_share = 0;
  uint32_t large_station_count = 0;
  bool is_hot_station_large = false;
};

struct ChatSpec {
  uint32_t regional_channel_count = 1;
  uint32_t group_channel_count = 1;
  double group_channel_zipf_exponent = 0;
  EnumArray<ChannelKind, double> shares{0.02, 0.08, 0.5, 0.4};
};

// Something that every bot of a cohort does once, between at_s and at_s + spread_s.
struct Step {
  StepKind kind = StepKind::kSetActivity;
  double at_s = 0;
  double spread_s = 0;
  Range jump_s{10, 600};
  std::string event;
  bool moves_to_hot_station = false;
  std::optional<ActivityMix> activity;
  double trades_per_second = 0;
  std::vector<std::string> regions;
};

struct TourSpec {
  std::string event;
  // Of each kind.
  uint32_t write_count = 0;
};

struct Cohort {
  // Per bot and second.
  double get_mean_update_rate(const ActivityMix& mix) const;

  std::string name;
  uint32_t count = 0;
  // Zero gives each player a subspace.
  uint32_t subspace_count = 0;
  double subspace_zipf_exponent = 0;
  uint32_t crew_size = 1;
  uint32_t crews_per_site = 1;
  // Zero spreads the crews evenly.
  double site_zipf_exponent = 0;
  // Empty selects all regions.
  std::string region;
  std::optional<double> lag_s;
  std::optional<Range> login_at_s;
  bool is_measured = true;
  // The report also gives the figures of all cohorts with the same label together.
  std::string label;

  double trailing_share = 0;
  Range trailing_gap_s{5, 20};
  double moves_per_hour = 0;
  uint32_t stationary_subspace_count = 0;

  ActivityMix activity{0, 0, 0, 0, 1};
  EnumArray<Activity, double> updates_per_second{5, 20, 0.2, 0, 0};
  Range activity_duration_s{12, 36};
  Range warp_rate{10, 100'000};
  EnumArray<Action, double> actions_per_hour{};
  uint32_t debris_per_launch = 3;
  bool debris_has_definition = true;
  double burn_turn_rate_rad_s = 0.1;
  uint32_t trades_per_visit = 1;
  bool visits_hot_station = false;
  uint32_t owned_vessel_count = 2;
  Downloads downloads = Downloads::kNone;
  bool has_distant_focus = false;
  bool focuses_on_ship = false;
  double datagram_share = 1;
  // Of each direction between a bot and its node.
  LinkConditions link;

  // If positive, each bot keeps this many updates of its owned vessels in flight.
  uint32_t pipeline_depth = 0;
  double pipeline_zipf_exponent = 0.99;

  std::vector<Step> steps;
  TourSpec tour;
};

// A named subspace, lag_s behind the latest initial one.
struct EventSpec {
  std::string name;
  double lag_s = 0;
};

struct Phase {
  std::string name;
  uint32_t at_s = 0;
  double wait_limit_factor = 1;
};

struct Fault {
  FaultKind kind = FaultKind::kKill;
  uint32_t at_s = 0;
  uint32_t duration_s = 5;
  PartitionShape shape = PartitionShape::kNode;
  FaultTarget target = FaultTarget::kRandom;
  // Counts from 1, and overrides `target` unless it is zero.
  uint32_t node = 0;
  // The same for the first node of a machine.
  uint32_t machine = 0;
  bool drops_page_cache = false;
  // A slow disk has only the delay.
  LinkConditions conditions;
  double cpu_share = 0.25;
};

// Such as "kill" or "partition (one_way)".
std::string describe_fault(const Fault& fault);

struct Scenario {
  bool has_fault(FaultKind kind) const;
  bool needs_peer_proxy() const {
    return has_fault(FaultKind::kPartition) || has_fault(FaultKind::kSlowLink) ||
           link.is_impaired();
  }
  size_t get_initial_machine_count() const { return (node_count - 1) / nodes_per_machine + 1; }

  uint32_t duration_s = 60;
  double warmup_s = 5;
  double ramp_logins_per_node_second = 100;
  double max_bot_lag_ms = 100;
  // complete_cluster_layout() replaces a zero in these two.
  uint32_t node_count = 0;
  // Of those, the nodes that hold replicas.
  uint32_t data_node_count = 0;
  uint32_t nodes_per_machine = 1;
  // Unless it is zero, it determines nodes_per_machine, and node_count is rounded up to match.
  uint32_t machine_count = 0;
  // Of each direction between two machines.
  LinkConditions link;
  double sync_delay_ms = 0;
  std::vector<std::string> node_config;
  v1::Settings settings;
  UniverseSpec universe;
  ChatSpec chat;
  std::vector<Region> regions;
  std::vector<Cohort> cohorts;
  std::vector<EventSpec> events;
  // Both are sorted by at_s.
  std::vector<Phase> phases;
  std::vector<Fault> faults;
};

// Errors start with "<file>:<line>: ".
StatusOr<Scenario> read_scenario(const std::string& path);

// Multiplies the populations. A positive one stays positive.
void scale_scenario(double factor, Scenario& scenario);

}  // namespace subspace::bench
