#include "admin/operator_routes.h"

#include <xxhash.h>
#include <algorithm>
#include <set>

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <google/protobuf/struct.pb.h>

#include "model/reply.h"
#include "model/version.h"
#include "operations/operator_access.h"
#include "orbit/propagation.h"
#include "subspace/internal/admin.pb.h"

namespace subspace {
namespace {

using google::protobuf::FieldDescriptor;

constexpr size_t kMaxInlineConversionBytes = 4096;

// JSON conversion of a large message takes long enough to delay players, so it leaves the loop.
void run_conversion(EventLoop& loop, size_t byte_count, Task convert, Task on_done) {
  if (byte_count > kMaxInlineConversionBytes) {
    return loop.run_in_background(BackgroundQueue::kMaintenance, std::move(convert),
                                  std::move(on_done));
  }
  convert();
  on_done();
}

template <typename Message>
void send_message(EventLoop& loop, const Message& message, const HttpResponder& respond) {
  run_conversion(
      loop, message.ByteSizeLong(), [message, respond] { respond({.body = encode_json(message)}); },
      [] {});
}

// The ids of a keyed request also depend on its path and body, so a key that is reused for another
// request never returns the first one's outcome.
XXH128_hash_t make_request_ids(EventLoop& loop, const HttpRequest& request) {
  if (request.idempotency_key.empty()) return {loop.generate_random(), loop.generate_random()};
  const std::string text = request.path + "\n" + request.idempotency_key + "\n" +
                           std::to_string(XXH3_64bits(request.body.data(), request.body.size()));
  return XXH3_128bits(text.data(), text.size());
}

// Responds with any error; `on_result` responds otherwise.
void execute_request(Node& node, const Identity& caller, XXH128_hash_t ids,
                     const v1::OperatorRequest& request, const HttpResponder& respond,
                     std::function<void(const v1::OperatorResult&)> on_result) {
  GatewayServices* services = node.find_gateway_services();
  if (services == nullptr) return respond(make_error_response(node.check_readiness()));
  services->operations.execute_request(
      caller, ids.low64 | 1, ids.high64 >> 2 | 1, request,
      [respond, on_result = std::move(on_result)](const v1::Reply& reply) {
        if (reply.has_error()) return respond(make_error_response(reply.error()));
        on_result(reply.operator_result());
      });
}

// A message cannot distinguish an empty list from an absent one, but its JSON can.
Status reset_empty_lists(const std::string& body, v1::ChangeSettings& change) {
  google::protobuf::Struct json;
  SUBSPACE_RETURN_IF_ERROR(decode_json(body, json));
  const auto* descriptor = v1::Settings::descriptor();
  for (const auto& [key, value] : (*json.mutable_fields())["settings"].struct_value().fields()) {
    if (!value.has_list_value() || !value.list_value().values().empty()) continue;
    const FieldDescriptor* field = descriptor->FindFieldByName(key);
    if (field == nullptr) field = descriptor->FindFieldByCamelcaseName(key);
    if (field == nullptr || !field->is_repeated()) continue;
    if (field->number() != v1::Settings::kGoodAllowancesFieldNumber ||
        !change.keeps_other_allowances()) {
      change.add_reset_names(field->name());
    }
  }
  // The order of a map varies, and a retry must be the same request.
  std::sort(change.mutable_reset_names()->begin(), change.mutable_reset_names()->end());
  return absl::OkStatus();
}

void serve_request(Node& node, const FieldDescriptor& kind, RouteRequest request,
                   const HttpResponder& respond) {
  EventLoop& loop = node.get_context().loop;
  const auto decoded = std::make_shared<StatusOr<v1::OperatorRequest>>(absl::in_place);
  auto execute = [&node, &loop, caller = request.caller, ids = make_request_ids(loop, request),
                  has_key = !request.idempotency_key.empty(), decoded, respond] {
    if (!decoded->ok()) return respond(make_error_response(decoded->status()));
    // An earlier attempt with this key may have taken effect.
    if (has_key && node.find_gateway_services() == nullptr && !OperatorReads::is_read(**decoded)) {
      return respond(make_error_response(
          make_error(v1::OUTCOME_UNKNOWN, "{}", std::string(node.check_readiness().message()))));
    }
    execute_request(node, caller, ids, **decoded, respond,
                    [&loop, respond](const auto& result) { send_message(loop, result, respond); });
  };
  const size_t body_bytes = request.body.size();
  auto decode = [&kind, request = std::move(request), decoded] {
    auto* body = v1::OperatorRequest::GetReflection()->MutableMessage(&**decoded, &kind);
    Status status = decode_request_body(request, *body);
    if (status.ok() && (*decoded)->change_settings().has_settings())
      status = reset_empty_lists(request.body, *(*decoded)->mutable_change_settings());
    if (!status.ok()) *decoded = status;
  };
  run_conversion(loop, body_bytes, std::move(decode), std::move(execute));
}

void add_request_route(RouteTable& routes, Node& node, const FieldDescriptor& kind) {
  std::string summary = absl::StrReplaceAll(kind.name(), {{"_", " "}});
  summary[0] = absl::ascii_toupper(summary[0]);
  const bool is_moderation =
      is_moderation_kind(static_cast<v1::OperatorRequest::KindCase>(kind.number()));
  routes.add_route("/v1/operator/" + kind.name(),
                   {.method = "POST",
                    .summary = std::move(summary),
                    .access = is_moderation ? Access::kModerator : Access::kOperator,
                    .handler = std::bind_front(serve_request, std::ref(node), std::cref(kind)),
                    .request_type = kind.message_type(),
                    .response_type = v1::OperatorResult::descriptor(),
                    .reads_idempotency_key = true});
}

internal::MapPage make_map_page(const SolarSystem& system, const v1::VesselPage& listing) {
  internal::MapPage page;
  page.set_next_after_vessel_id(listing.next_after_vessel_id());
  for (const v1::VesselRecord& vessel : listing.vessels()) {
    if (!vessel.has_motion()) continue;
    const UniverseTime time(vessel.time());
    const Vector3 position = propagate(system, decode_motion(vessel.motion(), time), time).position;
    page.add_vessel_ids(vessel.version().vessel_id());
    page.add_kinds(vessel.version().attributes().kind());
    for (const double metres : {position.x, position.y, position.z}) {
      page.add_positions_km(static_cast<float>(metres / 1000));
    }
  }
  return page;
}

void serve_map_page(Node& node, const RouteRequest& request, const HttpResponder& respond) {
  internal::GetMapPage query;
  if (const Status status = decode_request_body(request, query); !status.ok()) {
    return respond(make_error_response(status));
  }
  v1::OperatorRequest listing;
  listing.mutable_list_vessels()->set_time(query.time());
  listing.mutable_list_vessels()->mutable_listing()->set_body_id(query.body_id());
  listing.mutable_list_vessels()->mutable_listing()->set_after_vessel_id(query.after_vessel_id());
  execute_request(node, request.caller, {}, listing, respond,
                  [&node, respond](const v1::OperatorResult& result) {
                    send_message(node.get_context().loop,
                                 make_map_page(node.find_rules()->solar_system, result.vessels()),
                                 respond);
                  });
}

void add_storage_bytes(const internal::StorageBytes& part, internal::StorageBytes& total) {
  const auto* reflection = internal::StorageBytes::GetReflection();
  for (int index = 0; index < internal::StorageBytes::descriptor()->field_count(); ++index) {
    const FieldDescriptor* kind = internal::StorageBytes::descriptor()->field(index);
    reflection->SetInt64(&total, kind,
                         reflection->GetInt64(total, kind) + reflection->GetInt64(part, kind));
  }
}

internal::HistoryStatus sum_storage(const internal::ClusterStatus& cluster) {
  internal::HistoryStatus history;
  std::set<uint64_t> periods_ms;
  for (const internal::NodeStatus& node : cluster.nodes()) {
    history.set_unreachable_node_count(history.unreachable_node_count() + !node.has_report());
    add_storage_bytes(node.report().disk_bytes(), *history.mutable_disk_bytes());
    add_storage_bytes(node.report().growth_bytes_per_hour(),
                      *history.mutable_growth_bytes_per_hour());
    if (node.report().has_disk_bytes()) periods_ms.insert(node.report().growth_period_ms());
  }
  history.set_growth_period_ms(periods_ms.empty() ? 0 : *periods_ms.begin());
  if (history.growth_period_ms() == 0) history.mutable_growth_bytes_per_hour()->Clear();
  return history;
}

void serve_history(Node& node, const RouteRequest& request, const HttpResponder& respond) {
  internal::ControlRequest status_request;
  status_request.mutable_get_cluster_status();
  node.get_control().execute_request(
      status_request, [&node, caller = request.caller, respond](const auto& status) {
        if (!status.ok()) return respond(make_error_response(status.status()));
        auto add_universe = [history = sum_storage(status->cluster_status()),
                             respond](const v1::OperatorResult& result) mutable {
          *history.mutable_universe() = result.universe_status();
          respond({.body = encode_json(history)});
        };
        v1::OperatorRequest universe_request;
        universe_request.mutable_get_universe_status();
        execute_request(node, caller, {}, universe_request, respond, std::move(add_universe));
      });
}

StatusOr<internal::BodyList> list_bodies(const Node& node) {
  if (node.find_rules() == nullptr) return node.check_readiness();
  internal::BodyList list;
  for (const Body& body : node.find_rules()->solar_system.get_bodies()) {
    internal::BodySummary& summary = *list.add_bodies();
    summary.set_body_id(body.id.value);
    summary.set_name(body.name);
    summary.set_radius_m(body.radius_m);
    summary.set_parent_id(body.parent.value);
  }
  return list;
}

StatusOr<internal::IssuedToken> issue_token(const TokenVerifier& tokens,
                                            const internal::IssueToken& request) {
  if ((request.player_id() != 0) + request.is_operator() + request.is_moderator() +
          request.is_monitor() !=
      1) {
    return absl::InvalidArgumentError(
        "exactly one of player_id, is_operator, is_moderator and is_monitor must be set");
  }
  const std::chrono::seconds lifetime = request.lifetime_s() != 0 ? request.lifetime_s() * 1s : 24h;
  const Identity identity{
      PlayerId(request.player_id()), request.is_operator(), request.is_monitor(),
      request.is_moderator(),        request.subject(),     PlayerId(request.start_beside())};
  internal::IssuedToken issued;
  SUBSPACE_ASSIGN_OR_RETURN(*issued.mutable_token(), tokens.issue_token(identity, lifetime));
  return issued;
}

}  // namespace

void add_operator_routes(RouteTable& routes, Node& node) {
  for (int index = 0; index < v1::OperatorRequest::descriptor()->field_count(); ++index) {
    add_request_route(routes, node, *v1::OperatorRequest::descriptor()->field(index));
  }
  routes.add_route("/v1/map", {.method = "POST",
                               .summary = "The positions of a body's vessels at a universe time",
                               .handler = std::bind_front(serve_map_page, std::ref(node)),
                               .request_type = internal::GetMapPage::descriptor(),
                               .response_type = internal::MapPage::descriptor()});
  routes.add_route("/v1/history", {.summary = "Storage by kind, its growth, and the cleanup floor",
                                   .handler = std::bind_front(serve_history, std::ref(node)),
                                   .response_type = internal::HistoryStatus::descriptor()});
  routes.add_json_route<NoBody, internal::BodyList>(
      "/v1/bodies", "The bodies of the universe",
      [&node](const NoBody& /*request*/, const auto& respond) { respond(list_bodies(node)); },
      Access::kModerator);
  routes.add_json_route<internal::IssueToken, internal::IssuedToken>(
      "/v1/tokens", "Signs a token with the node's first secret or private key",
      [&node](const auto& request, const auto& respond) {
        respond(issue_token(node.get_context().tokens, request));
      });
}

}  // namespace subspace
