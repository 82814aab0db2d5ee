#include "shard/records/payload_patch.h"

#include "unit/shard/test_universe.h"

namespace subspace {
namespace {

class PayloadPatchTest : public TestUniverse {
 protected:
  // A patch holds the first block of `payload`.
  uint64_t send_update(const std::string& payload, uint64_t update_number, bool has_patch) {
    const v1::Request request = make_update(vessel_, get_time(player_), update_number);
    VesselUpdate update = decode_update(request.update());
    std::string patch;
    encode_payload_patch(payload, 1, patch);
    update.payload = has_patch ? patch : payload;
    return apply(player_.shard, UpdateCommand{player_.id, ++player_.last_request_id,
                                              player_.login_id, has_patch, update});
  }

  void SetUp() override { ASSERT_EQ(get_code(send_update('a' + suffix_, 1, false)), kAccepted); }

  const std::string suffix_ = std::string(100, 's');
  TestPlayer player_ = add_player(0);
  VesselId vessel_ = launch(player_);
};

TEST_F(PayloadPatchTest, AppliesToAHeadThatWasLoadedFromTheStore) {
  reload_all();
  EXPECT_EQ(get_code(send_update('b' + suffix_, 2, true)), kAccepted);
  EXPECT_EQ(find_head(vessel_)->payload, 'b' + suffix_);
}

TEST_F(PayloadPatchTest, AppliesWhileAnotherRequestIsPending) {
  submit(player_,
         parse_text("send_chat < channel < player_id: {} > text: 'a' >", add_player(1).id));
  EXPECT_EQ(get_code(send_update('b' + suffix_, 2, true)), kAccepted);
  EXPECT_EQ(find_head(vessel_)->payload, 'b' + suffix_);
}

TEST_F(PayloadPatchTest, PatchForAnotherBaseHasNoEffectAndMayBeRetried) {
  EXPECT_EQ(get_code(send_update(suffix_ + 'b', 2, true)), v1::OUTCOME_UNKNOWN);
  EXPECT_EQ(find_head(vessel_)->payload, 'a' + suffix_);
  EXPECT_EQ(get_code(send_update(suffix_ + 'b', 2, false)), kAccepted);
  EXPECT_EQ(find_head(vessel_)->payload, suffix_ + 'b');
}

TEST_F(PayloadPatchTest, RetryAndRefusalNeedNoMatchingBase) {
  EXPECT_EQ(get_code(send_update(suffix_ + 'b', 1, true)), kAccepted);
  ASSERT_EQ(run_text(player_, "release_control < vessel_id: {} >", vessel_), kAccepted);
  EXPECT_EQ(get_code(send_update(suffix_ + 'b', 2, true)), v1::NOT_PILOT);
  EXPECT_EQ(find_head(vessel_)->payload, 'a' + suffix_);
}

}  // namespace
}  // namespace subspace
