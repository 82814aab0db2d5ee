#include "common/admission_queue.h"

#include <gtest/gtest.h>

namespace subspace {
namespace {

constexpr MonotonicTime kStartTime(1h);

TEST(AdmissionQueueTest, StartsItemsInOrderUpToItsLimit) {
  AdmissionQueue<int> queue(2);
  EXPECT_EQ(queue.count_startable_items(kStartTime), 0);
  for (const int item : {1, 2, 3}) queue.add_item(item, kStartTime);
  EXPECT_EQ(queue.count_startable_items(kStartTime), 2);
  const auto first = queue.start_item(kStartTime);
  const auto second = queue.start_item(kStartTime);
  EXPECT_EQ(first.item, 1);
  EXPECT_EQ(second.item, 2);
  EXPECT_EQ(queue.count_startable_items(kStartTime + 24h), 0);
  queue.finish_item(second.permit);
  EXPECT_EQ(queue.count_startable_items(kStartTime + 24h), 1);
  queue.finish_item(queue.start_item(kStartTime + 24h).permit);
  EXPECT_FALSE(queue.is_idle());
  queue.finish_item(first.permit);
  EXPECT_TRUE(queue.is_idle());
}

TEST(AdmissionQueueTest, StalledItemFreesItsSlotOnce) {
  AdmissionQueue<int> queue(1, 1s);
  for (const int item : {1, 2, 3}) queue.add_item(item, kStartTime);
  const auto stalled = queue.start_item(kStartTime);
  EXPECT_EQ(queue.count_startable_items(kStartTime + 999ms), 0);
  EXPECT_EQ(queue.count_startable_items(kStartTime + 1s), 1);
  EXPECT_EQ(queue.start_item(kStartTime + 1s).item, 2);
  queue.finish_item(stalled.permit);
  EXPECT_EQ(queue.count_startable_items(kStartTime + 1s), 0);
}

TEST(AdmissionQueueTest, LowerLimitHoldsOnceEnoughItemsHaveFinished) {
  AdmissionQueue<int> queue(2);
  for (const int item : {1, 2, 3}) queue.add_item(item, kStartTime);
  const auto first = queue.start_item(kStartTime);
  const auto second = queue.start_item(kStartTime);
  queue.set_max_running_count(1);
  EXPECT_EQ(queue.count_startable_items(kStartTime), 0);
  queue.finish_item(first.permit);
  EXPECT_EQ(queue.count_startable_items(kStartTime), 0);
  queue.finish_item(second.permit);
  EXPECT_EQ(queue.count_startable_items(kStartTime), 1);
}

TEST(AdmissionQueueTest, OnlyWaitingItemsExpire) {
  AdmissionQueue<int> queue(1);
  for (const int item : {1, 2}) queue.add_item(item, kStartTime);
  queue.add_item(3, kStartTime + 1ms);
  queue.start_item(kStartTime);
  EXPECT_EQ(queue.take_expired_item(kStartTime + 5s, 5s), 2);
  EXPECT_EQ(queue.take_expired_item(kStartTime + 5s, 5s), std::nullopt);
  EXPECT_TRUE(queue.has_running_items());
}

}  // namespace
}  // namespace subspace
