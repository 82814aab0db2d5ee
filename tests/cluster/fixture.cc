#include "fixture.h"

#include "model/protocol.h"

namespace subspace {
namespace {

constexpr double kEarthRadiusM = 6'371'000;

void expect_no_version_after(int64_t time, const google::protobuf::Message& message) {
  if (const auto* version = dynamic_cast<const v1::VesselVersion*>(&message)) {
    EXPECT_LE(version->stamp(), time) << version->ShortDebugString();
    return;
  }
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  std::vector<const google::protobuf::FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  for (const google::protobuf::FieldDescriptor* field : fields) {
    if (field->message_type() == nullptr) continue;
    if (!field->is_repeated()) {
      expect_no_version_after(time, reflection.GetMessage(message, field));
      continue;
    }
    for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
      expect_no_version_after(time, reflection.GetRepeatedMessage(message, field, index));
    }
  }
}

}  // namespace

testing::AssertionResult has_error_code(const v1::Error& error, v1::ErrorCode expected) {
  if (error.code() == expected) return testing::AssertionSuccess();
  return testing::AssertionFailure() << "the error is <" << error.ShortDebugString() << ">";
}

v1::VesselState make_landed_state(double offset_m, std::string payload) {
  v1::VesselState state =
      make_vessel_state(make_landed_motion(kEarth, {}, {kEarthRadiusM, 0, offset_m}));
  state.set_payload(std::move(payload));
  return state;
}

v1::Focus make_surface_focus() {
  return format_message<v1::Focus>("surface_point <body_id: {} x_mm: {:.0f}>", kEarth,
                                   kEarthRadiusM * 1000);
}

v1::NewVessel make_landed_vessel(double offset_m, const std::string& fields) {
  auto vessel = parse_message<v1::NewVessel>(fields);
  *vessel.mutable_state() = make_landed_state(offset_m);
  return vessel;
}

v1::NewVessel make_station(const std::string& fields) {
  return make_landed_vessel(0,
                            "kind: VESSEL_KIND_STATION port_count: 2 "
                            "access <docking <everyone: true> trading <everyone: true>> " +
                                fields);
}

std::vector<VesselId> list_visible_vessels(const BlockingClient& player) {
  std::vector<VesselId> vessels;
  for (const auto& [vessel, version] : player.get_view().get_vessels()) vessels.push_back(vessel);
  return vessels;
}

std::vector<VesselId> list_vessel_ids(BlockingClient& player, const std::string& filter) {
  std::vector<VesselId> vessels;
  auto request = parse_message<v1::ListVessels>(filter);
  do {
    const v1::VesselPage page = player.list_vessels(request).value();
    for (const auto& record : page.vessels()) vessels.emplace_back(record.version().vessel_id());
    request.set_after_vessel_id(page.next_after_vessel_id());
  } while (request.after_vessel_id() != 0);
  return vessels;
}

void FrameAuditor::on_frame_received(uint64_t number, const v1::ServerFrame& frame,
                                     std::string_view /*bytes*/) {
  expect_no_version_after(frame.universe_time(), frame);
  if (frame.has_welcome()) welcomed_connection_ = number;
  if (number != welcomed_connection_) return;
  EXPECT_GE(frame.universe_time(), stated_time_);
  stated_time_ = frame.universe_time();
}

RawClient::RawClient(ClientRuntime runtime, std::string_view address)
    : runtime_(std::move(runtime)), connection_(runtime_.network.connect(address)) {
  connection_->set_handler(*this, kMaxServerFrameBytes);
}

v1::ServerFrame RawClient::log_in(const v1::Login& login) {
  v1::ClientFrame frame;
  *frame.mutable_login() = login;
  connection_->send(frame.SerializeAsString());
  EXPECT_TRUE(runtime_.run_until([this] { return received_.has_welcome() || is_closed_; }, 60s));
  return received_;
}

void RawClient::send_requests(const std::vector<v1::Request>& requests) {
  v1::ClientFrame frame;
  frame.mutable_requests()->Add(requests.begin(), requests.end());
  connection_->send(frame.SerializeAsString());
}

v1::Reply RawClient::call(const v1::Request& request) {
  const int index = received_.replies_size();
  send_requests({request});
  runtime_.run_until([&] { return received_.replies_size() > index || is_closed_; }, 60s);
  if (received_.replies_size() == index) throw RequestError(received_.disconnect());
  return received_.replies(index);
}

