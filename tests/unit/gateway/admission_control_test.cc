#include "gateway/admission/admission_control.h"

#include <map>
#include <set>

#include <gtest/gtest.h>

#include "support/simulated_machine.h"

namespace subspace {
namespace {

class AdmissionControlTest : public testing::Test {
 protected:
  bool try_login() {
    if (!admission_.can_admit_login()) return false;
    admission_.on_login_admitted();
    return true;
  }

  // Offers 1,000 logins a second.
  int count_admitted_logins(Duration duration) {
    int count = 0;
    for (; duration > 0s; duration -= 1ms) {
      count += int{try_login()};
      simulation_.run_for(1ms);
    }
    return count;
  }

  Simulation simulation_;
  SimulatedMachine machine_{simulation_, "node1"};
  double pressure_ = 0;
  AdmissionControl admission_{machine_.get_loop(), [this] { return pressure_; }};
};

TEST_F(AdmissionControlTest, RateFallsWithPressure) {
  EXPECT_EQ(count_admitted_logins(1s), 1000);
  pressure_ = 1;
  EXPECT_LE(count_admitted_logins(10s), 32);
  pressure_ = 0.5;
  EXPECT_NEAR(count_admitted_logins(1s), 75, 1);
  pressure_ = 0.9;
  EXPECT_NEAR(count_admitted_logins(1s), 3, 1);
}

TEST_F(AdmissionControlTest, FullNodeReplacesDeparturesUnlessOverloaded) {
  pressure_ = 1.5;
  count_admitted_logins(1s);
  admission_.on_player_left();
  EXPECT_EQ(count_admitted_logins(1s), 1);
  pressure_ = kOverloadPressure;
  admission_.on_player_left();
  EXPECT_EQ(count_admitted_logins(1s), 0);
}

TEST_F(AdmissionControlTest, RetryDelayIsBounded) {
  for (int index = 0; index < 20'000; ++index) {
    const Duration delay = admission_.reserve_retry_delay();
    ASSERT_GE(delay, 1s);
    ASSERT_LE(delay, 40s);
  }
}

TEST_F(AdmissionControlTest, PacesTheRetriesOfAnOutageOnlyIfThereAreMany) {
  pressure_ = 1;
  for (int count = 0; count < 1000; ++count) {
    ASSERT_EQ(admission_.reserve_outage_retry_delay(true), 0s);
    simulation_.run_for(10ms);
  }
  for (int count = 0; count < 2500; ++count) admission_.reserve_outage_retry_delay(true);
  EXPECT_EQ(admission_.reserve_outage_retry_delay(true), 11s);
}

TEST_F(AdmissionControlTest, ReconnectionDelayIsBoundedAndSpreadHoweverManyWait) {
  std::map<int64_t, int> counts_by_second;
  for (int count = 0; count < 10'000; ++count)
    ++counts_by_second[admission_.reserve_outage_retry_delay(true) / 1s];
  EXPECT_LE(counts_by_second.rbegin()->first, 15);
  for (const auto& [second, count] : counts_by_second) EXPECT_LT(count, 1300) << second;
}

TEST_F(AdmissionControlTest, RefusedNewLoginsDoNotPostponeAReconnection) {
  for (int count = 0; count < 2500; ++count) {
    admission_.reserve_retry_delay();
    admission_.reserve_outage_retry_delay(false);
  }
  EXPECT_EQ(admission_.reserve_outage_retry_delay(true), 0s);
}

// 3,000 players fit, and 1,500 more arrive within 15 s. The pressure follows with a lag of 3 s.
TEST_F(AdmissionControlTest, RushNeitherOvershootsNorCausesManyRetries) {
  int player_count = 3000;
  int retry_count = 0;
  std::multiset<Duration> retry_times;
  const auto attempt_login = [&](Duration now) {
    if (try_login()) {
      ++player_count;
    } else {
      retry_times.insert(now + admission_.reserve_retry_delay());
    }
  };
  constexpr int kFullPlayerCount = 3400;
  pressure_ = 0.5;
  for (Duration now = 0s; now < 120s; now += 10ms) {
    pressure_ += (1 + (player_count - kFullPlayerCount) / 800.0 - pressure_) / 300;
    if (now < 15s) attempt_login(now);
    for (; !retry_times.empty() && *retry_times.begin() <= now; ++retry_count) {
      retry_times.erase(retry_times.begin());
      attempt_login(now);
    }
    simulation_.run_for(10ms);
  }
  EXPECT_NEAR(player_count, kFullPlayerCount, 34);
  EXPECT_LE(retry_count, 35 * 120);
}

}  // namespace
}  // namespace subspace
