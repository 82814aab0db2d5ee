#include "server/host_metrics.h"

#include "server/log_writer.h"

namespace subspace {

void add_host_metrics(const NodeConfig& config, const Credentials& credentials,
                      MetricSet& metrics) {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(config.data_directory, error);
  if (!error) {
    metrics.add_gauge("disk_free_bytes", "Space that data_directory can still use",
                      space.available);
    metrics.add_gauge("disk_capacity_bytes", "The size of its file system", space.capacity);
  }
  for (const auto& [key, expiry_time] : credentials.expiry_times_by_key) {
    metrics.add_gauge("certificate_expiry_timestamp_seconds",
                      "When the file of a configuration key becomes unusable", expiry_time,
                      {{"key", key}});
  }
  metrics.add_counter("log_dropped_lines", "Lines lost while standard error blocked",
                      count_dropped_log_lines());
}

}  // namespace subspace
