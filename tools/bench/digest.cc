#include "bench/digest.h"

#include <fmt/format.h>

namespace subspace::bench {
namespace {

constexpr size_t kMaxErrorBytes = 1000;

std::string format_ms(const Json& wait, const char* key) {
  const double time_ms = get_ms(wait, key);
  return fmt::format("{:.{}f}", time_ms, time_ms < 30 ? 1 : 0);
}

double get_percent(const Json& object, const char* key) { return 100 * get_number(object, key); }

std::string format_load(const Json& report) {
  return fmt::format(
      "{} players, {:.0f} updates/s, {:.0f} deliveries/s, {:.0f} B/player/s, {:.2g}% degraded, "
      "violations {}{}\n",
      report.at("player_count").dump(), get_number(report, "updates_per_second"),
      get_number(report, "deliveries_per_second"), get_number(report, "bytes_per_player_second"),
      get_percent(report, "degraded_view_share"), report.at("violation_count").dump(),
      report.value("is_sample_check", false) ? " in a sample" : "");
}

std::string format_resources(const Json& report) {
  double steal_cores = 0;
  for (const Json& window : report.at("windows"))
    steal_cores = std::max(steal_cores, get_number(window, "steal_cores"));
  std::string text;
  if (const Json& server = report.at("server"); !server.is_null()) {
    text = fmt::format("server {:.2f} cores, {:.1f} GiB, peers {:.0f} MB/s; ",
                       get_number(server, "cpu_cores"),
                       get_number(server, "peak_memory_bytes") / (1 << 30),
                       get_number(server, "peer_ip_bytes_per_second") / 1e6);
  }
  return text + fmt::format("bots {:.2f} cores, lag {} ms; steal {:.2f}\n",
                            get_number(report.at("bots"), "cpu_cores"),
                            format_ms(report, "bot_lag_p99_ms"), steal_cores);
}

std::string format_waits(const Json& waits) {
  std::vector<std::string> entries;
  for (const auto& item : waits.items()) {
    const Json& wait = item.value();
    if (wait.at("count") == 0) continue;
    entries.push_back(fmt::format("{} {}/{}{}", item.key(), format_ms(wait, "p50"),
                                  format_ms(wait, "worst_window_p99"),
                                  wait.value("is_met", true) ? "" : "!"));
  }
  return fmt::format("ms p50/worst window p99, ! missed: {}\n", fmt::join(entries, " "));
}

std::string format_fault(const Json& fault) {
  return fmt::format("{} at {:.0f} s: write gap {:.0f}, view gap {:.0f} ms\n",
                     fault.value("description", ""), get_number(fault, "started_at_s"),
                     get_number(fault, "write_gap_ms"), get_number(fault, "view_gap_ms"));
}

std::string format_thread_kind(const std::string& name, const Json& kind) {
  return fmt::format(
      " {} {:.0f} {:.2f} {:.0f}/{:.0f}/{:.0f}/{:.0f} {:.0f}/{:.0f}/{:.0f}/{:.0f}\n", name,
      get_number(kind, "thread_count"), get_number(kind, "cpu_cores"), get_percent(kind, "user"),
      get_percent(kind, "kernel"), get_percent(kind, "disk"), get_percent(kind, "runnable"),
      get_percent(kind.at("median_node"), "busy"), get_percent(kind.at("p90_node"), "busy"),
      get_percent(kind.at("worst_node"), "busy"), get_percent(kind, "worst_thread_busy"));
}

Json get_threads(const Json& interval) {
  return interval.value("/server/threads"_json_pointer, Json::object());
}

std::string format_phase(const std::string& name, const Json& phase) {
  const Json& waits = phase.at("latency_ms");
  return fmt::format(
      " {} {:.1f} {} {} {} {}\n", name, phase.value("/server/cpu_cores"_json_pointer, 0.0),
      format_ms(waits.at("update_ack"), "worst_window_p99"),
      format_ms(waits.at("update_delivery"), "worst_window_p99"),
      format_ms(waits.at("landing"), "worst_window_p99"),
      std::ranges::count_if(waits, [](const Json& wait) { return !wait.value("is_met", true); }));
}

std::string format_window(const Json& window) {
  std::vector<std::string> kinds;
  for (const Json threads = window.value("threads", Json::object());
       const auto& item : threads.items()) {
    if (get_number(item.value(), "worst_thread_busy") < 0.5 || kinds.size() == 3) continue;
    kinds.push_back(
        fmt::format("{} {:.0f}", item.key(), get_percent(item.value(), "worst_thread_busy")));
  }
  return fmt::format(" {} s {:.1f} {}\n", window.at("start_s").dump(),
                     get_number(window, "server_cpu_cores"), fmt::join(kinds, ", "));
}

}  // namespace

std::string format_digest(const Json& report) {
  if (report.contains("error"))
    return "error: " + report.value("error", "").substr(0, kMaxErrorBytes) + "\n";
  std::vector<std::string> lines{format_load(report), format_resources(report),
                                 format_waits(report.at("latency_ms"))};
  for (const Json& fault : report.at("faults")) lines.push_back(format_fault(fault));
  lines.emplace_back(
      "threads: count, cores, % user/kernel/disk/runnable, % busy median/p90/worst node/thread\n");
  for (const Json threads = get_threads(report); const auto& item : threads.items()) {
    if (item.value().at("cpu_cores") >= 0.03)
      lines.push_back(format_thread_kind(item.key(), item.value()));
  }
  if (!report.at("refusals").empty())
    lines.push_back(fmt::format("refusals {}\n", report.at("refusals").dump()));
  if (!report.at("phases").empty())
    lines.emplace_back("phases: cores, p99 of update_ack, update_delivery, landing, misses\n");
  for (const auto& item : report.at("phases").items())
    lines.push_back(format_phase(item.key(), item.value()));
  lines.push_back(fmt::format("stages_s {}\n", report.value("stages_s", Json()).dump()));
  lines.emplace_back("windows: cores, % busy of the worst threads above 50\n");
  for (const Json& window : report.at("windows")) lines.push_back(format_window(window));

  std::string text;
  for (const std::string& line : lines) {
    if (text.size() + line.size() > kMaxDigestBytes) break;
    text += line;
  }
  return text;
}

}  // namespace subspace::bench
