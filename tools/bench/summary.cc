#include "bench/summary.h"

#include <fmt/format.h>

#include "bench/thread_report.h"

namespace subspace::bench {
namespace {

std::string format_wait_table(const Json& waits) {
  std::string text = fmt::format("{:<16}{:>10}{:>9}{:>9}{:>9}{:>18}{:>7}\n", "wait (ms)", "count",
                                 "p50", "p99", "p99.9", "worst window p99", "limit");
  for (const auto& item : waits.items()) {
    const Json& wait = item.value();
    text += fmt::format("{:<16}{:>10.0f}{:>9.1f}{:>9.1f}{:>9.1f}{:>18.1f}", item.key(),
                        get_number(wait, "count"), get_ms(wait, "p50"), get_ms(wait, "p99"),
                        get_ms(wait, "p999"), get_ms(wait, "worst_window_p99"));
    if (wait.contains("p99_limit")) text += fmt::format("{:>7.0f}", get_ms(wait, "p99_limit"));
    text += wait.value("is_met", true) ? "\n" : "  missed\n";
  }
  return text;
}

std::string format_fault(const Json& fault) {
  std::string text =
      fmt::format("After {}: longest write gap {:.0f} ms, longest view gap {:.0f} ms",
                  fault["description"].get<std::string>(), get_number(fault, "write_gap_ms"),
                  get_number(fault, "view_gap_ms"));
  if (const auto gaps = fault.find("after_return"); gaps != fault.end()) {
    text += fmt::format("; after the return {:.0f} and {:.0f} ms",
                        get_number(*gaps, "write_gap_ms"), get_number(*gaps, "view_gap_ms"));
  }
  return text + "\n";
}

std::string format_counts(const Json& counts) {
  std::string text;
  for (const auto& item : counts.items()) {
    text += fmt::format("{}{} {}", text.empty() ? "" : ", ", item.value().dump(), item.key());
  }
  return text.empty() ? "none" : text;
}

std::string format_missed_waits(const Json& waits) {
  std::vector<std::string> misses;
  for (const auto& item : waits.items()) {
    if (!item.value().value("is_met", true)) misses.push_back(item.key());
  }
  return misses.empty() ? "none" : fmt::to_string(fmt::join(misses, ", "));
}

std::string format_traffic_columns(const Json& traffic) {
  const Json& waits = traffic["latency_ms"];
  return fmt::format(
      "{:>13.0f}{:>11.0f}{:>9.1f}%{:>12.0f}{:>9.1f}{:>9.1f}{:>9.1f}  {}\n",
      get_number(traffic, "deliveries_per_second"), get_number(traffic, "bytes_per_player_second"),
      100 * get_number(traffic, "degraded_view_share"),
      get_number(traffic, "station_decisions_per_second"), get_ms(waits["update_ack"], "p99"),
      get_ms(waits["command"], "p99"), get_ms(waits["landing"], "p99"), format_missed_waits(waits));
}

std::string format_phase_table(const Json& phases) {
  if (phases.empty()) return "";
  std::string text = fmt::format(
      "\n{:<16}{:>8}{:>10}{:>7}{:>7}{:>13}{:>11}{:>10}{:>12}{:>9}{:>9}{:>9}  {}\n",
      "phase (p99, ms)", "players", "subspaces", "cores", "MiB", "deliveries/s", "B/player/s",
      "degraded", "decisions/s", "update", "command", "landing", "missed waits");
  for (const auto& item : phases.items()) {
    const Json& phase = item.value();
    const Json server = phase["server"].is_null() ? Json::object() : phase["server"];
    text += fmt::format("{:<16}{:>8.0f}{:>10.0f}{:>7.2f}{:>7.0f}{}", item.key(),
                        get_number(phase, "peak_online_count"),
                        get_number(phase, "peak_subspace_count"), get_number(server, "cpu_cores"),
                        get_number(server, "final_memory_bytes") / (1 << 20),
                        format_traffic_columns(phase));
    for (const auto& label : phase["labels"].items()) {
      text += fmt::format("  {:<46}{}", label.key(), format_traffic_columns(label.value()));
    }
  }
  return text;
}

std::string format_return_table(const Json& faults) {
  constexpr std::array kColumns{"update_ack", "update_delivery", "landing", "command",
                                "chat",       "replay"};
  std::string text;
  for (const Json& fault : faults) {
    if (!fault.contains("after_return")) continue;
    const Json& waits = fault["after_return"]["latency_ms"];
    text += fmt::format("  {:<22}", fault["description"].get<std::string>());
    for (const std::string name : kColumns)
      text += fmt::format("{:>{}.1f}", get_ms(waits[name], "p99"), name.size() + 3);
    text += fmt::format("   {}\n", format_missed_waits(waits));
  }
  if (text.empty()) return text;
  return fmt::format("{:<24}   {}   missed waits\n{}", "p99 after a return (ms)",
                     fmt::join(kColumns, "   "), text);
}

std::string format_part_table(const Json& parts) {
  if (parts.empty()) return "";
  std::string text =
      fmt::format("{:<24}{:>8}{:>15}{:>6}{:>7}{:>13}{:>21}{:>7}\n", "part", "players",
                  "cores: server", "bots", "steal", "bot lag (ms)", "clock: uncertainty", "drift");
  for (const Json& part : parts) {
    text += fmt::format(
        "{:<4.0f}{:<20}{:>8.0f}{:>15.2f}{:>6.2f}{:>7.2f}{:>13.1f}{:>21.1f}{:>7.1f}\n",
        get_number(part, "number"), part.value("host", ""), get_number(part, "player_count"),
        get_number(part, "server_cpu_cores"), get_number(part, "bot_cpu_cores"),
        get_number(part, "steal_cores"), get_number(part, "bot_lag_p99_ms"),
        get_number(part, "clock_uncertainty_ms"), get_number(part, "clock_drift_ms"));
  }
  return text;
}

std::string format_check(const Json& report) {
  if (report["violation_count"].is_null()) return "The run was not checked.\n";
  std::string text;
  if (report["is_sample_check"]) {
    text =
        "The check is a sample: it cannot detect that a view lacks a vessel or a write of another "
        "part. `merge --record` with the records of all parts can.\n";
  }
  for (const Json& violation : report["violations"])
    text += "Violation: " + violation.get<std::string>() + "\n";
  return text + fmt::format("Checked: {}\nViolations: {:.0f}\n", format_counts(report["checked"]),
                            get_number(report, "violation_count"));
}

}  // namespace

std::string format_summary(const Json& report) {
  std::string text = format_wait_table(report["latency_ms"]) + format_phase_table(report["phases"]);
  text += fmt::format("\n{:.0f} players, {:.0f} vessels, up to {:.0f} subspaces\n",
                      get_number(report, "player_count"), get_number(report, "vessel_count"),
                      get_number(report, "peak_subspace_count"));
  text += fmt::format(
      "Per second: {:.0f} updates, {:.0f} deliveries, {:.0f} frames, {:.1f} warp ends, {:.1f} "
      "syncs\n",
      get_number(report, "updates_per_second"), get_number(report, "deliveries_per_second"),
      get_number(report, "frames_per_second"), get_number(report, "warp_ends_per_second"),
      get_number(report, "syncs_per_second"));
  text += fmt::format(
      "Views: p50 {:.0f} and p90 {:.0f} vessels, {:.0f}% of entries crossing, {:.1f} live viewers "
      "per update\n",
      get_number(report["view_size"], "p50"), get_number(report["view_size"], "p90"),
      100 * get_number(report, "crossing_entry_share"),
      get_number(report, "live_viewers_per_update"));
  text += fmt::format("View time outside faults: {:.3g}% degraded, {:.3g}% incomplete\n",
                      100 * get_number(report, "degraded_view_share"),
                      100 * get_number(report, "incomplete_view_share"));
  text += fmt::format(
      "Per player and second: {:.0f} bytes in {:.1f} frames, {:.0f} IP bytes in {:.1f} packets\n",
      get_number(report, "bytes_per_player_second"), get_number(report, "frames_per_player_second"),
      get_number(report, "ip_bytes_per_player_second"),
      get_number(report, "packets_per_player_second"));
  text += fmt::format("Refusals: {}\nBots: {:.2f} cores, p99 lag {:.1f} ms\n",
                      format_counts(report["refusals"]), get_number(report["bots"], "cpu_cores"),
                      get_number(report, "bot_lag_p99_ms"));
  if (const Json& server = report["server"]; !server.is_null()) {
    text += fmt::format("Server: {:.2f} cores, {:.1f} us per update, peak memory {:.0f} MiB\n",
                        get_number(server, "cpu_cores"), get_number(server, "cpu_us_per_update"),
                        get_number(server, "peak_memory_bytes") / (1 << 20));
  }
  if (const Json& server = report["server"]; server.contains("peer_ip_bytes_per_second")) {
    text += fmt::format("Between nodes: {:.2f} MB/s in {:.0f} packets/s\n",
                        get_number(server, "peer_ip_bytes_per_second") / 1e6,
                        get_number(server, "peer_packets_per_second"));
  }
  if (const Json& server = report["server"]; server.contains("inter_machine_ip_bytes_per_second")) {
    text += fmt::format("Between machines or zones: {:.2f} MB/s\n",
                        get_number(server, "inter_machine_ip_bytes_per_second") / 1e6);
  }
  if (report.contains("tour")) text += fmt::format("Tour: {}\n", format_counts(report["tour"]));
  for (const Json& fault : report["faults"]) text += format_fault(fault);
  text += format_return_table(report["faults"]);
  text += format_part_table(report.value("parts", Json()));
  text += format_check(report);
  Json threads = report.value("/server/threads"_json_pointer, Json::object());
  for (const auto& item : report["bots"]["threads"].items())
    threads[item.key() == "bots" ? "bots" : item.key() + " (bots)"] = item.value();
  return text + "\n" + format_thread_table(threads);
}

}  // namespace subspace::bench
