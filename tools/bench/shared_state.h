#pragma once

#include <sys/mman.h>

#include <atomic>
#include <memory>
#include <numeric>
#include <span>

#include "bench/acknowledged_updates.h"
#include "bench/recorded_writes.h"
#include "bench/statistics.h"
#include "bench/timeline.h"
#include "common/check.h"

namespace subspace::bench {

// An array that stays shared with the processes forked after its construction.
template <typename Value>
class SharedArray : public std::span<Value> {
 public:
  explicit SharedArray(size_t size) : std::span<Value>(map_memory(size), size) {
    std::uninitialized_value_construct(this->begin(), this->end());
  }
  SharedArray(const SharedArray&) = delete;
  SharedArray& operator=(const SharedArray&) = delete;
  ~SharedArray() { ::munmap(this->data(), this->size_bytes()); }

 private:
  static Value* map_memory(size_t size) {
    if (size == 0) return nullptr;
    void* memory = ::mmap(nullptr, size * sizeof(Value), PROT_READ | PROT_WRITE,
                          MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    SUBSPACE_CHECK(memory != MAP_FAILED);
    return static_cast<Value*>(memory);
  }
};

inline constexpr MonotonicTime kNever = MonotonicTime::max();

// Written by the coordinator.
struct RunControl {
  void start_fault(const Fault& fault, MonotonicTime now) {
    fault_time = now;
    return_time = has_return(fault) ? now + fault.duration_s * 1s : kNever;
    ++fault_index;
  }

  std::atomic<MonotonicTime> start_time{kNever};
  // Of the most recently injected fault. The index is negative before the first.
  std::atomic<MonotonicTime> fault_time{};
  std::atomic<MonotonicTime> return_time{kNever};
  std::atomic<int> fault_index = -1;
};

// Written by the coordinator: the conditions of what a node sends to its clients.
struct NodeLink {
  std::atomic<uint16_t> client_port;
  std::atomic<double> delay_ms;
  std::atomic<double> loss_percent;
};

// Written by one worker, and read by the coordinator at any time.
struct alignas(64) WorkerProgress {
  std::atomic<int64_t> online_count;
  // Bots that have logged in at least once.
  std::atomic<uint64_t> started_count;
  EnumArray<Counter, std::atomic<uint64_t>> counts;
  EnumArray<Wait, std::atomic<uint64_t>> wait_counts;
  // Of the waits that exceeded their p99 limit.
  EnumArray<Wait, std::atomic<uint64_t>> late_counts;
  // The coordinator resets it with each sample.
  std::atomic<Duration> max_lag;
};

struct FaultGaps {
  void add_gaps(const FaultGaps& other) {
    write_gap = std::max(write_gap, other.write_gap);
    view_gap = std::max(view_gap, other.view_gap);
  }

  Duration write_gap{};
  Duration view_gap{};
};

struct FaultObservation {
  void add_observation(const FaultObservation& other) {
    all.add_gaps(other.all);
    after_return.add_gaps(other.after_return);
    for (const Wait wait : list_enumerators<Wait>())
      waits_after_return[wait].add_samples(other.waits_after_return[wait]);
  }

  FaultGaps all;
  // Only the gaps and waits that began after the node or link had returned.
  FaultGaps after_return;
  EnumArray<Wait, Histogram> waits_after_return;
};

// All communication between the coordinator and its workers. The coordinator reads statistics and
// gaps only after the workers have exited.
class SharedState {
 public:
  SharedState(const Scenario& scenario, size_t bot_count, size_t worker_count)
      : segments_(make_segments(scenario)),
        cohort_count_(scenario.cohorts.size()),
        progress_(worker_count),
        subspaces_(bot_count),
        account_indexes_(bot_count),
        acknowledged_updates_(bot_count),
        node_links_(scenario.has_fault(FaultKind::kSlowLink) ? scenario.node_count : 0),
        gaps_(worker_count * scenario.faults.size()),
        statistics_(worker_count * (segments_.size() + 1) * cohort_count_) {
    std::iota(account_indexes_.begin(), account_indexes_.end(), 0U);
  }

  const std::vector<Segment>& get_segments() const { return segments_; }
  // The segment index for samples taken before the measurement.
  size_t get_warmup_index() const { return segments_.size(); }
  size_t get_worker_count() const { return progress_.size(); }

  RunControl& get_control() const { return control_[0]; }
  RecordedWrites& get_recorded_writes() const { return recorded_writes_[0]; }
  std::span<WorkerProgress> get_progress() const { return progress_.subspan(0); }
  // By bot index: its subspace once any warp has ended, or zero while it is offline.
  std::span<std::atomic<int64_t>> get_subspaces() const { return subspaces_.subspan(0); }
  // Of the account that the bot currently plays.
  std::atomic<uint32_t>& get_account_index(size_t bot_index) const {
    return account_indexes_[bot_index];
  }
  // By bot index.
  std::span<AcknowledgedUpdates> get_acknowledged_updates() const {
    return acknowledged_updates_.subspan(0);
  }
  // By node id minus 1. Empty unless the scenario slows a link.
  std::span<NodeLink> get_node_links() const { return node_links_.subspan(0); }
  FaultObservation& get_gaps(size_t worker_index, size_t fault_index) const {
    return gaps_[fault_index * get_worker_count() + worker_index];
  }
  // Indexed by cohort.
  std::span<Statistics> get_statistics(size_t worker_index, size_t segment_index) const {
    return statistics_.subspan((segment_index * get_worker_count() + worker_index) * cohort_count_,
                               cohort_count_);
  }

 private:
  std::vector<Segment> segments_;
  size_t cohort_count_;
  SharedArray<RunControl> control_{1};
  SharedArray<RecordedWrites> recorded_writes_{1};
  SharedArray<WorkerProgress> progress_;
  SharedArray<std::atomic<int64_t>> subspaces_;
  SharedArray<std::atomic<uint32_t>> account_indexes_;
  SharedArray<AcknowledgedUpdates> acknowledged_updates_;
  SharedArray<NodeLink> node_links_;
  SharedArray<FaultObservation> gaps_;
  SharedArray<Statistics> statistics_;
};

}  // namespace subspace::bench
