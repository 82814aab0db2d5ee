#pragma once

#include <boost/intrusive/list.hpp>

#include "common/callback.h"

namespace subspace {

// Waits for at most one Signal at a time. Destroying either ends the wait.
class Waiter : public boost::intrusive::list_base_hook<
                   boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  explicit Waiter(Task on_notified) : on_notified_(std::move(on_notified)) {}

 private:
  friend class Signal;

  Task on_notified_;
};

// A queue of waiters, each of which is notified once per wait.
class Signal {
 public:
  void add_waiter(Waiter& waiter) {
    waiter.unlink();
    waiters_.push_back(waiter);
  }

  bool has_waiters() const { return !waiters_.empty(); }

  void notify_first() {
    Waiter& waiter = waiters_.front();
    waiters_.pop_front();
    waiter.on_notified_();
  }

  // The waiters must not wait again before this returns.
  void notify_all() {
    while (has_waiters()) notify_first();
  }

 private:
  boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>> waiters_;
};

}  // namespace subspace
