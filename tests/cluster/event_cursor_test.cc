#include <absl/strings/escaping.h>

#include "simulated_fixture.h"

namespace subspace {
namespace {

using EventCursorTest = SimulatedClusterTest;

TEST_F(EventCursorTest, NewConsumerCountsOnlyEventsThatExpireAfterItsFirstPage) {
  options_.settings.set_event_retention_ms(60'000);
  options_.node.replication.checkpoint_interval = 2s;
  const std::vector<v1::NewVessel> vessels(24, make_landed_vessel());
  import_vessels(vessels);
  run_for(5min);
  import_vessels(vessels);
  run_for(5s);
  const v1::EventPage first = call_operator("read_events <limit: 1>").value().events();
  ASSERT_EQ(first.events_size(), 1);
  const auto read_second_page = [&] {
    return call_operator("read_events <cursor: '{}'>", first.next_cursor()).value().events();
  };
  EXPECT_EQ(read_second_page().events_size(), 23);
  EXPECT_EQ(read_second_page().expired_count(), 0U);
  run_for(5min);
  import_vessels(vessels);
  run_for(5s);
  EXPECT_EQ(read_second_page().expired_count(), 23U);
}

TEST_F(EventCursorTest, CursorBeyondTheNewestEventIsRefused) {
  const std::string cursor =
      call_operator("read_events <latest: true>").value().events().next_cursor();
  EXPECT_GRANTED(call_operator("read_events <cursor: '{}'>", cursor));
  std::string bytes;
  ASSERT_TRUE(absl::WebSafeBase64Unescape(cursor, &bytes));
  ++bytes.back();  // The serial of the last shard.
  EXPECT_REFUSED(call_operator("read_events <cursor: '{}'>", absl::WebSafeBase64Escape(bytes)),
                 INVALID_ARGUMENT);
}

}  // namespace
}  // namespace subspace
