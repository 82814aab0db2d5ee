#pragma once

#include <span>

#include "common/coarse_timers.h"
#include "net/datagram.h"
#include "net/tls_record_cipher.h"

namespace subspace {

// Passes datagrams and deadlines to the connections of one network and loop.
class DatagramDispatcher {
 public:
  class Target : public DeadlineHandler {
   public:
    // May destroy any target.
    virtual void on_datagram(const Datagram& datagram, MonotonicTime now) = 0;

    // Called for a whole batch with each level of the pointers that on_datagram() follows.
    static constexpr int kPrefetchLevelCount = 4;
    virtual void prefetch_receive_state(size_t datagram_size, int level) const = 0;

   protected:
    ~Target() = default;
  };

  explicit DatagramDispatcher(EventLoop& loop, EntropySource entropy = generate_secure_random);

  // It becomes the first byte of each later connection id.
  void set_loop_index(uint8_t index) { id_prefix_ = uint32_t{index} << kIndexBits; }

  MonotonicTime get_time() const { return loop_.get_time(); }
  MonotonicTime get_recent_time() const { return loop_.get_recent_time(); }
  const EntropySource& get_entropy() const { return entropy_; }
  TlsWorkspace& get_workspace() { return workspace_; }

  // Returns the connection id with which the target's datagrams begin. Ids are reused.
  uint32_t add_target(Target& target) { return id_prefix_ | targets_.add_owner(target); }
  void remove_target(uint32_t id) { targets_.remove_owner(id ^ id_prefix_); }
  // MonotonicTime::max() clears the deadline.
  void set_deadline(uint32_t id, MonotonicTime deadline) {
    targets_.set_deadline(id ^ id_prefix_, deadline);
  }

  void prefetch_deadline(uint32_t id) const { targets_.prefetch_deadline(id ^ id_prefix_); }

  void dispatch_datagrams(std::span<const Datagram> datagrams);

 private:
  static constexpr int kIndexBits = 24;

  static uint64_t generate_secure_random();
  Target* find_target(const Datagram& datagram) const;

  EventLoop& loop_;
  const EntropySource entropy_;
  TlsWorkspace workspace_;
  uint32_t id_prefix_ = 0;
  // Indexed by the rest of the connection id.
  CoarseTimers<Target> targets_;
};

}  // namespace subspace
