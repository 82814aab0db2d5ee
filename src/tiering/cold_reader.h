#pragma once

#include <memory>
#include <utility>

#include "common/task_scope.h"
#include "tiering/block_set.h"

namespace subspace {

class ColdTier;

// Runs the reads of one loop that may need the object store. The tier may be on another loop.
class ColdReader {
 public:
  ColdReader(EventLoop& loop, ColdTier& tier) : tier_(tier), scope_(loop) {}

  std::shared_ptr<BlockSet> create_block_set() const;
  // Adds the missing blocks to `blocks`, which must not be used until `on_done` runs.
  void fetch_missing_blocks(std::shared_ptr<BlockSet> blocks, Callback<void(Status)> on_done);

  // Runs `attempt(BlockSet&)`, which returns a Status or StatusOr, on `queue` until it lacks
  // no block, and passes that result or kUnavailable to `on_done`. `on_local_read` runs after the
  // first attempt, so that a caller's limit on local reads need not count the wait.
  template <typename Attempt, typename OnDone>
  void run_read(BackgroundQueue queue, Attempt attempt, OnDone on_done,
                Task on_local_read = nullptr) {
    repeat_read(queue, create_block_set(), std::make_shared<Attempt>(std::move(attempt)),
                std::move(on_done), std::move(on_local_read));
  }

 private:
  template <typename Attempt, typename OnDone>
  void repeat_read(BackgroundQueue queue, const std::shared_ptr<BlockSet>& blocks,
                   const std::shared_ptr<Attempt>& attempt, OnDone on_done, Task on_local_read) {
    auto on_attempted = [this, queue, blocks, attempt, on_done = std::move(on_done),
                         on_local_read = std::move(on_local_read)](auto result) mutable {
      if (on_local_read) on_local_read();
      if (!blocks->has_missing_blocks()) return on_done(std::move(result));
      fetch_missing_blocks(blocks, [this, queue, blocks, attempt,
                                    on_done = std::move(on_done)](Status status) mutable {
        if (!status.ok()) return on_done(std::move(status));
        repeat_read(queue, blocks, attempt, std::move(on_done), nullptr);
      });
    };
    scope_.run_in_background(
        queue, [blocks, attempt] { return (*attempt)(*blocks); }, std::move(on_attempted));
  }

  ColdTier& tier_;
  TaskScope scope_;
};

}  // namespace subspace
