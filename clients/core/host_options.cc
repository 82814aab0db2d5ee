#include "host_options.h"

#include <algorithm>
#include <array>

#include "subspace/core/core.pb.h"

namespace subspace {
namespace {

constexpr std::array<std::string_view, 4> kSchemes = {"tcp", "tls", "ws", "wss"};

bool ends_with_port(std::string_view address) {
  const size_t index = address.find_last_not_of("0123456789");
  return index != address.npos && index > 0 && index + 1 < address.size() && address[index] == ':';
}

std::string_view get_scheme(std::string_view url) { return url.substr(0, url.find("://")); }

Refusal read_urls(const core::Options& message, HostOptions& options) {
  const std::string_view first_scheme = get_scheme(message.urls(0));
  options.scheme = first_scheme;
  for (const std::string_view url : message.urls()) {
    const std::string_view scheme = get_scheme(url);
    const std::string_view address = url.substr(std::min(url.size(), scheme.size() + 3));
    if (std::ranges::count(kSchemes, scheme) == 0 || address.empty() ||
        (!scheme.starts_with("ws") && !ends_with_port(address))) {
      return make_error(v1::INVALID_ARGUMENT,
                        "URL \"{}\" is not tcp://host:port, tls://host:port, ws://... or wss://...",
                        url);
    }
    if (scheme != first_scheme && !message.host_delimits_frames()) {
      return make_error(v1::INVALID_ARGUMENT, "URL \"{}\" does not have the first URL's scheme, {}",
                        url, first_scheme);
    }
    if (scheme != first_scheme) options.scheme.clear();
    options.client.addresses.emplace_back(address);
  }
  if (options.scheme.empty())
    options.client.addresses.assign(message.urls().begin(), message.urls().end());
  return std::nullopt;
}

Refusal read_options(std::string_view bytes, HostOptions& options) {
  core::Options message;
  if (!message.ParseFromString(bytes)) {
    return make_error(v1::INVALID_ARGUMENT, "the options are not a subspace.core.Options");
  }
  if (message.urls().empty()) return make_error(v1::INVALID_ARGUMENT, "Options.urls is empty");
  if (message.random_seed() == 0) {
    return make_error(v1::INVALID_ARGUMENT, "Options.random_seed is missing");
  }
  SUBSPACE_RETURN_IF_REFUSED(read_urls(message, options));
  options.random_seed = message.random_seed();
  options.can_refresh_token = message.can_refresh_token();
  const bool is_websocket = options.scheme.starts_with("ws");
  options.has_delimited_frames = is_websocket || message.host_delimits_frames();
  options.reports_all_versions = message.reports_all_versions();
  options.reports_traffic = message.reports_traffic();

  ClientOptions& client = options.client;
  client.token = message.token();
  client.focus = message.focus();
  client.accepts_degraded_views = message.accepts_degraded_views();
  // A node advertises only its stream listener, and without a scheme.
  const bool can_reach_advertised = !is_websocket && !options.scheme.empty();
  client.follows_redirects = can_reach_advertised && !message.ignores_redirects();
  client.uses_advertised_addresses =
      can_reach_advertised && !message.ignores_advertised_addresses();
  client.transport_hides_handshakes = true;
  client.transport_hides_partial_frames = is_websocket && !message.host_delimits_frames();
  if (message.request_timeout_ms() != 0) {
    client.request_timeout = Milliseconds(message.request_timeout_ms());
  }
  if (message.has_silence_timeout_ms())
    client.silence_timeout = Milliseconds(message.silence_timeout_ms());
  if (message.has_idle_reconnection_delay_ms())
    client.idle_reconnection_delay = Milliseconds(message.idle_reconnection_delay_ms());
  if (message.has_max_queued_requests()) client.max_queued_requests = message.max_queued_requests();
  if (message.has_accepts_differences()) client.accepts_differences = message.accepts_differences();
  if (message.has_plans_flights()) client.plans_flights = message.plans_flights();
  return std::nullopt;
}

}  // namespace

HostOptions HostOptions::parse(std::string_view bytes) {
  HostOptions options{.client = {.mirrors_view = true}};
  options.refusal = read_options(bytes, options);
  return options;
}

}  // namespace subspace
