#include "simulated_fixture.h"

namespace subspace {
namespace {

using ResumedLoginTest = SimulatedClusterTest;

TEST_F(ResumedLoginTest, NeedsAWelcomeOfTheSameLogin) {
  const auto log_in = [this](uint64_t previous_login_id) {
    v1::Login login = make_login(1);
    login.set_previous_login_id(previous_login_id);
    return open_raw_connection()->log_in(login).welcome();
  };
  const uint64_t expired_login_id = log_in(0).login_id();
  EXPECT_FALSE(log_in(0).is_resumed());
  run_for(13s);
  EXPECT_FALSE(log_in(expired_login_id).is_resumed());
  const v1::Welcome received = log_in(expired_login_id);
  EXPECT_FALSE(received.is_resumed());
  for (int count = 0; count < 2; ++count) EXPECT_TRUE(log_in(received.login_id()).is_resumed());
}

}  // namespace
}  // namespace subspace
