#pragma once

#include <string>
#include <string_view>

#include "client/client_options.h"
#include "model/refusal.h"

namespace subspace {

// An encoded core::Options, in the terms of the client.
struct HostOptions {
  static HostOptions parse(std::string_view bytes);

  // Set if the options are invalid.
  Refusal refusal;
  // Empty if the URLs differ in it. Each address is then a whole URL.
  std::string scheme;
  // The host passes whole frames, and expects no length prefix.
  bool has_delimited_frames = false;
  bool reports_all_versions = false;
  bool reports_traffic = false;
  uint64_t random_seed = 0;
  bool can_refresh_token = false;
  ClientOptions client;
};

}  // namespace subspace
