#include "scripted_cluster.h"
#include "support/random_updates.h"

namespace subspace {
namespace {

class DifferenceTest : public ScriptedClusterTest {
 protected:
  void on_view_update(const v1::ViewUpdate& update) override { last_update_ = update; }
  void on_connection_lost(const v1::Error& reason) override { loss_reason_ = reason.message(); }

  void send_view_update(const v1::ViewUpdate& update) {
    v1::ServerFrame frame;
    *frame.mutable_view() = update;
    sessions_.back().send_frame(frame);
    simulation_.run_for(20ms);
  }

  void send_base() {
    v1::ViewUpdate update;
    *update.add_versions() = base_;
    send_view_update(update);
  }

  // Returns why the client dropped the connection, once it has a new one.
  std::string send_bad_differences(const std::string& differences) {
    v1::ViewUpdate update;
    update.set_differences(differences);
    send_view_update(update);
    EXPECT_TRUE(simulation_.run_until([this] { return client_->is_connected(); }));
    return std::exchange(loss_reason_, {});
  }

  const v1::VesselVersion base_ = parse_message<v1::VesselVersion>(
      "vessel_id: 5 sequence: 3 stamp: 900 state_age_ms: 200 write_kind: WRITE_KIND_TRADE "
      "actor_id: 7 partner_id: 6 attributes <name: 'ship'> state <motion <> payload: 'abc'>");
  SeededRandom random_{1};
  v1::ViewUpdate last_update_;
  std::string loss_reason_;
};

TEST_F(DifferenceTest, ListenerAndMirrorGetExactVersions) {
  connect_client();
  EXPECT_TRUE(sessions_.back().get_login().accepts_differences());
  v1::ViewUpdate expected;
  for (int index = 0; index < 40; ++index) {
    (*expected.add_versions() = base_).set_vessel_id(random_.generate_bits());
  }
  send_view_update(expected);
  for (int round = 1; round <= 200; ++round) {
    v1::ViewUpdate update;
    update.set_is_landing(round % 10 == 0);
    expected.set_is_landing(update.is_landing());
    for (v1::VesselVersion& version : *expected.mutable_versions()) {
      const v1::VesselVersion base = std::exchange(version, generate_update(version, random_));
      update.mutable_differences()->append(make_difference(base, version));
    }
    send_view_update(round % 7 == 0 ? expected : update);
    ASSERT_TRUE(last_update_.SerializeAsString() == expected.SerializeAsString()) << round;
  }
  const auto* mirrored =
      client_->get_view().find_vessel(VesselId(expected.versions(0).vessel_id()));
  EXPECT_EQ(mirrored->sequence(), expected.versions(0).sequence());
  EXPECT_EQ(mirrored->attributes().name(), "ship");
}

TEST_F(DifferenceTest, BaseEndsWhenItsVesselLeavesTheView) {
  connect_client();
  const std::string record = make_difference(base_, generate_update(base_, random_));
  for (const char* removal : {"left_vessel_ids: 5", "is_landing: true",
                              "status: VIEW_STATUS_SUSPENDED", "status: VIEW_STATUS_NO_FOCUS"}) {
    send_base();
    send_view_update(parse_message<v1::ViewUpdate>(removal));
    EXPECT_THAT(send_bad_differences(record), testing::HasSubstr("not in view")) << removal;
  }
  send_base();
  force_reconnection();
  EXPECT_THAT(send_bad_differences(record), testing::HasSubstr("not in view"));
}

TEST_F(DifferenceTest, BaseKeepsItsAttributesThroughALandingThatHasOnlyItsDifference) {
  connect_client();
  send_base();
  auto landing = parse_message<v1::ViewUpdate>("is_landing: true");
  landing.set_differences(make_difference(base_, base_));
  send_view_update(landing);
  auto trade = parse_message<v1::ViewUpdate>(
      "versions <has_only_cargo: true attributes <cargo <good_id: 1 quantity: 2>>>");
  trade.mutable_versions(0)->set_difference(landing.differences());
  send_view_update(trade);
  EXPECT_EQ(last_update_.versions(0).attributes().name(), "ship");
  EXPECT_EQ(last_update_.versions(0).attributes().cargo_size(), 1);
}

TEST_F(DifferenceTest, CutViewKeepsTheBasesOfItsLastDepartures) {
  connect_client();
  const auto send_and_remove = [this](const v1::VesselVersion& version, uint64_t vessel_id) {
    auto update = parse_message<v1::ViewUpdate>("cut_distance_m: 9");
    *update.add_versions() = version;
    send_view_update(update);
    const std::string decoded = last_update_.versions(0).DebugString();
    update.clear_versions();
    update.add_left_vessel_ids(vessel_id);
    send_view_update(update);
    return decoded;
  };
  const auto remove_others = [&](size_t count) {
    for (v1::VesselVersion other = base_; count > 0; --count) {
      other.set_vessel_id(100 + count);
      send_and_remove(other, other.vessel_id());
    }
  };
  auto event = parse_message<v1::VesselVersion>(
      "write_kind: WRITE_KIND_TRADE actor_id: 7 partner_id: 6 attributes <name: 'ship'>");
  event.set_difference(make_difference(base_, base_));
  send_and_remove(base_, base_.vessel_id());
  for (int round = 0; round < 2; ++round) {
    remove_others(kRetainedDepartureCount - 1);
    EXPECT_EQ(send_and_remove(event, base_.vessel_id()), base_.DebugString());
  }
  remove_others(kRetainedDepartureCount);
  EXPECT_THAT(send_bad_differences(event.difference()), testing::HasSubstr("not in view"));
}

TEST_F(DifferenceTest, MalformedRecordEndsTheConnectionAndChangesNoVersion) {
  connect_client();
  v1::VesselVersion longer = base_;
  longer.mutable_state()->set_payload("abcd");
  v1::VesselVersion next = base_;
  next.mutable_state()->set_payload("abcX");
  const std::string record = make_difference(longer, next);
  for (size_t size = 1; size <= record.size(); ++size) {
    send_base();
    EXPECT_THAT(send_bad_differences(record.substr(0, size)),
                testing::HasSubstr(size < record.size() ? "malformed" : "past the payload"));
    EXPECT_EQ(client_->get_view().find_vessel(VesselId(5))->DebugString(), base_.DebugString());
  }
}

TEST_F(DifferenceTest, OptionsReachTheLoginAndTheMirrorStatesDegradation) {
  options_.accepts_differences = false;
  options_.accepts_degraded_views = true;
  connect_client();
  EXPECT_FALSE(sessions_.back().get_login().accepts_differences());
  EXPECT_TRUE(sessions_.back().get_login().accepts_degraded_views());
  send_view_update(parse_message<v1::ViewUpdate>("degradation <near_set_size: 8>"));
  EXPECT_EQ(client_->get_view().get_degradation().value().near_set_size(), 8);
  send_view_update({});
  EXPECT_FALSE(client_->get_view().get_degradation());
}

}  // namespace
}  // namespace subspace
