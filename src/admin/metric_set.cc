#include "admin/metric_set.h"

#include <limits>

#include <prometheus/text_serializer.h>

namespace subspace {

using prometheus::MetricType;

void MetricSet::add_gauge(const std::string& name, const char* help, Value value, Labels labels) {
  add_sample(name, help, MetricType::Gauge, std::move(labels)).gauge.value = value.number;
}

void MetricSet::add_counter(const std::string& name, const char* help, Value value, Labels labels) {
  add_sample(name + "_total", help, MetricType::Counter, std::move(labels)).counter.value =
      value.number;
}

void MetricSet::add_histogram(const std::string& name, const char* help,
                              const WaitHistogram& histogram, Labels labels) {
  auto& sample = add_sample(name, help, MetricType::Histogram, std::move(labels)).histogram;
  sample.sample_sum = Value(histogram.sum).number;
  for (size_t index = 0; index < histogram.bucket_counts.size(); ++index) {
    sample.sample_count += histogram.bucket_counts[index];
    const double bound = index < WaitHistogram::kBounds.size()
                             ? Value(WaitHistogram::kBounds[index]).number
                             : std::numeric_limits<double>::infinity();
    sample.bucket.push_back({sample.sample_count, bound});
  }
}

std::string MetricSet::serialize() && {
  std::vector<prometheus::MetricFamily> families;
  families.reserve(families_.size());
  for (auto& [name, family] : families_) families.push_back(std::move(family));
  return prometheus::TextSerializer().Serialize(families);
}

prometheus::ClientMetric& MetricSet::add_sample(const std::string& name, const char* help,
                                                MetricType type, Labels labels) {
  prometheus::MetricFamily& family = families_[name];
  if (family.metric.empty()) family = {"subspace_" + name, help, type};
  return family.metric.emplace_back(prometheus::ClientMetric{.label = std::move(labels)});
}

}  // namespace subspace
