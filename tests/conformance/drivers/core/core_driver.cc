// The conformance driver of the C ABI, over plain TCP, for Linux and Windows.

#include <algorithm>
#include <chrono>
#include <map>
#include <optional>
#include <span>

#include "../control_channel.h"
#include "subspace/core/core.pb.h"
#include "subspace_core.h"

namespace subspace {
namespace {

double get_time_ms() {
  const auto time = std::chrono::steady_clock::now().time_since_epoch();
  return std::chrono::duration<double, std::milli>(time).count();
}

std::string format_location(const SubspaceVessel& vessel) {
  const auto [x, y, z] = vessel.position_m;
  const auto [vx, vy, vz] = vessel.velocity_m_s;
  return fmt::format("{},{:d},{},{},{},{},{},{}", vessel.body_id,
                     (vessel.flags & SUBSPACE_IS_CRASHED) != 0, x, y, z, vx, vy, vz);
}

class Driver {
 public:
  explicit Driver(int port) : control_(port) {}

  [[noreturn]] void run_commands() {
    while (true) {
      for (const std::vector<std::string>& words : control_.receive_commands()) {
        if (const auto answer = run_command(words)) control_.send_answer(words[0], *answer);
      }
      const int timeout_ms = client_ == nullptr ? 1000 : poll_client();
      std::vector<int> descriptors = {control_.get_descriptor()};
      for (const auto& [id, socket] : sockets_) descriptors.push_back(socket.get_descriptor());
      fd_set ready = wait_for_input(descriptors, timeout_ms);
      for (const auto& [id, socket] : sockets_) {
        if (!FD_ISSET(socket.get_descriptor(), &ready)) continue;
        const std::string_view bytes = socket.receive_bytes();
        if (bytes.empty()) report_close(id, "end of stream");
        subspace_receive(client_, id, bytes.data(), bytes.size(), get_time_ms());
      }
    }
  }

 private:
  std::optional<std::string> run_command(const std::vector<std::string>& words) {
    const std::string& command = words[1];
    const std::string bytes = words.size() > 2 && words[2][0] == 'x' ? decode_hex(words[2]) : "";
    if (command == "connect") connect_client(words);
    if (command == "close") subspace_close(client_);
    if (command == "token") subspace_provide_token(client_, &bytes[0], bytes.size(), get_time_ms());
    if (command == "render") is_rendering_ = words[2] == "1";
    if (command == "stamp") return std::to_string(subspace_issue_stamp(client_, get_time_ms()));
    if (command == "state") {
      const core::ClientState state = get_state();
      return fmt::format("{} {} {:d} {} {}", state.is_connected() ? state.url() : "-", state.time(),
                         state.is_warping(), int{state.view_status()}, located_count_);
    }
    if (command == "send") {
      subspace_send(client_, std::stoi(words[0]), bytes.data(), bytes.size(), get_time_ms());
      return std::nullopt;
    }
    if (command == "plan") {
      v1::VesselVersion version;
      version.ParseFromString(bytes);
      core::Flight flight;
      *flight.mutable_motion() = version.state().motion();
      flight.set_stamp(version.stamp());
      const core::Burn burn = plan_flight(flight).circularization_burn();
      *flight.add_burns() = burn;
      return encode_hex(plan_flight(flight).flight_plan().SerializeAsString());
    }
    if (command == "locate") {
      subspace_locate_version(client_, bytes.data(), bytes.size(), std::stoll(words[3]));
      return format_location(get_vessels().front());
    }
    return command == "view" ? format_view(std::stoll(words[2])) : "";
  }

  void connect_client(const std::vector<std::string>& words) {
    sockets_.clear();
    subspace_destroy(client_);
    core::Options options;
    options.set_token(decode_hex(words[2]));
    options.set_ignores_redirects(words[3] == "1");
    options.set_ignores_advertised_addresses(words[3] == "1");
    options.set_can_refresh_token(true);
    options.set_random_seed(std::chrono::system_clock::now().time_since_epoch().count());
    for (const std::string& url : std::span(words).subspan(5)) options.add_urls(url);
    const std::string bytes = options.SerializeAsString();
    client_ = subspace_create(bytes.data(), bytes.size(), get_time_ms());
  }