v1::Error RawClient::wait_until_closed() {
  EXPECT_TRUE(runtime_.run_until([this] { return is_closed_; }, 60s));
  return received_.disconnect();
}

void RawClient::on_frame(std::string_view bytes) {
  EXPECT_TRUE(received_.MergeFromString(std::string(bytes)));
}

BlockingClient& EndToEndTest::create_client(ClientOptions options) {
  options.observer = &auditors_.emplace_back();
  return clients_.emplace_back(get_runtime(), std::move(options));
}

BlockingClient& EndToEndTest::connect_player(uint64_t player_id, const v1::Focus& focus) {
  ClientOptions options = make_client_options({PlayerId(player_id)});
  options.focus = focus;
  BlockingClient& player = create_client(std::move(options));
  player.log_in().value();
  EXPECT_TRUE(
      wait_until([&] { return player.get_view().get_status() != v1::VIEW_STATUS_INCOMPLETE; }));
  return player;
}

BlockingClient& EndToEndTest::create_player(uint64_t player_id, int64_t day,
                                            const v1::Focus& focus) {
  EXPECT_GRANTED(call_operator("create_accounts <accounts <player_id: {} subspace_id: {}>>",
                               player_id, get_day_start(day)));
  return connect_player(player_id, focus);
}

BlockingClient& EndToEndTest::get_operator() {
  if (operator_ == nullptr) {
    operator_ =
        &clients_.emplace_back(get_runtime(), make_client_options(Identity::make_operator()));
  }
  return *operator_;
}

std::vector<VesselId> EndToEndTest::import_vessels(const std::vector<v1::NewVessel>& vessels,
                                                   UniverseTime stamp) {
  v1::CreateVessels request;
  for (const v1::NewVessel& vessel : vessels) {
    v1::ImportedVessel& imported = *request.add_vessels();
    imported.set_stamp(stamp.value);
    *imported.mutable_vessel() = vessel;
  }
  const v1::OperatorResult result = get_operator().call_operator(std::move(request)).value();
  return {result.vessel_ids().begin(), result.vessel_ids().end()};
}

std::vector<v1::VesselVersion> EndToEndTest::list_versions(VesselId vessel) {
  std::vector<v1::VesselVersion> versions;
  v1::OperatorResult page;
  do {
    page = call_operator("list_versions <vessel_id: {} after_sequence: {}>", vessel,
                         versions.empty() ? 0 : versions.back().sequence())
               .value();
    versions.insert(versions.end(), page.versions().begin(), page.versions().end());
  } while (page.has_more_versions());
  return versions;
}

v1::Login EndToEndTest::make_login(uint64_t player_id) {
  return format_message<v1::Login>(
      "protocol_version: 1 client_id: 77 declines_redirect: true token: '{}'",
      make_client_options({PlayerId(player_id)}).token);
}

std::unique_ptr<RawClient> EndToEndTest::open_raw_connection() {
  return std::make_unique<RawClient>(
      get_runtime(), make_client_options(Identity::make_operator()).addresses.front());
}

std::unique_ptr<RawClient> EndToEndTest::connect_raw_operator() {
  std::unique_ptr<RawClient> client = open_raw_connection();
  v1::Login login = make_login(1);
  login.set_token(make_client_options(Identity::make_operator()).token);
  EXPECT_TRUE(client->log_in(login).has_welcome());
  return client;
}

std::unique_ptr<RawClient> EndToEndTest::connect_raw_player(uint64_t player_id) {
  std::unique_ptr<RawClient> client;
  EXPECT_TRUE(poll_until([&] {
    client = open_raw_connection();
    return client->log_in(make_login(player_id)).has_welcome();
  }));
  return client;
}

bool EndToEndTest::wait_until(Callback<bool()> predicate, Duration timeout) {
  return get_runtime().run_until(std::move(predicate), timeout);
}

bool EndToEndTest::poll_until(Callback<bool()> predicate, Duration timeout) {
  constexpr Duration kPollInterval = 100ms;
  for (; timeout > 0s; timeout -= kPollInterval) {
    if (predicate()) return true;
    run_for(kPollInterval);
  }
  return false;
}

void EndToEndTest::run_for(Duration duration) {
  get_runtime().run_until([] { return false; }, duration);
}

}  // namespace subspace
