#pragma once

#include <deque>
#include <memory>

#include "common/time.h"
#include "feed/flow_control.h"
#include "subspace/internal/feed.pb.h"

namespace subspace {

// The updates of one feed that a gateway has received but not applied, and the credit that bounds
// them. The window shrinks while updates wait long, because only the data node can coalesce
// writes, or let those of small scenes go first.
class FeedInput {
 public:
  struct Entry {
    std::unique_ptr<internal::FeedUpdate> update;
    MonotonicTime arrival_time;
    size_t applied_run_bytes = 0;
  };

  explicit FeedInput(uint32_t max_window_bytes) : max_window_bytes_(max_window_bytes) {}

  bool is_empty() const { return entries_.empty(); }
  // Whether the data node may be unable to report for lack of credit.
  bool is_full() const { return queued_run_bytes_ >= 2 * size_t{window_bytes_}; }

  void push_update(std::unique_ptr<internal::FeedUpdate> update, MonotonicTime now);
  Entry& get_first_entry() { return entries_.front(); }
  std::unique_ptr<internal::FeedUpdate> pop_update(MonotonicTime now);

  // Credit travels with any request, and is worth one of its own once it is due.
  bool has_credit() const { return applied_update_count_ > 0; }
  bool is_credit_due() const;
  internal::FeedCredit take_credit();

 private:
  uint32_t max_window_bytes_;
  std::deque<Entry> entries_;
  size_t queued_run_bytes_ = 0;
  uint32_t window_bytes_ = kMinFeedWindowBytes;

  // Since the last credit.
  uint32_t applied_update_count_ = 0;
  size_t applied_run_bytes_ = 0;
  Duration min_wait_ = Duration::max();
};

}  // namespace subspace
