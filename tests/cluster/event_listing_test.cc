#include "simulated_fixture.h"

namespace subspace {
namespace {

using EventListingTest = SimulatedClusterTest;

// Released clients stop at an empty page. A data node needs three reads for these updates.
TEST_F(EventListingTest, NoPageIsEmptyOrHasAnUpdateBetweenDistantEvents) {
  constexpr uint64_t kUpdateCount = 210'000;
  options_.data_node_count = 1;
  options_.settings.set_shard_count(1);
  options_.settings.set_max_updates_per_second(1'000'000);
  BlockingClient& pilot = create_player(1);
  const VesselId ship = pilot.launch(make_landed_vessel()).value();
  v1::Update update;
  update.set_vessel_id(ship.value);
  *update.mutable_state() = make_landed_state();
  uint64_t reply_count = 0;
  for (uint64_t count = 1; count <= kUpdateCount; ++count) {
    update.set_stamp(pilot.get_stamp().value);
    pilot.get_client().send(update,
                            [&](const v1::Reply& reply) { reply_count += !reply.has_error(); });
    if (count % 50 != 0) continue;
    ASSERT_TRUE(wait_until([&] { return reply_count == count; }));
  }
  EXPECT_GRANTED(pilot.change_definition(ship, "craft file"));

  std::vector<uint64_t> sequences;
  for (bool has_more = true; has_more;) {
    const v1::OperatorResult page = call_operator(
                                        "list_versions <vessel_id: {} after_sequence: {} "
                                        "events_only: true includes_real_time: true>",
                                        ship, sequences.empty() ? 0 : sequences.back())
                                        .value();
    ASSERT_FALSE(page.versions().empty());
    for (const v1::VesselVersion& version : page.versions())
      sequences.push_back(version.sequence());
    has_more = page.has_more_versions();
  }
  EXPECT_THAT(sequences, testing::ElementsAre(1, kUpdateCount + 2));
}

}  // namespace
}  // namespace subspace
