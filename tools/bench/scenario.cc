#include "bench/scenario.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include <fmt/ranges.h>

#include "config/toml_reader.h"
#include "orbit/solar_system.h"

namespace subspace::bench {
namespace {

constexpr int kMaxBaseDepth = 8;
constexpr int64_t kMaxCount = 100'000'000;
constexpr int64_t kMaxRunTimeS = 86'400;
constexpr double kMaxLagS = 1e13;
constexpr double kMaxDelayMs = 60'000;
constexpr double kMaxLossPercent = 50;

// A table with `min` and `max`.
void read_range(TomlReader& table, std::string_view key, Range& range, Range limits) {
  if (!table.has_key(key)) return;
  TomlReader bounds = table.get_table(key);
  bounds.require_key("min");
  bounds.require_key("max");
  bounds.read_number("min", range.min, limits.min, limits.max);
  bounds.read_number("max", range.max, range.min, limits.max);
}

template <typename Enum>
void read_enum(TomlReader& table, std::string_view key, const EnumNames<Enum>& names, Enum& value) {
  std::string name(names[value]);
  table.read_string(key, name);
  const auto match = std::ranges::find(names.values, name);
  if (match == names.values.end()) {
    return table.add_error(
        key, fmt::format("\"{}\" is not one of {}", name, fmt::join(names.values, ", ")));
  }
  value = static_cast<Enum>(match - names.values.begin());
}

template <typename Enum>
void read_rates(TomlReader table, const EnumNames<Enum>& names, EnumArray<Enum, double>& rates) {
  for (const Enum key : list_enumerators<Enum>()) table.read_number(names[key], rates[key], 0, 1e6);
}

// Unlike rates, shares replace those of the base as a whole.
template <typename Enum>
void read_shares(TomlReader& table, std::string_view key, const EnumNames<Enum>& names,
                 EnumArray<Enum, double>& shares) {
  if (!table.has_key(key)) return;
  read_rates(table.get_table(key), names, shares = {});
  if (std::ranges::max(shares.values) == 0) table.add_error(key, "must have a positive share");
}

// Reads an array of named tables. One that has the name of an entry of the base changes that entry.
// Beside such entries a new one must say so, or a misspelled name would go unnoticed.
template <typename Entry, typename ReadEntry>
void read_entries(TomlReader& root, std::string_view key, std::vector<Entry>& entries,
                  ReadEntry read_entry) {
  std::vector<std::string> base_names;
  std::ranges::transform(entries, std::back_inserter(base_names), &Entry::name);
  std::set<std::string> names;
  for (TomlReader& table : root.get_tables(key)) {
    std::string name;
    bool is_new = base_names.empty();
    table.require_key("name");
    table.read_string("name", name);
    table.read_boolean("is_new", is_new);
    auto entry = std::ranges::find(entries, name, &Entry::name);
    if (name.empty()) {
      table.add_error("name", "must not be empty");
    } else if (!names.insert(name).second) {
      table.add_error("name", fmt::format("\"{}\" occurs twice in this file", name));
    } else if (is_new && entry != entries.end()) {
      table.add_error("name",
                      fmt::format("\"{}\" has is_new = true, but the base defines it", name));
    } else if (!is_new && entry == entries.end()) {
      table.add_error(
          "name", fmt::format("\"{}\" is not one of the base's ({}); set is_new = true to add it",
                              name, fmt::join(base_names, ", ")));
    }
    if (entry == entries.end()) entry = entries.insert(entry, Entry{.name = name});
    read_entry(table, *entry);
  }
}

template <typename Entry>
void check_reference(TomlReader& table, std::string_view key, const std::vector<Entry>& entries,
                     const std::string& name) {
  if (std::ranges::count(entries, name, &Entry::name) == 0) {
    table.add_error(key, fmt::format("\"{}\" is not defined", name));
  }
}

template <typename Entry>
void read_reference(TomlReader& table, std::string_view key, const std::vector<Entry>& entries,
                    std::string& name) {
  table.read_string(key, name);
  if (table.has_key(key)) check_reference(table, key, entries, name);
}

void read_link(TomlReader& table, LinkConditions& link) {
  double round_trip_ms = 2 * link.delay_ms;
  table.read_number("round_trip_ms", round_trip_ms, 0, kMaxDelayMs);
  link.delay_ms = round_trip_ms / 2;
  table.read_number("loss_percent", link.loss_percent, 0, kMaxLossPercent);
}

void read_universe(TomlReader table, UniverseSpec& universe) {
  table.read_integer("account_count", universe.account_count, 0, kMaxCount);
  table.read_integer("vessel_count", universe.vessel_count, 0, kMaxCount);
  table.read_integer("station_count", universe.station_count, 1, kMaxCount);
  table.read_integer("large_station_count", universe.large_station_count, 0, kMaxCount);
  table.read_boolean("is_hot_station_large", universe.is_hot_station_large);
  table.read_integer("payload_bytes", universe.payload_bytes, 8, 65'536);
  table.read_number("debris_share", universe.debris_share, 0, 1);
  table.read_number("station_zipf_exponent", universe.station_zipf_exponent, 0, 10);
  table.read_number("catalog_site_share", universe.catalog_site_share, 0, 1);
  table.read_number("debris_definition_share", universe.debris_definition_share, 0, 1);
  const auto read_percentiles = [&](const char* median_key, double& median, const char* tail_key,
                                    double& tail, double maximum) {
    table.read_number(median_key, median, 0.01, maximum);
    table.read_number(tail_key, tail, median, maximum);
    if (tail < median)
      table.add_error(median_key, fmt::format("{} exceeds {} {}", median, tail_key, tail));
  };
  read_percentiles("lag_median_s", universe.lag_median_s, "lag_p99_s", universe.lag_p99_s,
                   kMaxLagS);
  read_percentiles("formation_size_median", universe.formation_size_median, "formation_size_p90",
                   universe.formation_size_p90, 400);
  read_percentiles("definition_median_bytes", universe.definition_median_bytes,
                   "definition_p99_bytes", universe.definition_p99_bytes, 1e6);
}

void read_chat(TomlReader table, ChatSpec& chat) {
  table.read_integer("regional_channel_count", chat.regional_channel_count, 1, kMaxCount);
  table.read_integer("group_channel_count", chat.group_channel_count, 1, kMaxCount);
  table.read_number("group_channel_zipf_exponent", chat.group_channel_zipf_exponent, 0, 10);
  read_shares(table, "shares", kChannelKindNames, chat.shares);
}

void read_cluster(TomlReader table, Scenario& scenario) {
  table.read_integer("node_count", scenario.node_count, 1, 1000);
  table.read_integer("data_node_count", scenario.data_node_count, 1, 1000);
  table.read_integer("nodes_per_machine", scenario.nodes_per_machine, 1, 1000);
  table.read_integer("machine_count", scenario.machine_count, 1, 1000);
  if (scenario.machine_count != 0 && scenario.nodes_per_machine != 1) {
    table.add_error("machine_count", "cannot be combined with nodes_per_machine");
  }
  read_link(table, scenario.link);
  table.read_number("sync_delay_ms", scenario.sync_delay_ms, 0, kMaxDelayMs);
  table.read_strings("node_config", scenario.node_config);
  table.get_table("settings").read_message(scenario.settings);
}

void read_region(TomlReader& table, Region& region) {
  if (region.bodies.empty()) table.require_key("share");
  table.read_number("share", region.share, 1e-6, 1e6);
  std::vector<std::string> body_names;
  table.read_strings("bodies", body_names);
  if (table.has_key("bodies")) region.bodies.clear();
  for (const std::string& name : body_names) {
    const Body* body = SolarSystem::get_built_in().find_body(name);
    if (body == nullptr)
      return table.add_error("bodies", fmt::format("\"{}\" is not a built-in body", name));
    region.bodies.push_back(body->id);
  }
  if (region.bodies.empty()) table.add_error("bodies", "must name at least one body");
  read_range(table, "periapsis_altitude_km", region.periapsis_altitude_km, {30, 1e10});
  read_range(table, "eccentricity", region.eccentricity, {0, 0.9});
  read_range(table, "inclination_deg", region.inclination_deg, {0, 180});
  table.read_integer("crossing_vessels_per_site", region.crossing_vessels_per_site, 0, kMaxCount);
  table.read_integer("launch_site_count", region.launch_site_count, 0, kMaxCount);
  table.read_number("launch_site_radius_km", region.launch_site_radius_km, 0, 500);
}

Step read_step(TomlReader& table, const Scenario& scenario) {
  Step step;
  table.require_key("kind");
  table.require_key("at_s");
  read_enum(table, "kind", kStepKindNames, step.kind);
  table.read_number("at_s", step.at_s, 0, kMaxRunTimeS);
  table.read_number("spread_s", step.spread_s, 0, kMaxRunTimeS);
  if (step.kind == StepKind::kSetActivity) table.require_key("activity");
  if (table.has_key("activity"))
    read_shares(table, "activity", kActivityNames, step.activity.emplace());
  if (step.kind == StepKind::kSplit || step.kind == StepKind::kGather) {
    read_range(table, "jump_s", step.jump_s, {1, 300'000});
  } else if (step.kind == StepKind::kSync) {
    table.require_key("event");
    read_reference(table, "event", scenario.events, step.event);
    table.read_boolean("moves_to_hot_station", step.moves_to_hot_station);
  } else if (step.kind == StepKind::kSetTradeRate) {
    table.require_key("trades_per_second");
    table.read_number("trades_per_second", step.trades_per_second, 0, 1000);
  } else if (step.kind == StepKind::kSwitchCraft) {
    table.read_strings("regions", step.regions);
    if (step.regions.empty()) table.add_error("regions", "must name at least one region");
    for (const std::string& name : step.regions) {
      check_reference(table, "regions", scenario.regions, name);
    }
  }
  return step;
}

void read_tour(TomlReader table, const Scenario& scenario, TourSpec& tour) {
  table.require_key("event");
  read_reference(table, "event", scenario.events, tour.event);
  table.require_key("write_count");
  table.read_integer("write_count", tour.write_count, 0, kMaxCount);
}

void read_cohort_placement(TomlReader& table, const Scenario& scenario, Cohort& cohort) {
  table.read_integer("subspace_count", cohort.subspace_count, 0, kMaxCount);
  table.read_number("subspace_zipf_exponent", cohort.subspace_zipf_exponent, 0, 10);
  table.read_integer("crew_size", cohort.crew_size, 1, kMaxCount);
  table.read_integer("crews_per_site", cohort.crews_per_site, 1, kMaxCount);
  table.read_number("site_zipf_exponent", cohort.site_zipf_exponent, 0, 10);
  read_reference(table, "region", scenario.regions, cohort.region);
  if (table.has_key("lag_s"))
    table.read_number("lag_s", cohort.lag_s.emplace(), -kMaxLagS, kMaxLagS);
  table.read_number("trailing_share", cohort.trailing_share, 0, 1);
  read_range(table, "trailing_gap_s", cohort.trailing_gap_s, {0.001, 600});
  table.read_number("moves_per_hour", cohort.moves_per_hour, 0, 180);
  table.read_integer("stationary_subspace_count", cohort.stationary_subspace_count, 0, kMaxCount);
}

void read_cohort(TomlReader& table, const Scenario& scenario, Cohort& cohort) {
  if (cohort.count == 0) table.require_key("count");
  table.read_integer("count", cohort.count, 0, kMaxCount);
  table.read_boolean("is_measured", cohort.is_measured);
  table.read_string("label", cohort.label);
  if (table.has_key("login_at_s"))
    read_range(table, "login_at_s", cohort.login_at_s.emplace(), {0, kMaxRunTimeS});
  read_cohort_placement(table, scenario, cohort);

  read_shares(table, "activity", kActivityNames, cohort.activity);
  read_rates(table.get_table("updates_per_second"), kActivityNames, cohort.updates_per_second);
  if (cohort.updates_per_second[Activity::kWarping] > 0) {
    table.add_error("updates_per_second", "must be 0 for warping");
  }
  read_range(table, "activity_duration_s", cohort.activity_duration_s, {0.1, kMaxRunTimeS});
  read_range(table, "warp_rate", cohort.warp_rate, {5, 1e9});
  read_rates(table.get_table("actions_per_hour"), kActionNames, cohort.actions_per_hour);
  table.read_integer("debris_per_launch", cohort.debris_per_launch, 0, 1000);
  table.read_boolean("debris_has_definition", cohort.debris_has_definition);
  table.read_number("burn_turn_rate_rad_s", cohort.burn_turn_rate_rad_s, 0, 1);
  table.read_integer("trades_per_visit", cohort.trades_per_visit, 1, 100'000);
  table.read_boolean("visits_hot_station", cohort.visits_hot_station);
  table.read_integer("owned_vessel_count", cohort.owned_vessel_count, 0, 100'000);
  read_enum(table, "downloads", kDownloadsNames, cohort.downloads);
  table.read_boolean("has_distant_focus", cohort.has_distant_focus);
  table.read_boolean("focuses_on_ship", cohort.focuses_on_ship);
  table.read_number("datagram_share", cohort.datagram_share, 0, 1);
  read_link(table, cohort.link);
  table.read_integer("pipeline_depth", cohort.pipeline_depth, 0, 10'000);
  table.read_number("pipeline_zipf_exponent", cohort.pipeline_zipf_exponent, 0, 10);
  if (cohort.pipeline_depth > 0 && cohort.owned_vessel_count == 0) {
    table.add_error("owned_vessel_count", "must be positive if pipeline_depth is");
  }
  for (TomlReader& step : table.get_tables("steps"))
    cohort.steps.push_back(read_step(step, scenario));
  if (table.has_key("tour")) read_tour(table.get_table("tour"), scenario, cohort.tour);
}

void read_event(TomlReader& table, EventSpec& event) {
  table.read_number("lag_s", event.lag_s, -kMaxLagS, kMaxLagS);
}

void read_phase(TomlReader& table, Phase& phase) {
  table.require_key("at_s");
  table.read_integer("at_s", phase.at_s, 0, kMaxRunTimeS);
  table.read_number("wait_limit_factor", phase.wait_limit_factor, 0.01, 1000);
}

Fault read_fault(TomlReader& table) {
  Fault fault;
  table.require_key("kind");
  table.require_key("at_s");
  read_enum(table, "kind", kFaultKindNames, fault.kind);
  table.read_integer("at_s", fault.at_s, 0, kMaxRunTimeS);
  table.read_integer("duration_s", fault.duration_s, 0, kMaxRunTimeS);
  if (fault.kind == FaultKind::kPartition)
    read_enum(table, "shape", kPartitionShapeNames, fault.shape);
  if (fault.kind == FaultKind::kRestartAll)
    table.read_boolean("drops_page_cache", fault.drops_page_cache);
  if (fault.kind == FaultKind::kSlowDisk || fault.kind == FaultKind::kSlowLink) {
    table.read_number("delay_ms", fault.conditions.delay_ms, 0, kMaxDelayMs);
    if (fault.kind == FaultKind::kSlowLink)
      table.read_number("loss_percent", fault.conditions.loss_percent, 0, kMaxLossPercent);
    if (!fault.conditions.is_impaired()) table.add_error("delay_ms", "must be positive");
  }
  if (fault.kind == FaultKind::kCpuQuota) table.read_number("cpu_share", fault.cpu_share, 0.001, 1);
  read_enum(table, "target", kFaultTargetNames, fault.target);
  table.read_integer("node", fault.node, 1, 1000);
  if (fault.node == 0) table.read_integer("machine", fault.machine, 1, 1000);
  return fault;
}

Status apply_file(const std::filesystem::path& path, int depth, Scenario& scenario) {
  SUBSPACE_ASSIGN_OR_RETURN(TomlReader root, TomlReader::parse_file(path));
  std::filesystem::path base_path;
  root.read_path("base", base_path);
  if (!base_path.empty() && depth == kMaxBaseDepth) {
    root.add_error("base",
                   fmt::format("is nested more than {} deep, or forms a cycle", kMaxBaseDepth));
  } else if (!base_path.empty()) {
    SUBSPACE_RETURN_IF_ERROR(apply_file(base_path, depth + 1, scenario));
  }

  root.read_integer("duration_s", scenario.duration_s, 1, kMaxRunTimeS);
  root.read_number("warmup_s", scenario.warmup_s, 0, kMaxRunTimeS);
  root.read_number("ramp_logins_per_node_second", scenario.ramp_logins_per_node_second, 1, 1e6);
  root.read_number("max_bot_lag_ms", scenario.max_bot_lag_ms, 0, 1e6);
  read_cluster(root.get_table("cluster"), scenario);
  read_universe(root.get_table("universe"), scenario.universe);
  read_chat(root.get_table("chat"), scenario.chat);
  read_entries(root, "regions", scenario.regions, read_region);
  read_entries(root, "events", scenario.events, read_event);
  read_entries(root, "phases", scenario.phases, read_phase);
  read_entries(root, "cohorts", scenario.cohorts,
               [&](TomlReader& table, Cohort& cohort) { read_cohort(table, scenario, cohort); });
  for (TomlReader& table : root.get_tables("faults")) scenario.faults.push_back(read_fault(table));

  std::erase_if(scenario.cohorts, [](const Cohort& cohort) { return cohort.count == 0; });
  SUBSPACE_RETURN_IF_ERROR(root.finish());
  if (depth > 0) return absl::OkStatus();
  // A running node cannot be told to reach a new node through the proxy.
  if (scenario.needs_peer_proxy() && scenario.has_fault(FaultKind::kAddMachine)) {
    root.add_error(
        "faults",
        "cannot have both partition and add_machine, or add_machine with slow or lossy links");
  }
  if (scenario.regions.empty()) root.add_error("regions", "must have at least one entry");
  if (scenario.cohorts.empty())
    root.add_error("cohorts", "must have an entry with a positive count");
  return root.finish();
}

}  // namespace

std::string describe_fault(const Fault& fault) {
  std::vector<std::string> details;
  if (fault.kind == FaultKind::kPartition) details.emplace_back(kPartitionShapeNames[fault.shape]);
  if (fault.kind == FaultKind::kCpuQuota) details.push_back(fmt::format("{}", fault.cpu_share));
  if (fault.conditions.delay_ms > 0)
    details.push_back(fmt::format("{} ms", fault.conditions.delay_ms));
  if (fault.conditions.loss_percent > 0)
    details.push_back(fmt::format("{}% loss", fault.conditions.loss_percent));
  const std::string_view name = kFaultKindNames[fault.kind];
  return details.empty() ? std::string(name)
                         : fmt::format("{} ({})", name, fmt::join(details, ", "));
}

double Cohort::get_mean_update_rate(const ActivityMix& mix) const {
  const auto& shares = mix.values;
  return std::inner_product(shares.begin(), shares.end(), updates_per_second.values.begin(), 0.0) /
         std::reduce(shares.begin(), shares.end());
}

bool Scenario::has_fault(FaultKind kind) const {
  return std::ranges::count(faults, kind, &Fault::kind) > 0;
}

StatusOr<Scenario> read_scenario(const std::string& path) {
  Scenario scenario;
  SUBSPACE_RETURN_IF_ERROR(apply_file(path, 0, scenario));
  std::ranges::stable_sort(scenario.phases, {}, &Phase::at_s);
  std::ranges::stable_sort(scenario.faults, {}, &Fault::at_s);
  return scenario;
}

void scale_scenario(double factor, Scenario& scenario) {
  const auto scale_count = [factor](uint32_t& count) {
    if (count > 0) count = std::clamp<int64_t>(std::llround(count * factor), 1, kMaxCount);
  };
  scale_count(scenario.universe.account_count);
  scale_count(scenario.universe.vessel_count);
  scale_count(scenario.universe.station_count);
  scale_count(scenario.universe.large_station_count);
  // The global channel keeps its rate in a larger universe, whose regional channels multiply.
  auto& shares = scenario.chat.shares;
  const double excess_share = shares[ChannelKind::kGlobal] * (1 - 1 / std::max(factor, 1.0));
  shares[ChannelKind::kGlobal] -= excess_share;
  shares[ChannelKind::kRegional] += excess_share;
  scale_count(scenario.chat.regional_channel_count);
  scale_count(scenario.chat.group_channel_count);
  for (Region& region : scenario.regions) scale_count(region.launch_site_count);
  for (Cohort& cohort : scenario.cohorts) {
    scale_count(cohort.count);
    scale_count(cohort.subspace_count);
    scale_count(cohort.stationary_subspace_count);
  }
}

}  // namespace subspace::bench
