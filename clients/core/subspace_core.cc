#include "subspace_core.h"

#include <algorithm>
#include <ranges>

#include "client/client.h"
#include "client/definition_cache.h"
#include "event_recorder.h"
#include "host_loop.h"
#include "host_network.h"
#include "host_options.h"
#include "model/reply.h"
#include "model/version.h"
#include "orbit_queries.h"
#include "traffic_recorder.h"
#include "vessel_table.h"

using namespace subspace;

struct SubspaceClient {
  SubspaceClient(HostOptions options, double now_ms)
      : events(output, options.reports_all_versions),
        loop(options.random_seed, now_ms),
        network(options, output),
        client(loop, network, make_client_options(options), &events) {
    // A short string would lie unaligned within the object.
    result.reserve(sizeof(SubspaceVessel));
    if (options.refusal) client.close(*options.refusal);
  }

  ClientOptions make_client_options(const HostOptions& options) {
    ClientOptions client_options = options.client;
    if (options.reports_traffic) client_options.observer = &traffic;
    if (options.can_refresh_token) {
      client_options.refresh_token = [this](TokenCallback on_token) {
        token_callbacks.push_back(std::move(on_token));
        events.on_token_request();
      };
    }
    return client_options;
  }

  uint32_t store_result(const portable::Message& message) {
    result.clear();
    message.append_bytes(result);
    return result.size();
  }

  template <std::ranges::range VesselIds>
  uint32_t store_vessel_ids(const VesselIds& vessels) {
    result.clear();
    for (const VesselId vessel : vessels) portable::Fixed::append_value(result, vessel.value);
    return result.size();
  }

  core::Output output;
  std::string result;
  EventRecorder events;
  HostLoop loop;
  HostNetwork network;
  TrafficRecorder traffic{output, network};
  // One for each unanswered token_request.
  std::deque<TokenCallback> token_callbacks;
  Client client;
  DefinitionCache definitions{loop, client};
};

namespace {

std::string_view make_view(const void* bytes, uint32_t size) {
  return {static_cast<const char*>(bytes), size};
}

UniverseTime clamp_time(int64_t time) {
  return std::clamp(UniverseTime(time), UniverseTime(), kMaxUniverseTime);
}

const ViewMirror::Versions& get_versions(const SubspaceClient& client, uint32_t set) {
  const ViewMirror& view = client.client.get_view();
  return set == SUBSPACE_TRACKED ? view.get_tracked_vessels() : view.get_vessels();
}

}  // namespace

SubspaceClient* subspace_create(const void* options, uint32_t size, double now_ms) {
  return new SubspaceClient(HostOptions::parse(make_view(options, size)), now_ms);
}

void subspace_close(SubspaceClient* client) { client->client.close(); }

void subspace_destroy(SubspaceClient* client) { delete client; }

const void* subspace_get_result(const SubspaceClient* client) { return client->result.data(); }

uint32_t subspace_poll(SubspaceClient* client, double now_ms) {
  client->loop.advance_time(now_ms);
  client->loop.run_tasks();
  const std::optional<double> deadline_ms = client->loop.find_next_deadline_ms();
  if (deadline_ms && !client->client.is_closed()) client->output.set_next_poll_ms(*deadline_ms);
  return client->store_result(std::exchange(client->output, {}));
}

void subspace_report_open(SubspaceClient* client, uint32_t connection_id) {
  client->network.report_open(connection_id);
}

void subspace_report_progress(SubspaceClient* client, uint32_t connection_id) {
  client->network.report_progress(connection_id);
}

void subspace_report_close(SubspaceClient* client, uint32_t connection_id, const char* reason,
                           uint32_t size, double now_ms) {
  client->loop.advance_time(now_ms);
  const std::string_view text = make_view(reason, size);
  client->network.report_close(connection_id, portable::is_utf8(text) ? text : "(not UTF-8)");
}

void subspace_receive(SubspaceClient* client, uint32_t connection_id, const void* bytes,
                      uint32_t size, double now_ms) {
  client->loop.advance_time(now_ms);
  client->network.receive_bytes(connection_id, make_view(bytes, size));
}

void subspace_send(SubspaceClient* client, uint32_t tag, const void* request, uint32_t size,
                   double now_ms) {
  client->loop.advance_time(now_ms);
  v1::Request message;
  if (!message.ParseFromString(make_view(request, size))) {
    return client->events.on_reply(
        tag, make_error_reply(make_error(v1::INVALID_ARGUMENT,
                                         "the request is not a v1.Request with UTF-8 strings")));
  }
  client->client.send_in_place(
      message, [client, tag](const v1::Reply& reply) { client->events.on_reply(tag, reply); });
}

void subspace_provide_token(SubspaceClient* client, const char* token, uint32_t size,
                            double now_ms) {
  client->loop.advance_time(now_ms);
  if (client->token_callbacks.empty()) return;
  TokenCallback on_token = std::move(client->token_callbacks.front());
  client->token_callbacks.pop_front();
  on_token(std::string(make_view(token, size)));
}

