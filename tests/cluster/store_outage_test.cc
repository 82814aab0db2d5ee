#include "simulated_fixture.h"

namespace subspace {
namespace {

// The guest stays on day 0, and the pilot records flights on day 1.
class StoreOutageTest : public SimulatedClusterTest {
 protected:
  StoreOutageTest() {
    options_.has_object_store = true;
    options_.settings.set_shard_count(2);
    options_.settings.set_exact_retention_ms(1000);
    options_.node.replication.checkpoint_interval = 1s;
    options_.node.history.tiering = {.upload_interval = 2s, .cache_bytes = 0};
  }

  // Ten keyframes, a second apart, of which the last is still under thrust. Returns its stamp.
  UniverseTime record_burn(BlockingClient& pilot, VesselId vessel) {
    UniverseTime stamp;
    for (int index = 0; index < 10; ++index) {
      run_for(1s);
      stamp = pilot.get_time();
      Motion motion = make_motion(kEarth, stamp, {{7e6, 0, 0}, {0, 7546, 0}});
      motion.thrust_um_s2[index % 3] = 20'000'000;
      EXPECT_GRANTED(pilot.update(vessel, make_vessel_state(motion), stamp));
    }
    return stamp;
  }

  // The updates seal the burn into keyframes.
  void fail_store_after_upload(BlockingClient& pilot, VesselId vessel) {
    for (int index = 0; index < 2; ++index) {
      run_for(1min);
      EXPECT_GRANTED(pilot.update(vessel, make_landed_state(index * 100)));
    }
    run_for(20s);
    get_cluster().get_bucket().faults = {.failure_probability = 1};
  }
};

TEST_F(StoreOutageTest, DetachInsideABurnOfTheHostNeedsNoStore) {
  BlockingClient& pilot = create_player(1);
  BlockingClient& guest = create_player(2);
  const VesselId station = pilot.launch(make_station()).value();
  const VesselId ship = guest.launch(make_landed_vessel()).value();
  EXPECT_GRANTED(guest.dock(ship, station));
  EXPECT_GRANTED(pilot.warp_to(get_day_start(1)));
  const UniverseTime last_stamp = record_burn(pilot, station);
  fail_store_after_upload(pilot, station);
  EXPECT_GRANTED(guest.warp_to(last_stamp - 8s));
  EXPECT_GRANTED(guest.detach(ship));
}

TEST_F(StoreOutageTest, CoastAfterAnUnfinishedBurnNeedsNoStore) {
  BlockingClient& pilot = create_player(1, 1);
  BlockingClient& guest = create_player(2);
  const VesselId ship = pilot.launch(make_landed_vessel()).value();
  const UniverseTime last_stamp = record_burn(pilot, ship);
  fail_store_after_upload(pilot, ship);
  EXPECT_GRANTED(guest.warp_to(last_stamp - 8s));
  EXPECT_REFUSED(guest.get_vessel(ship), UNAVAILABLE);
  EXPECT_GRANTED(guest.warp_to(last_stamp + 30s));
  EXPECT_GRANTED(guest.get_vessel(ship));
}

}  // namespace
}  // namespace subspace
