#include "simulation/client_session.h"

namespace subspace {
namespace {

std::string get_request_name(const v1::Request& request) {
  if (!request.has_operator_request()) {
    return v1::Request::descriptor()->FindFieldByNumber(request.kind_case())->name();
  }
  const int number = request.operator_request().kind_case();
  return "operator_" + v1::OperatorRequest::descriptor()->FindFieldByNumber(number)->name();
}

}  // namespace

ClientSession::ClientSession(RunContext& context, World& world, PlayerId player,
                             SimulatedMachine& machine, ClientOptions options)
    : context_(context),
      world_(world),
      player_(player),
      size_limit_timer_(machine.get_loop(), [this] { reset_size_limits(); }),
      datagram_network_(machine),
      // The others are like a Python client, or one whose UDP is blocked.
      client_(machine.get_loop(),
              context.get_random().generate_bool(0.75) ? static_cast<Network&>(datagram_network_)
                                                       : machine.get_network(),
              std::move(options), this) {}

void ClientSession::send_request(v1::Request request, ReplyHandler on_reply) {
  const VesselId removed(request.has_remove()
                             ? request.remove().vessel_id()
                             : request.operator_request().remove_vessel().vessel_id());
  World::Removal* removal =
      removed != VesselId() ? &world_.record_removal_request(removed) : nullptr;
  auto handler = [this, request, removal,
                  on_reply = std::move(on_reply)](const v1::Reply& reply) mutable {
    count_outcome(request, reply);
    if (World::is_coasting_update(request)) check_coasting_reply(reply);
    if (request.operator_request().change_settings().settings().has_max_payload_bytes()) {
      size_limit_timer_.start(1s);
    }
    if (removal != nullptr) removal->is_decided = reply.error().code() != v1::OUTCOME_UNKNOWN;
    if (!reply.has_error()) {
      record_success(request, reply);
      world_.record_cleanup_floor(
          UniverseTime(reply.operator_result().universe_status().cleanup_floor()));
    } else if (reply.error().code() == v1::NOT_PILOT || reply.error().code() == v1::NOT_FOUND) {
      piloted_vessels_.erase(VesselId(reply.error().vessel_id()));
    }
    if (on_reply) on_reply(reply);
  };
  client_.send(std::move(request), std::move(handler));
}

void ClientSession::on_welcome(const v1::Welcome& welcome) {
  ++context_.result.counts[welcome.is_resumed() ? "client.resumed_login" : "client.new_login"];
  if (!welcome.is_resumed()) piloted_vessels_.clear();
}

void ClientSession::on_view_update(const v1::ViewUpdate& update) {
  if (update.is_landing()) ++context_.result.counts["client.landing"];
  if (update.has_cut_distance_m()) ++context_.result.counts["client.cut_view_update"];
  for (const v1::VesselVersion& version : update.versions()) world_.record_version(version);
}

void ClientSession::on_tracked_version(const v1::VesselVersion& version) {
  world_.record_version(version);
}

void ClientSession::reset_size_limits() {
  v1::ChangeSettings request;
  request.add_reset_names("max_payload_bytes");
  request.add_reset_names("max_definition_bytes");
  send_request(make_request(request), [this](const v1::Reply& reply) {
    if (reply.has_error() && !client_.is_closed()) size_limit_timer_.start(1s);
  });
}

void ClientSession::check_coasting_reply(const v1::Reply& reply) {
  if (!reply.has_error()) ++context_.result.counts["client.coasting_update"];
  if (reply.error().code() == v1::UNREACHABLE || reply.error().code() == v1::CRASHED)
    context_.add_failure("a coasting update was refused: " + reply.error().ShortDebugString());
}

void ClientSession::count_outcome(const v1::Request& request, const v1::Reply& reply) {
  Counts& counts = context_.result.counts;
  ++counts["total.requests"];
  ++counts[reply.has_error() ? "error." + v1::ErrorCode_Name(reply.error().code())
                             : "acknowledged." + get_request_name(request)];
}

void ClientSession::record_success(const v1::Request& request, const v1::Reply& reply) {
  if (reply.has_write()) world_.record_write(request, reply.write(), player_);
  if (reply.has_vessel()) world_.record_version(reply.vessel().version());
  if (request.operator_request().has_set_vendor_offers())
    world_.record_version(reply.operator_result().versions(0));
  if (request.has_launch() || request.has_separate() || request.has_split())
    piloted_vessels_.emplace(reply.write().vessel_id());
  if (request.has_take_control()) piloted_vessels_.emplace(request.take_control().vessel_id());
  if (request.has_release_control())
    piloted_vessels_.erase(VesselId(request.release_control().vessel_id()));

  const auto& imports = request.operator_request().create_vessels().vessels();
  const auto& ids = reply.operator_result().vessel_ids();
  for (int index = 0; index < std::min(imports.size(), ids.size()); ++index) {
    world_.record_new_vessel(VesselId(ids[index]), PlayerId(imports[index].owner_id()),
                             imports[index].vessel());
    world_.record_vendor_offers(VesselId(ids[index]), imports[index].vendor_offers());
  }
}

void add_zero_request_counts(Counts& counts) {
  const auto add_kinds = [&counts](const google::protobuf::Descriptor& message,
                                   const std::string& prefix) {
    const google::protobuf::OneofDescriptor& kinds = *message.FindOneofByName("kind");
    for (int index = 0; index < kinds.field_count(); ++index) {
      const std::string& name = kinds.field(index)->name();
      if (name != "operator_request") counts.try_emplace(prefix + name);
    }
  };
  add_kinds(*v1::Request::descriptor(), "acknowledged.");
  add_kinds(*v1::OperatorRequest::descriptor(), "acknowledged.operator_");
  for (int code = 1; code <= v1::ErrorCode_MAX; ++code) {
    if (v1::ErrorCode_IsValid(code)) counts.try_emplace("error." + v1::ErrorCode_Name(code));
  }
}

}  // namespace subspace
