#pragma once

#include <boost/intrusive/list.hpp>

#include "common/timer.h"

namespace subspace {

// A semaphore that admits landings in order. Without it, the landings of a backlog would advance
// in lockstep, and each would keep a scene loaded and a table current for the whole wait.
class LandingQueue {
 public:
  // A landing that is stuck for this long continues, but no longer counts toward the capacity.
  static constexpr Duration kPermitTimeout = 1500ms;
  // A backlog of syncs must wait here, and not in the data nodes' queues ahead of missing views.
  // Until then a permit is renewed after each kPermitTimeout, unless its landing is stalled.
  static constexpr Duration kSyncPermitTimeout = 30s;

  // Waits in, or is granted by, one queue at a time.
  class Permit : public boost::intrusive::list_base_hook<> {
   public:
    // Both run in a task of the queue. A stalled landing waits for something else than a node's
    // CPU.
    explicit Permit(
        Task on_granted, Callback<bool()> is_stalled = [] { return false; })
        : on_granted_(std::move(on_granted)), is_stalled_(std::move(is_stalled)) {}
    Permit(const Permit&) = delete;
    Permit& operator=(const Permit&) = delete;
    ~Permit() { leave_queue(); }

    void enter_queue(LandingQueue& queue);
    void leave_queue();
    // Null once it has left.
    const LandingQueue* get_queue() const { return queue_; }
    bool is_waiting() const { return queue_ != nullptr && expiry_ == MonotonicTime::max(); }

   private:
    friend class LandingQueue;

    LandingQueue* queue_ = nullptr;
    MonotonicTime expiry_;
    MonotonicTime renewal_deadline_;
    Task on_granted_;
    Callback<bool()> is_stalled_;
  };

  LandingQueue(EventLoop& loop, size_t capacity, Duration permit_timeout = kPermitTimeout);

  size_t get_waiting_count() const { return waiting_.size(); }

 private:
  void grant_permits();

  EventLoop& loop_;
  const size_t capacity_;
  const Duration permit_timeout_;
  boost::intrusive::list<Permit> waiting_;
  // In the order of their expiry.
  boost::intrusive::list<Permit> granted_;
  Timer grant_timer_;
};

}  // namespace subspace
