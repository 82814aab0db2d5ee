#include <unistd.h>

#include <fstream>

#include "process_fixture.h"
#include "throttling_relay.h"

namespace subspace {
namespace {

int64_t read_resident_mib(pid_t process) {
  int64_t total_pages = 0;
  int64_t resident_pages = 0;
  std::ifstream(fmt::format("/proc/{}/statm", process)) >> total_pages >> resident_pages;
  EXPECT_GT(resident_pages, 0);
  return resident_pages * ::getpagesize() >> 20;
}

using SlowLinkTest = ProcessClusterTest;

TEST_F(SlowLinkTest, UploadMayTakeLongerThanTheLoginTimeout) {
  ClientOptions options = make_client_options({PlayerId(1)});
  const ThrottlingRelay relay(options.addresses.front(),
                              {.chunk_bytes = 1000, .chunk_interval = 10ms});
  options.addresses = {relay.get_address()};
  options.follows_redirects = false;
  options.uses_advertised_addresses = false;
  // Long enough for a login on a busy machine, and still shorter than the server's idle interval.
  options.silence_timeout = 1500ms;
  options.request_timeout = 40s;
  v1::NewVessel vessel = make_landed_vessel();
  vessel.set_definition(std::string(800'000, 'x'));
  BlockingClient& player = create_client(options);
  EXPECT_GRANTED(player.warp(2));
  EXPECT_GRANTED(player.launch(vessel));
  EXPECT_TRUE(player.get_client().is_warping());
}

// The kernel's send buffer takes megabytes, and asks for more only after far over 15 s.
TEST_F(SlowLinkTest, SteadyReaderOfALongDownloadStaysConnected) {
  v1::NewVessel vessel = make_landed_vessel();
  vessel.set_definition(std::string(4 << 20, 'x'));
  v1::Request request =
      format_message("get_definition <vessel_id: {}>", import_vessels({vessel})[0]);
  const ThrottlingRelay relay(make_client_options({PlayerId(1)}).addresses.front(),
                              {.chunk_bytes = 4000, .chunk_interval = 100ms});
  RawClient client(get_runtime(), relay.get_address());
  ASSERT_TRUE(client.log_in(make_login(1)).has_welcome());
  for (int count = 1; count <= 36; ++count) {
    request.set_request_id(count);
    client.send_requests(count <= 2 ? std::vector{request} : std::vector<v1::Request>());
    run_for(500ms);
  }
  EXPECT_EQ(get_metric(NodeId(1), R"(disconnects_total{code="SLOW_READER"})"), 0);
  EXPECT_FALSE(client.is_closed());
}

TEST_F(SlowLinkTest, UnreadRepliesTakeBoundedMemory) {
  v1::NewVessel vessel = make_landed_vessel();
  vessel.set_definition(std::string(4 << 20, 'x'));
  const v1::Request request =
      format_message("request_id: 1 get_definition <vessel_id: {}>", import_vessels({vessel})[0]);
  const auto client = connect_raw_player(1);
  EXPECT_GRANTED(client->call(request));
  const pid_t gateway = cluster_->get_pid(NodeId(1));
  const int64_t initial_mib = read_resident_mib(gateway);

  client->get_connection().set_reading_paused(true);
  client->send_requests(std::vector(1000, request));
  run_for(3s);
  EXPECT_LT(read_resident_mib(gateway), initial_mib + 300);
}

}  // namespace
}  // namespace subspace
