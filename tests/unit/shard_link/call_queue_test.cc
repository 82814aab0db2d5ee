#include "shard_link/call_queue.h"

#include <gtest/gtest.h>

namespace subspace {
namespace {

TEST(ShardCallQueueTest, KeepsUnansweredCallsWhileRingShrinks) {
  ShardCallQueue queue;
  const auto add_call = [&] { queue.add_call({.request_id = queue.get_next_number()}); };
  for (int count = 0; count < 3000; ++count) add_call();
  for (uint64_t number = 1; number < queue.get_next_number(); ++number) {
    if (number % 2 == 0) add_call();
    queue.release_memory();
    ASSERT_EQ(queue.take_call(CallId(number)).value_or(ShardCall()).request_id, number);
  }
}

}  // namespace
}  // namespace subspace
