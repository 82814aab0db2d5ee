#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>

#include "common/hash_map.h"
#include "common/timer.h"

namespace subspace {

// A semaphore that admits landings. Without it, the landings of a backlog would advance in
// lockstep, and each would keep a scene loaded and a table current for the whole wait. Sites take
// turns by fair queueing, and the landings of one site keep their order.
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

    // `site_key` is equal for landings that are known to need the same scene.
    void enter_queue(LandingQueue& queue, uint64_t site_key);
    void leave_queue();
    // Null once it has left.
    const LandingQueue* get_queue() const { return queue_; }
    bool is_waiting() const { return queue_ != nullptr && expiry_ == MonotonicTime::max(); }

   private:
    friend class LandingQueue;

    LandingQueue* queue_ = nullptr;
    uint64_t site_key_ = 0;
    // In the queue's virtual time, which advances by one when every site has had a turn.
    uint64_t turn_ = 0;
    boost::intrusive::set_member_hook<> waiting_hook_;
    MonotonicTime expiry_;
    MonotonicTime renewal_deadline_;
    Task on_granted_;
    Callback<bool()> is_stalled_;
  };

  LandingQueue(EventLoop& loop, size_t capacity, Duration permit_timeout = kPermitTimeout);

  size_t get_waiting_count() const { return waiting_.size(); }

 private:
  struct Site {
    size_t waiting_count = 0;
    uint64_t last_turn = 0;
  };

  struct HasEarlierTurn {
    bool operator()(const Permit& first, const Permit& second) const {
      return first.turn_ < second.turn_;
    }
  };

  void add_waiting_permit(Permit& permit);
  void remove_waiting_permit(Permit& permit);
  void grant_permits();

  EventLoop& loop_;
  const size_t capacity_;
  const Duration permit_timeout_;
  // Equal turns are in the order of arrival.
  boost::intrusive::multiset<
      Permit, boost::intrusive::compare<HasEarlierTurn>,
      boost::intrusive::member_hook<Permit, boost::intrusive::set_member_hook<>,
                                    &Permit::waiting_hook_>>
      waiting_;
  // Those with waiting permits.
  HashMap<uint64_t, Site> sites_;
  uint64_t granted_turn_ = 0;
  // In the order of their expiry.
  boost::intrusive::list<Permit> granted_;
  Timer grant_timer_;
};

}  // namespace subspace
