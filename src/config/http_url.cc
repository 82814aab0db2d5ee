#include "config/http_url.h"

#include <memory>

#include <curl/curl.h>
#include <fmt/core.h>

#include "config/toml_reader.h"

namespace subspace {
namespace {

// Empty if `url` lacks the part.
std::string get_url_part(CURLU* url, CURLUPart part) {
  char* text = nullptr;
  curl_url_get(url, part, &text, CURLU_DEFAULT_PORT);
  const std::unique_ptr<char, decltype(&curl_free)> owner(text, curl_free);
  return text != nullptr ? text : "";
}

}  // namespace

StatusOr<HttpUrl> parse_http_url(const std::string& text) {
  if (text.find_first_of("?#@") != std::string::npos) {
    return absl::InvalidArgumentError("must have no credentials, query or fragment");
  }
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> url(curl_url(), curl_url_cleanup);
  const bool is_valid = curl_url_set(url.get(), CURLUPART_URL, text.c_str(), 0) == CURLUE_OK;
  const std::string scheme = get_url_part(url.get(), CURLUPART_SCHEME);
  const StatusOr<Address> server = parse_address(get_url_part(url.get(), CURLUPART_HOST) + ':' +
                                                 get_url_part(url.get(), CURLUPART_PORT));
  if (!is_valid || !server.ok() || (scheme != "http" && scheme != "https")) {
    return absl::InvalidArgumentError(
        fmt::format("{} must be an http:// or https:// URL", quote_toml_string(text)));
  }
  std::string path = get_url_part(url.get(), CURLUPART_PATH);
  while (path.ends_with('/')) path.pop_back();
  return HttpUrl{scheme == "https", *server, std::move(path)};
}

}  // namespace subspace
