#include "history/history.h"

#include <algorithm>

#include "common/log.h"
#include "common/path_counter.h"
#include "common/shard_partition.h"
#include "history/archive/store_maintenance.h"
#include "history/changes/change_queue.h"
#include "history/shard_history.h"
#include "history/tubes/closed_tube_index.h"
#include "tiering/cold_tier.h"

namespace subspace {
namespace {

// Copying a shard of 80,000 vessels takes a few milliseconds.
constexpr Duration kResumeInterval = 20ms;

}  // namespace

History::History(EventLoop& loop, KeyValueStore& store, FileSystem& index_files,
                 const SolarSystem& system, const HistoryOptions& options,
                 ColdTierDependencies cold_tier)
    : loop_(loop),
      store_(store),
      system_(system),
      options_(options),
      shards_(options.shard_count),
      closed_tubes_(std::make_unique<ClosedTubeIndex>(
          loop, store, index_files, system, options_,
          [this](const Status& status) { on_index_changed(status); })),
      maintenance_(std::make_unique<StoreMaintenance>(loop, store, options_)),
      cold_tier_(std::make_unique<ColdTier>(loop, std::move(cold_tier), options.tiering)),
      resume_timer_(loop, [this] { resume_shards(); }),
      scope_(loop) {}

History::~History() {
  for (const ShardHistory* shard : shards_) SUBSPACE_CHECK(shard == nullptr);
}

HistoryReader& History::add_reader(EventLoop& reader_loop) {
  for (const ShardHistory* shard : shards_) SUBSPACE_CHECK(shard == nullptr);
  const size_t index = readers_.size();
  WriterRequests requests{
      .pass_read_barriers =
          [this, index](std::vector<BarrierRequest> barriers) {
            scope_.submit([this, index, barriers = std::move(barriers)]() mutable {
              pass_read_barriers(*change_queues_[index], std::move(barriers));
            });
          },
      .rebuild_index =
          [this](uint64_t rebuild_count, const Status& cause) {
            scope_.submit([this, rebuild_count, cause] {
              if (rebuild_count == closed_tubes_->get_rebuild_count())
                closed_tubes_->rebuild(cause);
            });
          }};
  readers_.push_back(std::make_unique<HistoryReader>(
      reader_loop, store_, system_, options_.shard_count, *cold_tier_, std::move(requests)));
  change_queues_.push_back(std::make_unique<ChangeQueue>(
      loop_, *readers_.back(), options_.max_queued_change_bytes,
      [this] { return get_store_state(); },
      [this, index] { suspend_shards(*change_queues_[index]); }));
  return *readers_.back();
}

bool History::are_readers_current() const {
  return !resume_timer_.is_running() &&
         std::ranges::all_of(change_queues_, &ChangeQueue::is_drained);
}

void History::apply_settings(const v1::Settings& settings) {
  options_ = make_history_options(settings, options_);
  publish_store_state();
}

ChangeQueue* History::find_change_queue(ShardId shard) const {
  if (change_queues_.empty()) return nullptr;
  return change_queues_[get_reader_index(shard, shards_.size(), change_queues_.size())].get();
}

StoreState History::get_store_state() const {
  return {closed_tubes_->get_state(), maintenance_->get_detail_cutoff(),
          options_.position_tolerance_m};
}

void History::publish_store_state() {
  for (const auto& changes : change_queues_) changes->schedule_flush();
}

void History::on_index_changed(const Status& status) {
  if (status.ok()) return publish_store_state();
  for (const auto& changes : change_queues_)
    changes->push_change(
        [&reader = changes->get_reader(), status] { reader.fail_queries(status); });
}

// A result follows the entries that its barrier has waited for through the queue.
void History::pass_read_barriers(ChangeQueue& changes, std::vector<BarrierRequest> requests) {
  for (BarrierRequest& request : requests) {
    auto on_done = [&changes, callbacks = std::move(request.callbacks)](bool has_passed) mutable {
      changes.push_change([has_passed, callbacks = std::move(callbacks)]() mutable {
        for (auto& callback : callbacks) callback(has_passed);
      });
    };
    const ShardHistory* shard = shards_[request.shard.value];
    if (shard == nullptr || shard->replica_ == nullptr) {
      on_done(false);
    } else {
      shard->replica_->pass_read_barrier(scope_.guard(std::move(on_done)));
    }
  }
}

void History::suspend_shards(const ChangeQueue& changes) {
  size_t suspended_count = 0;
  for (ShardHistory* shard : shards_) {
    if (shard == nullptr || shard->changes_ != &changes || shard->is_suspended()) continue;
    shard->suspend_copy();
    ++suspended_count;
  }
  if (suspended_count == 0) return;
  SUBSPACE_COUNT_PATH("change_queue_overflowed");
  log_warning("a scene loop is over {} bytes of writes behind, and closes the feeds of {} shards",
              options_.max_queued_change_bytes, suspended_count);
  resume_timer_.start_periodic(kResumeInterval);
}

// A queue is no longer drained once it holds a copy, so each gets one shard at a time.
void History::resume_shards() {
  bool has_suspended_shard = false;
  for (ShardHistory* shard : shards_) {
    if (shard == nullptr || !shard->is_suspended()) continue;
    has_suspended_shard = true;
    if (shard->changes_->is_drained()) shard->resume_copy();
  }
  if (!has_suspended_shard) resume_timer_.stop();
}

HistoryStatistics History::get_statistics() const {
  HistoryStatistics statistics{.archived = archived_, .disk_bytes = maintenance_->get_disk_bytes()};
  for (const ShardHistory* shard : shards_) {
    if (shard != nullptr) statistics.live_vessel_count += shard->get_live_vessel_count();
  }
  return statistics;
}

}  // namespace subspace
