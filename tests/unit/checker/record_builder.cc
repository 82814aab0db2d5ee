#include "record_builder.h"

#include <fmt/format.h>
#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

namespace subspace::checker {
namespace {

constexpr uint64_t kReadBackClient = 1000;

template <typename Message>
Message parse_message(const std::string& text) {
  Message message;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &message)) << text;
  return message;
}

}  // namespace

void RecordBuilder::log_in(uint64_t player_id, int64_t time) {
  Client& client = clients_[player_id];
  const bool is_read_back = player_id == kReadBackClient;
  client.observer = is_read_back ? recorder_.add_read_back_observer() : recorder_.add_observer();
  v1::ClientFrame frame;
  frame.mutable_login()->set_client_id(player_id + 1);
  frame.mutable_login()->set_accepts_degraded_views(accepts_degraded_views);
  client.observer->on_frame_sent(++client.connection_number, frame, {});
  receive(player_id,
          fmt::format("universe_time: {0} welcome {{ player_id: {1} settings {{ {2} }} }}"
                      "clock {{ start_time: {0} rate: 1 }}",
                      time, is_read_back ? kOperator : player_id, settings));
}

uint64_t RecordBuilder::send(uint64_t player_id, const std::string& request) {
  v1::ClientFrame frame;
  v1::Request& message = *frame.add_requests() = parse_message<v1::Request>(request);
  if (message.request_id() == 0) message.set_request_id(++last_request_id_);
  const Client& client = clients_.at(player_id);
  client.observer->on_frame_sent(client.connection_number, frame, {});
  return message.request_id();
}

void RecordBuilder::receive(uint64_t player_id, const std::string& frame) {
  Client& client = clients_.at(player_id);
  auto message = parse_message<v1::ServerFrame>(frame);
  if (message.universe_time() == 0) message.set_universe_time(client.time);
  client.time = message.universe_time();
  client.observer->on_frame_received(client.connection_number, message, {});
}

void RecordBuilder::call(uint64_t player_id, const std::string& request, const std::string& reply) {
  receive(player_id,
          fmt::format("replies {{ request_id: {} {} }}", send(player_id, request), reply));
}

void RecordBuilder::read_back(const std::string& result, const std::string& request) {
  if (!clients_.contains(kReadBackClient)) log_in(kReadBackClient, 0);
  call(kReadBackClient, "operator_request {" + request + "}", "operator_result {" + result + "}");
  const auto message = parse_message<v1::OperatorResult>(result);
  for (const v1::VesselVersion& version : message.versions()) {
    live_vessel_ids_.insert(version.vessel_id());
    if (version.write_kind() == v1::WRITE_KIND_REMOVE) live_vessel_ids_.erase(version.vessel_id());
  }
}

Record RecordBuilder::finish_record(const std::string& status) {
  read_back(
      fmt::format("universe_status {{ vessel_count: {} {} }}", live_vessel_ids_.size(), status));
  return recorder_.get_record();
}

std::set<std::string> RecordBuilder::find_violated_promises(const std::string& status) {
  const CheckResult result = check_record(finish_record(status), options).value();
  std::set<std::string> promises;
  for (const Violation& violation : result.violations) {
    fmt::print("{}\n", violation.to_string());
    promises.insert(violation.promise);
  }
  return promises;
}

}  // namespace subspace::checker
