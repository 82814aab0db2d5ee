#pragma once

#include <span>
#include <vector>

#include "common/timer.h"
#include "net/datagram.h"
#include "net/tls_record_cipher.h"

namespace subspace {

// Passes datagrams and deadlines to the connections of one network. Nearly every frame moves a
// deadline, so they are not timers but entries of an array, which is scanned at intervals.
class DatagramDispatcher {
 public:
  class Target {
   public:
    // May destroy any target.
    virtual void on_datagram(const Datagram& datagram, MonotonicTime now) = 0;
    // Must set the next deadline, and may neither add nor remove a target.
    virtual void on_deadline(MonotonicTime now) = 0;
    virtual void prefetch_receiver() const = 0;

   protected:
    ~Target() = default;
  };

  explicit DatagramDispatcher(EventLoop& loop);

  MonotonicTime get_time() const { return loop_.get_time(); }
  TlsWorkspace& get_workspace() { return workspace_; }

  // Returns the connection id with which the target's datagrams begin. Ids are reused.
  uint32_t add_target(Target& target);
  void remove_target(uint32_t id);
  // MonotonicTime::max() clears the deadline.
  void set_deadline(uint32_t id, MonotonicTime deadline);

  void dispatch_datagrams(std::span<const Datagram> datagrams);

 private:
  Target* find_target(const Datagram& datagram) const;
  void scan_deadlines();

  EventLoop& loop_;
  TlsWorkspace workspace_;
  // Both are indexed by connection id.
  std::vector<Target*> targets_;
  std::vector<MonotonicTime> deadlines_;
  std::vector<uint32_t> free_ids_;
  Timer scan_timer_;
};

}  // namespace subspace
