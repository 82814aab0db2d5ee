#include "model/validation.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "orbit/solar_system.h"

namespace subspace {
namespace {

// Returns "<code>: <message>", or "accepted". STATE in `text` stands for a valid state.
std::string validate_text(std::string text) {
  if (const size_t position = text.find("STATE"); position != std::string::npos) {
    text.replace(position, 5,
                 "state { motion { body_id: 4 x_mm: 7000000000 vy_um_s: 7500000000 } }");
  }
  v1::Request request;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString("request_id: 1 " + text, &request));
  const v1::Settings settings;
  const Refusal refusal =
      RequestValidator(settings, SolarSystem::get_built_in()).check_request(request);
  return refusal ? v1::ErrorCode_Name(refusal->code()) + ": " + refusal->message() : "accepted";
}

TEST(RequestValidator, AcceptsValuesAtTheirLimits) {
  EXPECT_EQ(
      validate_text("warp { rate: 100000 stop_time: 4611686018427387904 start_delay_ms: 600000 }"),
      "accepted");
  EXPECT_EQ(validate_text("update { vessel_id: 1 update_number: 1 STATE }"), "accepted");
  EXPECT_EQ(
      validate_text("send_chat { channel { name: 'a' } text: '" + std::string(2048, 'x') + "' }"),
      "accepted");
  EXPECT_EQ(validate_text("sync { subspace_id: 0 }"), "accepted");
}

TEST(RequestValidator, ChecksEachLegOfAFlightPlan) {
  const auto validate_legs = [](const std::vector<std::pair<int64_t, std::string>>& legs) {
    std::string text = "update { vessel_id: 1 update_number: 1 stamp: 10 STATE flight_plan {";
    for (const auto& [time, motion] : legs)
      text += fmt::format("legs {{ start_time: {} motion {{ {} }} }}", time, motion);
    return validate_text(text + "} }");
  };
  const std::string landed = "body_id: 5 is_landed: true x_mm: 1737400000";
  // It is on the surface, and so has crashed after one millisecond.
  const std::string falling = "body_id: 5 x_mm: 1737000000 vx_um_s: -1000000";
  EXPECT_EQ(validate_legs({{11, falling}, {12, landed}, {13, falling}}), "accepted");
  EXPECT_EQ(validate_legs({{11, falling}, {13, landed}}),
            "INVALID_ARGUMENT: flight_plan.legs[1]: start_time 13 is after the vessel crashes at "
            "time 12");
  EXPECT_EQ(validate_legs({{20, landed}, {15, landed}}),
            "INVALID_ARGUMENT: flight_plan.legs[1]: start_time 15 is not after the previous "
            "state's time 20");
  EXPECT_THAT(validate_legs({{10, landed}}), testing::HasSubstr("legs[0]: start_time 10 is not"));
  EXPECT_THAT(validate_legs({{INT64_MAX, landed}}), testing::HasSubstr("outside the range"));
  EXPECT_THAT(validate_legs({{11, "body_id: 999"}}), testing::HasSubstr("999"));
  EXPECT_THAT(validate_legs({{11, landed + " ax_um_s2: 1"}}), testing::HasSubstr("thrust"));
  EXPECT_EQ(validate_legs(std::vector(9, std::pair<int64_t, std::string>(11, landed))),
            "LIMIT_EXCEEDED: leg count 9 exceeds max_flight_plan_legs 8");
  for (const char* request : {"launch { vessel { STATE flight_plan { legs {} } } }",
                              "separate { vessel_id: 1 STATE flight_plan { legs {} } }"}) {
    EXPECT_THAT(validate_text(request), testing::HasSubstr("flight_plan.legs[0]"));
  }
}

TEST(RequestValidator, NamesTheParameterValueAndLimit) {
  const std::pair<std::string, std::string> cases[] = {
      {"", "INVALID_ARGUMENT: the request's kind is missing"},
      {"warp { rate: 250000 }", "LIMIT_EXCEEDED: warp rate 250000 exceeds max_warp_rate 100000"},
      {"warp { rate: 1 }", "warp rate 1 is outside the range 2 to 100000"},
      {"warp { rate: 2 stop_time: 4611686018427387905 }",
       "stop_time 4611686018427387905 is outside"},
      {"update { vessel_id: 1 STATE }", "update_number is missing"},
      {"update { vessel_id: 1 update_number: 1 stamp: -1 STATE }", "stamp -1 is outside"},
      {"update { vessel_id: 1 update_number: 1 state { motion { body_id: 999 } } }", "999"},
      {"launch { vessel { STATE cargo { good_id: 3 quantity: 1 } cargo { good_id: 3 quantity: 2 } "
       "} }",
       "good_id 3 is listed twice"},
      {"launch { vessel { STATE cargo { good_id: 3 } } }", "quantity is missing"},
      {"launch { vessel { STATE port_count: 257 } }", "port_count 257 exceeds max_port_count 256"},
      {"dock { visitor_id: 7 host_id: 7 }", "visitor_id and host_id are both 7"},
      {"trade { visitor_id: 7 host_id: 8 }", "lot_count 0 is outside"},
      {"sync { latest: true follow: true }", "player_id is missing"},
      {"send_chat { text: 'a' }", "channel is missing"},
      {"send_chat { channel { name: 'a' } text: '" + std::string(2049, 'x') + "' }",
       "text size 2049 exceeds max_chat_bytes 2048"},
      {"list_vessels { body_id: 4 limit: 1001 }", "limit 1001 exceeds max_page_size 1000"},
      {"operator_request { create_vessels { vessels { vessel { STATE } } vessels {} } }",
       "vessels[1]: "},
  };
  for (const auto& [text, expected] : cases)
    EXPECT_THAT(validate_text(text), testing::HasSubstr(expected));
}

}  // namespace
}  // namespace subspace
