#pragma once

#include <string>

#include "common/status.h"
#include "net/address.h"

namespace subspace {

struct HttpUrl {
  bool has_tls = false;
  // The port is the scheme's unless the URL states one.
  Address server;
  // Without a trailing '/', so it is empty for the root.
  std::string path;
};

// Accepts http:// and https:// URLs without credentials, query and fragment. The message of a
// failure never repeats credentials.
StatusOr<HttpUrl> parse_http_url(const std::string& text);

}  // namespace subspace