  // Returns how many milliseconds may pass until the next call.
  int poll_client() {
    core::Output output;
    output.ParseFromString(get_result(subspace_poll(client_, get_time_ms())));
    for (const core::Command& command : output.commands()) run_transport_command(command);
    for (const core::Event& event : output.events()) report_event(event);
    if (!output.commands().empty()) return 0;
    if (!output.has_next_poll_ms()) return 1000;
    return std::max(0, static_cast<int>(output.next_poll_ms() - get_time_ms()) + 1);
  }

  void run_transport_command(const core::Command& command) {
    const uint32_t id = command.connection_id();
    if (command.has_write()) sockets_.at(id).send_bytes(command.write());
    if (command.has_close()) sockets_.erase(id);
    if (!command.has_open_url()) return;
    const std::string address = command.open_url().substr(command.open_url().find("://") + 3);
    const size_t colon = address.rfind(':');
    sockets_.try_emplace(id, address.substr(0, colon), std::stoi(address.substr(colon + 1)));
    if (!sockets_.at(id).is_connected()) return report_close(id, "cannot connect");
    subspace_report_open(client_, id);
  }

  void report_close(uint32_t id, std::string_view reason) {
    subspace_report_close(client_, id, reason.data(), reason.size(), get_time_ms());
  }

  void report_event(const core::Event& event) {
    const auto send_event = [this](std::string_view name, const portable::Message& message) {
      control_.send_event(name, message.SerializeAsString());
    };
    if (event.has_reply()) {
      control_.send_answer(std::to_string(event.reply().request_id()),
                           encode_hex(event.reply().SerializeAsString()));
    }
    if (event.has_token_request()) control_.send_event("token_request");
    if (event.has_epoch_change()) control_.send_event("epoch_change");
    if (event.has_welcome()) send_event("welcome", event.welcome());
    if (event.has_settings_change()) send_event("settings_change", event.settings_change());
    if (event.has_tracked_version()) send_event("tracked_version", event.tracked_version());
    if (event.has_chat_message()) send_event("chat_message", event.chat_message());
    if (event.has_close()) send_event("close", event.close());
    if (event.has_view_update() && is_rendering_) {
      subspace_locate_vessels(client_, get_state().estimated_time());
      for (const auto& vessel : get_vessels()) located_count_ += vessel.flags & SUBSPACE_IS_LOCATED;
    }
  }

  std::string format_view(int64_t time) {
    const std::string table(get_result(subspace_locate_vessels(client_, time)));
    const std::vector vessels(get_vessels().begin(), get_vessels().end());
    std::string words;
    for (const SubspaceVessel& vessel : vessels) {
      words += fmt::format(
          "{},{},{},{} ", encode_hex(get_result(subspace_find_vessel(client_, vessel.vessel_id))),
          vessel.sequence, encode_hex(table.substr(vessel.payload_offset, vessel.payload_size)),
          format_location(vessel));
    }
    return words;
  }

  core::PlannedFlight plan_flight(const core::Flight& flight) const {
    const std::string bytes = flight.SerializeAsString();
    core::PlannedFlight planned;
    planned.ParseFromString(get_result(subspace_plan_flight(client_, bytes.data(), bytes.size())));
    return planned;
  }

  std::string_view get_result(uint32_t size) const {
    return {static_cast<const char*>(subspace_get_result(client_)), size};
  }

  std::span<const SubspaceVessel> get_vessels() const {
    const auto* count = static_cast<const uint64_t*>(subspace_get_result(client_));
    return {reinterpret_cast<const SubspaceVessel*>(count + 1), *count};
  }

  core::ClientState get_state() const {
    core::ClientState state;
    state.ParseFromString(get_result(subspace_get_state(client_, get_time_ms())));
    return state;
  }

  ControlChannel control_;
  SubspaceClient* client_ = nullptr;
  std::map<uint32_t, Socket> sockets_;
  bool is_rendering_ = false;
  int64_t located_count_ = 0;
};

}  // namespace
}  // namespace subspace

int main(int, char** argv) {
#ifdef _WIN32
  WSADATA data;
  WSAStartup(MAKEWORD(2, 2), &data);
#endif
  subspace::Driver(std::stoi(argv[1])).run_commands();
}
