#include "bench/thread_report.h"

#include <numeric>

#include <fmt/format.h>

namespace subspace::bench {
namespace {

// Any set of threads.
struct ThreadTotal {
  void add_times(const ThreadTimes& other) {
    for (const ThreadState state : list_enumerators<ThreadState>()) times[state] += other[state];
  }
  double get_lifetime_s() const { return std::reduce(times.values.begin(), times.values.end()); }
  double get_cpu_s() const { return times[ThreadState::kUser] + times[ThreadState::kKernel]; }
  double get_share(ThreadState state) const {
    return std::max(compute_ratio(times[state], get_lifetime_s()), 0.0);
  }
  double get_busy_share() const { return round_value(1 - get_share(ThreadState::kIdle)); }

  ThreadTimes times{};
};

struct ThreadKind {
  std::string name;
  ThreadTotal total;
  std::map<uint32_t, ThreadTotal> totals_by_node;
  std::map<ThreadKey, ThreadTotal> totals_by_thread;
};

std::string get_kind_name(const ThreadKey& key) {
  const std::string name = key.name.substr(0, key.name.find_last_not_of("-0123456789") + 1);
  return key.is_gateway_only ? name + " (gateway-only)" : name;
}

Json describe_total(const ThreadTotal& total, double elapsed_s) {
  Json description{{"thread_count", compute_ratio(total.get_lifetime_s(), elapsed_s)},
                   {"cpu_cores", compute_ratio(total.get_cpu_s(), elapsed_s)},
                   {"busy", total.get_busy_share()}};
  for (const ThreadState state : list_enumerators<ThreadState>())
    description[kThreadStateNames[state]] = total.get_share(state);
  return description;
}

Json describe_kind(const ThreadKind& kind, double elapsed_s) {
  Json description = describe_total(kind.total, elapsed_s);
  std::vector<std::pair<uint32_t, ThreadTotal>> nodes(kind.totals_by_node.begin(),
                                                      kind.totals_by_node.end());
  std::ranges::sort(nodes, {}, [](const auto& node) { return node.second.get_busy_share(); });
  for (const auto& [key, percent] :
       {std::pair{"median_node", 50}, {"p90_node", 90}, {"worst_node", 100}}) {
    const auto& [node, total] = nodes[(nodes.size() * percent - 1) / 100];
    description[key]["node"] = node;
    description[key].update(describe_total(total, elapsed_s));
  }
  double busiest_share = 0;
  for (const auto& [key, total] : kind.totals_by_thread) {
    description["nodes"][std::to_string(key.node)][key.name] = describe_total(total, elapsed_s);
    busiest_share = std::max(busiest_share, total.get_busy_share());
  }
  description["worst_thread_busy"] = busiest_share;
  return description;
}

}  // namespace

Json describe_threads(const ThreadUsage& first, const ThreadUsage& last, double elapsed_s) {
  std::vector<ThreadKind> kinds;
  for (auto [key, times] : last) {
    if (const auto start = first.find(key); start != first.end()) {
      if (start->second.values == times.values) continue;
      for (const ThreadState state : list_enumerators<ThreadState>())
        times[state] -= start->second[state];
    }
    auto kind = std::ranges::find(kinds, get_kind_name(key), &ThreadKind::name);
    if (kind == kinds.end()) kind = kinds.insert(kind, {.name = get_kind_name(key)});
    kind->total.add_times(times);
    kind->totals_by_node[key.node].add_times(times);
    kind->totals_by_thread[key].add_times(times);
  }
  std::ranges::stable_sort(kinds, std::greater(),
                           [](const ThreadKind& kind) { return kind.total.get_cpu_s(); });
  Json threads = Json::object();
  for (const ThreadKind& kind : kinds) threads[kind.name] = describe_kind(kind, elapsed_s);
  return threads;
}

std::string format_thread_table(const Json& threads) {
  const auto get_percent = [](const Json& total, const char* key) {
    return 100 * get_number(total, key);
  };
  std::string text = fmt::format(
      "{:<24}{:>6}{:>7}{:>6}{:>8}{:>6}{:>10}{:>6}   busy: median, p90, worst node\n",
      "threads (% of time)", "count", "cores", "user", "kernel", "disk", "runnable", "idle");
  for (const auto& item : threads.items()) {
    const Json& kind = item.value();
    if (kind["cpu_cores"] < 0.01 && kind["disk"] < 0.01) continue;
    text += fmt::format(
        "{:<24}{:>6.0f}{:>7.2f}{:>6.0f}{:>8.0f}{:>6.0f}{:>10.0f}{:>6.0f}{:>15.0f}{:>5.0f}{:>7.0f} "
        "({})\n",
        item.key(), get_number(kind, "thread_count"), get_number(kind, "cpu_cores"),
        get_percent(kind, "user"), get_percent(kind, "kernel"), get_percent(kind, "disk"),
        get_percent(kind, "runnable"), get_percent(kind, "idle"),
        get_percent(kind["median_node"], "busy"), get_percent(kind["p90_node"], "busy"),
        get_percent(kind["worst_node"], "busy"), get_number(kind["worst_node"], "node"));
  }
  return text;
}

}  // namespace subspace::bench
