#include "admin/metric_set.h"

#include <algorithm>
#include <limits>

#include <prometheus/text_serializer.h>

namespace subspace {

using prometheus::MetricType;

void MetricSet::add_gauge(const std::string& name, const char* help, Value value, Labels labels) {
  find_or_add_sample(name, help, MetricType::Gauge, std::move(labels)).gauge.value += value.number;
}

void MetricSet::add_counter(const std::string& name, const char* help, Value value, Labels labels) {
  find_or_add_sample(name + "_total", help, MetricType::Counter, std::move(labels)).counter.value +=
      value.number;
}

void MetricSet::add_histogram(const std::string& name, const char* help,
                              const WaitHistogram& histogram, Labels labels) {
  auto& sample = find_or_add_sample(name, help, MetricType::Histogram, std::move(labels)).histogram;
  sample.sample_sum += Value(histogram.sum).number;
  sample.bucket.resize(histogram.bucket_counts.size());
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < histogram.bucket_counts.size(); ++index) {
    cumulative_count += histogram.bucket_counts[index];
    const double bound = index < WaitHistogram::kBounds.size()
                             ? Value(WaitHistogram::kBounds[index]).number
                             : std::numeric_limits<double>::infinity();
    sample.bucket[index] = {sample.bucket[index].cumulative_count + cumulative_count, bound};
  }
  sample.sample_count += cumulative_count;
}

std::string MetricSet::serialize() && {
  std::vector<prometheus::MetricFamily> families;
  families.reserve(families_.size());
  for (auto& [name, family] : families_) families.push_back(std::move(family));
  return prometheus::TextSerializer().Serialize(families);
}

prometheus::ClientMetric& MetricSet::find_or_add_sample(const std::string& name, const char* help,
                                                        MetricType type, Labels labels) {
  prometheus::MetricFamily& family = families_[name];
  if (family.metric.empty()) family = {"subspace_" + name, help, type};
  const auto sample = std::ranges::find(family.metric, labels, &prometheus::ClientMetric::label);
  if (sample != family.metric.end()) return *sample;
  return family.metric.emplace_back(prometheus::ClientMetric{.label = std::move(labels)});
}

}  // namespace subspace
