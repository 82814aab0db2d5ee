#include "server/huge_page_region.h"

#include <sys/mman.h>

#include <algorithm>
#include <thread>

#include <gtest/gtest.h>

namespace subspace {
namespace {

constexpr size_t kPageBytes = HugePageRegion::kPageBytes;
constexpr Duration kReleaseDelay = HugePageRegion::kReleaseDelay;

bool is_resident(char* address) {
  unsigned char state = 0;
  EXPECT_EQ(::mincore(address, 1, &state), 0);
  return (state & 1) != 0;
}

class HugePageRegionTest : public testing::Test {
 protected:
  void advance_time(Duration duration) { region_->release_unused_pages(now_ += duration); }

  std::unique_ptr<HugePageRegion> region_ = HugePageRegion::create().value();
  std::span<char> range_{region_->reserve_range(2 * kPageBytes, 4096), 2 * kPageBytes};
  MonotonicTime now_;
};

TEST_F(HugePageRegionTest, ReleasesOnlyWhollyUnusedPagesAfterTheDelay) {
  region_->commit_range(range_);
  std::ranges::fill(range_, 'x');
  const std::span<char> freed = range_.first(range_.size() - 4096);
  region_->decommit_range(freed);
  advance_time(0s);
  advance_time(kReleaseDelay - 1s);
  EXPECT_TRUE(is_resident(range_.data()));
  advance_time(1s);
  EXPECT_FALSE(is_resident(range_.data()));
  EXPECT_TRUE(is_resident(&range_[kPageBytes]));

  region_->commit_range(freed);
  EXPECT_EQ(std::ranges::count(freed, '\0'), std::ssize(freed));
  EXPECT_EQ(std::ranges::count(range_, 'x'), 4096);
}

TEST_F(HugePageRegionTest, ReleasesTheGapsOfSparsePagesAndKeepsTheirContents) {
  constexpr size_t kPageCount = 64;
  char* const start = region_->reserve_range(kPageCount * kPageBytes, kPageBytes);
  region_->commit_range({start, kPageCount * kPageBytes});
  std::fill_n(start, kPageCount * kPageBytes, 'x');
  for (size_t index = 0; index < kPageCount; ++index) {
    region_->decommit_range({start + index * kPageBytes + 4096, kPageBytes - 2 * 4096});
  }
  const auto count_resident_gaps = [&] {
    size_t count = 0;
    for (size_t index = 0; index < kPageCount; ++index)
      count += is_resident(start + index * kPageBytes + 4096);
    return count;
  };
  region_->release_sparse_pages();
  EXPECT_EQ(count_resident_gaps(), kPageCount);
  region_->release_sparse_pages();
  EXPECT_EQ(count_resident_gaps(), 16);
  EXPECT_EQ(std::count(start, start + kPageCount * kPageBytes, 'x'), kPageCount * 2 * 4096);
}

TEST_F(HugePageRegionTest, PrefaultsTheNextRange) {
  region_->prefault_pages();
  EXPECT_TRUE(is_resident(region_->reserve_range(kPageBytes, 4096)));
}

TEST_F(HugePageRegionTest, AlignsRangesAndRefusesThoseBeyondTheCapacity) {
  EXPECT_EQ(region_->reserve_range(HugePageRegion::kCapacityBytes, 4096), nullptr);
  const char* address = region_->reserve_range(4096, 8 * kPageBytes);
  EXPECT_TRUE(region_->contains(address));
  EXPECT_EQ(reinterpret_cast<uintptr_t>(address) % (8 * kPageBytes), 0U);
}

TEST_F(HugePageRegionTest, AConcurrentReleaseDiscardsNoWrite) {
  const std::jthread releaser([this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) advance_time(kReleaseDelay);
  });
  volatile char& byte = range_.front();
  for (int round = 0; round < 300; ++round) {
    region_->commit_range(range_.first(4096));
    byte = 'x';
    std::this_thread::sleep_for(100us);
    ASSERT_EQ(char{byte}, 'x');
    region_->decommit_range(range_.first(4096));
    // A varying delay makes some commits arrive during a release.
    for (int count = 0; count < round % 8; ++count) is_resident(range_.data());
  }
}

}  // namespace
}  // namespace subspace
