#pragma once

#include <algorithm>

#include "common/admission_queue.h"
#include "shard_link/listeners.h"

namespace subspace {

// Admits the reads of operators' pages. Its limit rises while pages are small.
template <typename Read>
class PageAdmission : private AdmissionQueue<Read> {
 public:
  using Queue = AdmissionQueue<Read>;
  using Queue::count_startable_items;
  using Queue::has_waiting_items;
  using Queue::start_item;
  using Queue::take_expired_item;

  // `base_running_count` is the limit for pages that are large, or of unknown size.
  explicit PageAdmission(size_t base_running_count)
      : Queue(base_running_count, kStalledReadAge), base_running_count_(base_running_count) {}

  void add_item(Read read, MonotonicTime now) {
    // After a pause, pages may have any size.
    if (this->is_idle()) this->set_max_running_count(base_running_count_);
    Queue::add_item(std::move(read), now);
  }

  void finish_item(typename Queue::Permit permit, const v1::Reply& reply) {
    Queue::finish_item(permit);
    if (reply.has_error()) return;
    this->set_max_running_count(
        reply.ByteSizeLong() <= kMaxSmallPageBytes
            ? std::min(this->get_max_running_count() + 1, kMaxGrowthFactor * base_running_count_)
            : base_running_count_);
  }

 private:
  // An older read may wait for a lost shard or the object store.
  static constexpr Duration kStalledReadAge = 1s;
  static constexpr size_t kMaxSmallPageBytes = size_t{128} << 10;
  static constexpr size_t kMaxGrowthFactor = 16;

  const size_t base_running_count_;
};

}  // namespace subspace
