#pragma once

#include <concepts>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include <prometheus/metric_family.h>

#include "common/wait_histogram.h"

namespace subspace {

// The samples of one scrape. Components keep plain counters, so the hot path pays for no registry.
// Each name gets the prefix "subspace_", and each counter the suffix "_total". Samples with equal
// names and labels add up.
class MetricSet {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  struct Value {
    // NOLINTBEGIN(google-explicit-constructor)
    Value(std::integral auto count) : number(static_cast<double>(count)) {}
    Value(double ratio) : number(ratio) {}
    Value(Duration duration) : number(std::chrono::duration<double>(duration).count()) {}
    // NOLINTEND(google-explicit-constructor)

    double number;
  };

  void add_gauge(const std::string& name, const char* help, Value value, Labels labels = {});
  void add_counter(const std::string& name, const char* help, Value value, Labels labels = {});
  void add_histogram(const std::string& name, const char* help, const WaitHistogram& histogram,
                     Labels labels);

  // In the Prometheus text format.
  std::string serialize() &&;

 private:
  prometheus::ClientMetric& find_or_add_sample(const std::string& name, const char* help,
                                               prometheus::MetricType type, Labels labels);

  std::map<std::string, prometheus::MetricFamily> families_;
};

}  // namespace subspace