int64_t subspace_issue_stamp(SubspaceClient* client, double now_ms) {
  client->loop.advance_time(now_ms);
  return client->client.get_stamp().value;
}

uint32_t subspace_get_state(SubspaceClient* client, double now_ms) {
  client->loop.advance_time(now_ms);
  const Client& source = client->client;
  core::ClientState state;
  state.set_is_connected(source.is_connected());
  state.set_is_closed(source.is_closed());
  if (source.is_connected()) state.set_url(client->network.make_url(source.get_address()));
  *state.mutable_last_error() = source.get_last_error();
  state.set_unanswered_count(source.get_unanswered_count());
  state.set_player_id(source.get_player_id().value);
  state.set_time(source.get_time().value);
  state.set_estimated_time(source.estimate_time().value);
  state.set_is_warping(source.is_warping());
  state.set_subspace_id(source.get_subspace().value);
  state.set_is_clock_change_pending(source.is_clock_change_pending());
  *state.mutable_focus() = source.get_focus();
  const ViewMirror& view = source.get_view();
  state.set_view_status(view.get_status());
  if (view.get_cut_distance_m()) state.set_cut_distance_m(*view.get_cut_distance_m());
  if (view.get_degradation()) *state.mutable_degradation() = *view.get_degradation();
  state.set_is_fetching_definitions(client->definitions.is_fetching());
  if (const auto& error = client->definitions.get_error())
    *state.mutable_definitions_error() = *error;
  return client->store_result(state);
}

uint32_t subspace_find_vessel(SubspaceClient* client, uint64_t vessel_id) {
  const auto* version = client->client.get_view().find_newest_version(VesselId(vessel_id));
  return client->store_result(version ? *version : v1::VesselVersion::default_instance());
}

uint32_t subspace_find_vessel_in(SubspaceClient* client, uint32_t set, uint64_t vessel_id) {
  const ViewMirror::Versions& versions = get_versions(*client, set);
  const auto entry = versions.find(VesselId(vessel_id));
  return client->store_result(entry != versions.end() ? entry->second
                                                      : v1::VesselVersion::default_instance());
}

uint32_t subspace_list_vessels(SubspaceClient* client, uint32_t set) {
  return client->store_vessel_ids(std::views::keys(get_versions(*client, set)));
}

uint32_t subspace_list_nearest_first(SubspaceClient* client, int64_t time) {
  return client->store_vessel_ids(client->client.get_view().list_nearest_first(clamp_time(time)));
}

void subspace_fetch_definitions(SubspaceClient* client, double now_ms) {
  client->loop.advance_time(now_ms);
  client->definitions.fetch_missing();
}

uint32_t subspace_find_definition(SubspaceClient* client, uint64_t vessel_id) {
  const std::string* content = client->definitions.find_definition(VesselId(vessel_id));
  client->result.assign(content ? *content : std::string_view());
  return client->result.size();
}

uint32_t subspace_locate_vessels(SubspaceClient* client, int64_t time) {
  const ViewMirror& view = client->client.get_view();
  VesselTable table(view.get_vessels().size(), client->result);
  for (const auto& [vessel, version] : view.get_vessels()) {
    table.add_vessel(*view.find_newest_version(vessel),
                     view.locate_vessel(vessel, clamp_time(time)));
  }
  return client->result.size();
}

uint32_t subspace_locate_vessel(SubspaceClient* client, uint64_t vessel_id, int64_t time) {
  const ViewMirror& view = client->client.get_view();
  const v1::VesselVersion* version = view.find_newest_version(VesselId(vessel_id));
  VesselTable table(version != nullptr, client->result);
  if (version)
    table.add_vessel(*version, view.locate_vessel(VesselId(vessel_id), clamp_time(time)));
  return client->result.size();
}

uint32_t subspace_locate_version(SubspaceClient* client, const void* version, uint32_t size,
                                 int64_t time) {
  const ViewMirror& view = client->client.get_view();
  v1::VesselVersion message;
  std::optional<Location> location;
  if (view.find_solar_system() != nullptr && message.ParseFromString(make_view(version, size)) &&
      validate_motion(*view.find_solar_system(), decode_motion_at(message, clamp_time(time)))
          .ok()) {
    location = view.locate_version(message, clamp_time(time));
  }
  VesselTable table(location.has_value(), client->result);
  if (location) table.add_vessel(message, location);
  return client->result.size();
}

uint32_t subspace_plan_flight(SubspaceClient* client, const void* flight, uint32_t size) {
  const Client& source = client->client;
  return client->store_result(make_planned_flight(source.get_view().find_solar_system(),
                                                  source.get_settings().max_flight_plan_legs(),
                                                  make_view(flight, size)));
}

uint32_t subspace_query_orbit(const void* query, uint32_t size, void* result, uint32_t capacity) {
  const std::string bytes = answer_orbit_query(make_view(query, size)).SerializeAsString();
  if (bytes.size() <= capacity) bytes.copy(static_cast<char*>(result), capacity);
  return bytes.size();
}
