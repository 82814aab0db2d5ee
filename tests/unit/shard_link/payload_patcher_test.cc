#include "shard_link/payload_patcher.h"

#include <deque>
#include <random>

#include <gtest/gtest.h>

namespace subspace {
namespace {

constexpr VesselId kVessel{7};

struct SentUpdate {
  CallId call;
  std::string payload;
  bool has_patch = false;
  std::string patch;
};

// Replies lag, so later patches are encoded before the patcher learns of a refusal.
TEST(PayloadPatcherTest, PatchesFitWhicheverUpdatesInFlightAreRefused) {
  std::mt19937_64 random(1);
  PayloadPatcher patcher;
  std::deque<SentUpdate> updates_in_flight;
  std::string payload(128, 'a');
  std::string head;
  int patch_count = 0;
  for (uint64_t call = 1; call <= 20'000; ++call) {
    if (random() % 100 == 0) payload.resize(random() % 2000, 'b');
    if (!payload.empty()) payload[random() % payload.size()] = static_cast<char>(random());
    SentUpdate& sent = updates_in_flight.emplace_back(SentUpdate{CallId(call), payload});
    sent.has_patch =
        patcher.encode_patch({.vessel = kVessel, .payload = payload}, sent.call, sent.patch);

    for (; updates_in_flight.size() > random() % 10; updates_in_flight.pop_front()) {
      const SentUpdate& update = updates_in_flight.front();
      if (random() % 30 == 0) {
        patcher.forget_vessel(kVessel);
        continue;
      }
      if (std::string patched; update.has_patch) {
        ASSERT_TRUE(apply_payload_patch(head, update.patch, patched));
        ASSERT_EQ(patched, update.payload);
        ++patch_count;
      }
      head = update.payload;
      patcher.confirm_update(kVessel, update.call);
    }
  }
  EXPECT_GT(patch_count, 10'000);
}

TEST(PayloadPatcherTest, PatchIsRejectedIfTruncatedOrAppliedToAnotherBase) {
  const std::string base(100, 'a');
  const std::string expected = base.substr(1) + 'b';
  std::string patch;
  encode_payload_patch(expected, find_changed_blocks(base, expected), patch);
  EXPECT_EQ(patch.substr(4),
            "\x80\x20"
            "aaab");
  std::string payload;
  for (size_t size = 0; size <= patch.size(); ++size) {
    EXPECT_EQ(apply_payload_patch(base, patch.substr(0, size), payload), size == patch.size());
  }
  EXPECT_EQ(payload, expected);
  EXPECT_FALSE(apply_payload_patch('c' + base.substr(1), patch, payload));
  EXPECT_FALSE(apply_payload_patch(base.substr(50), patch, payload));
}

}  // namespace
}  // namespace subspace
