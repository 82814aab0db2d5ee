#include "node/storage_monitor.h"

#include <cmath>

#include "index/saved_index.h"

namespace subspace {
namespace {

constexpr Duration kSampleInterval = 5s;
constexpr Duration kGrowthWindow = 1h;
// A start replays the log and flushes it at once, which is no lasting growth.
constexpr Duration kWarmUpTime = 5min;
// Files appear and vanish in steps, which dominate a shorter period.
constexpr Duration kMinGrowthPeriod = 10min;

}  // namespace

StorageMonitor::StorageMonitor(EventLoop& loop, KeyValueStore& store, FileSystem& index_files)
    : loop_(loop),
      store_(store),
      index_files_(index_files),
      timer_(loop, [this] { take_sample(); }),
      scope_(loop) {
  take_sample();
}

internal::StorageBytes StorageMonitor::get_disk_bytes() const {
  return convert_bytes(samples_.empty() ? TableBytes() : samples_.back().bytes);
}

Duration StorageMonitor::get_growth_period() const {
  const Duration period =
      samples_.empty() ? Duration() : samples_.back().time - samples_.front().time;
  return period >= kMinGrowthPeriod ? period : Duration();
}

internal::StorageBytes StorageMonitor::get_growth_per_hour() const {
  if (get_growth_period() == Duration()) return convert_bytes({});
  const Sample& first = samples_.front();
  const Sample& last = samples_.back();
  const double hour_count = (last.time - first.time) / std::chrono::duration<double>(1h);
  TableBytes growth;
  for (size_t table = 0; table < growth.size(); ++table) {
    growth[table] = std::llround((last.bytes[table] - first.bytes[table]) / hour_count);
  }
  return convert_bytes(growth);
}

internal::StorageBytes StorageMonitor::convert_bytes(const TableBytes& bytes) {
  const auto get_bytes = [&](Table table) { return bytes[static_cast<size_t>(table)]; };
  internal::StorageBytes message;
  message.set_heads(get_bytes(Table::kHeads));
  message.set_keyframes(get_bytes(Table::kKeyframes));
  message.set_detail(get_bytes(Table::kDetail));
  message.set_indexes(get_bytes(Table::kTubes) + get_bytes(Table::kQueues));
  message.set_definitions(get_bytes(Table::kDefinitions));
  message.set_chat(get_bytes(Table::kChat));
  message.set_state(get_bytes(Table::kState) + get_bytes(Table::kReplica));
  message.set_event_stream(get_bytes(Table::kEventStream));
  message.set_orbit_index(bytes.back());
  return message;
}

void StorageMonitor::take_sample() {
  scope_.run_in_background(
      BackgroundQueue::kMaintenance,
      [&store = store_, &index_files = index_files_] {
        TableBytes bytes;
        for (size_t table = 0; table < kTableCount; ++table) {
          bytes[table] = static_cast<int64_t>(store.get_disk_bytes(static_cast<Table>(table)));
        }
        bytes.back() = static_cast<int64_t>(measure_index_files(index_files));
        return bytes;
      },
      [this](const TableBytes& bytes) {
        if (loop_.get_time() - start_time_ < kWarmUpTime) samples_.clear();
        samples_.push_back({loop_.get_time(), bytes});
        while (samples_.back().time - samples_.front().time > kGrowthWindow) samples_.pop_front();
        timer_.start(kSampleInterval);
      });
}

}  // namespace subspace
