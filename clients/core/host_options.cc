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

Refusal add_url(std::string_view url, HostOptions& options) {
  const std::string_view scheme = url.substr(0, url.find("://"));
  const std::string_view address = url.substr(std::min(url.size(), scheme.size() + 3));
  if (std::ranges::count(kSchemes, scheme) == 0 || address.empty() ||
      (!scheme.starts_with("ws") && !ends_with_port(address))) {
    return make_error(v1::INVALID_ARGUMENT,
                      "URL \"{}\" is not tcp://host:port, tls://host:port, ws://... or wss://...",
                      url);
  }
  if (!options.scheme.empty() && options.scheme != scheme) {
    return make_error(v1::INVALID_ARGUMENT, "URL \"{}\" does not have the first URL's scheme, {}",
                      url, options.scheme);
  }
  options.scheme = scheme;
  options.client.addresses.emplace_back(address);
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
  for (const std::string& url : message.urls()) SUBSPACE_RETURN_IF_REFUSED(add_url(url, options));
  options.random_seed = message.random_seed();
  options.can_refresh_token = message.can_refresh_token();

  ClientOptions& client = options.client;
  client.token = message.token();
  client.focus = message.focus();
  client.accepts_degraded_views = message.accepts_degraded_views();
  // A node advertises only its stream listener.
  const bool is_websocket = options.scheme.starts_with("ws");
  client.follows_redirects = !is_websocket && !message.uses_only_given_urls();
  client.uses_advertised_addresses = client.follows_redirects;
  client.transport_hides_handshakes = true;
  client.transport_hides_partial_frames = is_websocket;
  if (message.request_timeout_ms() != 0) {
    client.request_timeout = Milliseconds(message.request_timeout_ms());
  }
  return std::nullopt;
}

}  // namespace

HostOptions HostOptions::parse(std::string_view bytes) {
  HostOptions options{.client = {.mirrors_view = true}};
  options.refusal = read_options(bytes, options);
  return options;
}

}  // namespace subspace
