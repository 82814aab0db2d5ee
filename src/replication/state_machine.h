#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string_view>

#include "common/callback.h"
#include "common/ids.h"
#include "common/time.h"
#include "storage/checkpoint.h"
#include "storage/key_value_store.h"

namespace subspace {

// The local replica of one Raft group, as its state machine sees it. It outlives the state machine.
class Replica {
 public:
  virtual ~Replica() = default;

  // True from when this replica has applied the first entry of its own term until it steps down.
  virtual bool is_leader() const = 0;
  // False until a restarted or new replica has passed the restart rule and caught up, and for a
  // follower that is not a voter.
  virtual bool is_serving() const = 0;

  // Adds `command` to the next entry. Returns false if this replica does not lead or its
  // uncommitted log is at its bound. Of the commands accepted in one term, a prefix is committed.
  virtual bool propose(std::string_view command) = 0;
  // The same for one of a steady flow of commands, which may wait a round longer to share a sync.
  virtual bool propose_update(std::string_view command) { return propose(command); }

  // A leader with nothing to propose commits an empty entry this often, which advances log time.
  virtual void set_idle_interval(Duration interval) = 0;

  // On any replica: calls `on_done(true)` once everything committed before this call is applied,
  // or `on_done(false)` if that cannot be confirmed now. Concurrent barriers share one round trip.
  // Never calls back before returning, nor after the state machine is destroyed.
  virtual void pass_read_barrier(Callback<void(bool)> on_done) = 0;

  // Has the stored records replaced by a peer's snapshot. `cause` describes the corrupt one.
  virtual void request_rebuild(const Status& cause) = 0;
};

// The replicated state of one group. It is destroyed, on the loop, when the replica is removed or
// replaced by a snapshot.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // The first call on the loop. `index` and `time` are those of the loaded checkpoint.
  virtual void start(Replica& replica, LogIndex index, ClusterTime time) = 0;

  // Applies one committed entry, deterministically. `time` never decreases. An error stops the
  // node's replicas without a checkpoint, so the entry is applied again after a restart.
  virtual Status apply(LogIndex index, ClusterTime time,
                       std::span<const std::string_view> commands) = 0;

  // Replica::is_leader() or is_serving() has changed.
  virtual void on_role_change() = 0;

  // True while some reads wait for data that is loaded after start().
  virtual bool is_loading() const { return false; }

  // True if the changes hold too much memory to wait for the periodic checkpoint.
  virtual bool needs_checkpoint() const { return false; }

  // Captures what has changed since the previous checkpoint, which has finished by then.
  virtual Checkpoint begin_checkpoint() = 0;
};

// Reads a group's last checkpoint, which is empty for a new group. Runs in the background, so it
// must not touch anything that belongs to the loop.
using StateMachineLoader =
    std::function<StatusOr<std::unique_ptr<StateMachine>>(ShardId, const KeyValueReader&)>;

}  // namespace subspace
