// The conformance driver of the C++ SDK.

#include <optional>

#include "client/client.h"
#include "control_channel.h"
#include "model/version.h"
#include "net/epoll_loop.h"
#include "net/tcp_network.h"
#include "orbit/patched_conics.h"

namespace subspace {
namespace {

std::string format_location(const Location& location) {
  const auto& [position, velocity] = location.state;
  return fmt::format("{},{:d},{},{},{},{},{},{}", location.body, location.is_crashed, position.x,
                     position.y, position.z, velocity.x, velocity.y, velocity.z);
}

class Driver final : ClientListener {
 public:
  explicit Driver(int port) : control_(port) {}

  [[noreturn]] void run_commands() {
    while (true) {
      loop_.run_once(10ms);
      for (const std::vector<std::string>& words : control_.receive_commands()) {
        if (const auto answer = run_command(words)) control_.send_answer(words[0], *answer);
      }
    }
  }

 private:
  std::optional<std::string> run_command(const std::vector<std::string>& words) {
    const std::string& command = words[1];
    if (command == "connect") connect_client(words);
    if (command == "close") client_->close();
    if (command == "token") std::exchange(on_token_, nullptr)(decode_hex(words[2]));
    if (command == "render") is_rendering_ = words[2] == "1";
    if (command == "stamp") return fmt::format("{}", client_->get_stamp());
    const ViewMirror& view = client_->get_view();
    if (command == "state") {
      return fmt::format("{} {} {:d} {} {}", client_->is_connected() ? client_->get_address() : "-",
                         client_->get_time(), client_->is_warping(), int{view.get_status()},
                         located_count_);
    }
    if (command == "send") {
      v1::Request request;
      request.ParseFromString(decode_hex(words[2]));
      client_->send(request, [this, tag = words[0]](const v1::Reply& reply) {
        control_.send_answer(tag, encode_hex(reply.SerializeAsString()));
      });
      return std::nullopt;
    }
    if (command == "plan") {
      v1::VesselVersion version;
      version.ParseFromString(decode_hex(words[2]));
      const SolarSystem& system = *view.find_solar_system();
      const Motion motion = decode_version(version).motion;
      const Motion arrival = plan_flight(system, motion, {}, 1).value().at(0);
      const Burn burn = find_circularization_burn(system, arrival).value();
      return encode_hex(
          encode_legs(plan_flight(system, motion, {&burn, 1}, 2).value()).SerializeAsString());
    }
    if (command == "locate") {
      v1::VesselVersion version;
      version.ParseFromString(decode_hex(words[2]));
      return format_location(*view.locate_version(version, UniverseTime(std::stoll(words[3]))));
    }
    return command == "view" ? format_view(UniverseTime(std::stoll(words[2]))) : "";
  }

  void connect_client(const std::vector<std::string>& words) {
    client_.reset();
    ClientOptions options{.token = decode_hex(words[2]), .mirrors_view = true};
    options.follows_redirects = options.uses_advertised_addresses = words[3] == "0";
    options.refresh_token = [this](TokenCallback on_token) {
      on_token_ = std::move(on_token);
      control_.send_event("token_request");
    };
    for (const std::string& url : std::span(words).subspan(5)) {
      options.addresses.push_back(url.substr(url.find("://") + 3));
    }
    TcpOptions tcp;
    if (words[5].starts_with("tls")) {
      tcp.tls = TlsContext::create({.trusted_certificates_pem = decode_hex(words[4])}).value();
    }
    network_ = make_tcp_network(loop_, tcp);
    client_.emplace(loop_, *network_, options, static_cast<ClientListener*>(this));
  }

  std::string format_view(UniverseTime time) const {
    std::string words;
    for (const auto& [vessel, version] : client_->get_view().get_vessels()) {
      words += fmt::format("{},{},{},{} ", encode_hex(version.SerializeAsString()),
                           version.sequence(), encode_hex(version.state().payload()),
                           format_location(*client_->get_view().locate_vessel(vessel, time)));
    }
    return words;
  }

  void send_event(std::string_view name, const google::protobuf::Message& message) {
    control_.send_event(name, message.SerializeAsString());
  }

  void on_welcome(const v1::Welcome& welcome) override { send_event("welcome", welcome); }
  void on_epoch_change() override { control_.send_event("epoch_change"); }
  void on_settings_change(const v1::Settings& settings) override {
    send_event("settings_change", settings);
  }
  void on_tracked_version(const v1::VesselVersion& version) override {
    send_event("tracked_version", version);
  }
  void on_chat_message(const v1::ChatMessage& message) override {
    send_event("chat_message", message);
  }
  void on_close(const v1::Error& reason) override { send_event("close", reason); }
  void on_view_update(const v1::ViewUpdate&) override {
    if (!is_rendering_) return;
    const UniverseTime time = client_->estimate_time();
    for (const auto& [vessel, version] : client_->get_view().get_vessels()) {
      located_count_ += client_->get_view().locate_vessel(vessel, time).has_value();
    }
  }

  ControlChannel control_;
  EpollLoop loop_;
  std::unique_ptr<Network> network_;
  std::optional<Client> client_;
  TokenCallback on_token_;
  bool is_rendering_ = false;
  int64_t located_count_ = 0;
};

}  // namespace
}  // namespace subspace

int main(int, char** argv) { subspace::Driver(std::stoi(argv[1])).run_commands(); }
