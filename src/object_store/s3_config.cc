#include "object_store/s3_config.h"

#include <algorithm>
#include <memory>

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <curl/curl.h>
#include <fmt/format.h>

#include "config/text_file.h"
#include "net/address.h"
#include "net/openssl.h"

namespace subspace {
namespace {

// Empty if `url` lacks the part.
std::string get_url_part(CURLU* url, CURLUPart part) {
  char* text = nullptr;
  curl_url_get(url, part, &text, 0);
  const std::unique_ptr<char, decltype(&curl_free)> owner(text, curl_free);
  return text != nullptr ? text : "";
}

void check_url(TomlReader& table, const std::string& text, bool allows_plaintext) {
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> url(curl_url(), curl_url_cleanup);
  const bool is_valid = curl_url_set(url.get(), CURLUPART_URL, text.c_str(), 0) == CURLUE_OK;
  const std::string scheme = get_url_part(url.get(), CURLUPART_SCHEME);
  if (text.find_first_of("?#@") != std::string::npos) {
    return table.add_error("url", "must have no credentials, query or fragment");
  }
  if (!is_valid || (scheme != "http" && scheme != "https")) {
    return table.add_error("url", fmt::format("{} must be the http:// or https:// URL of a bucket",
                                              quote_toml_string(text)));
  }
  const std::string host = get_url_part(url.get(), CURLUPART_HOST);
  const Address address{std::string(absl::StripSuffix(absl::StripPrefix(host, "["), "]"))};
  if (scheme == "https" || allows_plaintext || is_loopback(address)) return;
  table.add_error("url", fmt::format("{} is not a loopback address, so it requires https:// or "
                                     "allow_plaintext = true",
                                     quote_toml_string(text)));
}

// The value becomes part of the Authorization header, whose separators it must not contain.
void read_identifier(TomlReader& table, std::string_view key, std::string& value) {
  constexpr size_t kMaxLength = 64;
  table.read_string(key, value);
  if (value.empty() || value.size() > kMaxLength ||
      !std::ranges::all_of(value, absl::ascii_isgraph) ||
      value.find_first_of(":/,") != std::string::npos) {
    table.add_error(key,
                    fmt::format("{} must have 1 to {} characters, and no space, ':', '/' or ','",
                                quote_toml_string(value), kMaxLength));
  }
}

}  // namespace

S3Config read_s3_config(TomlReader& table) {
  S3Config config;
  for (const char* key : {"url", "access_key_id", "secret_key_file"}) table.require_key(key);
  bool allows_plaintext = false;
  table.read_boolean("allow_plaintext", allows_plaintext);
  table.read_string("url", config.url);
  check_url(table, config.url, allows_plaintext);
  while (config.url.ends_with('/')) config.url.pop_back();
  read_identifier(table, "region", config.region);
  read_identifier(table, "access_key_id", config.access_key_id);
  table.read_path("secret_key_file", config.secret_key_file);
  table.read_path("ca_file", config.ca_file);
  return config;
}

StatusOr<S3Config> load_s3_files(S3Config config) {
  if (!config.ca_file.empty()) {
    SUBSPACE_ASSIGN_OR_RETURN(config.ca_pem, read_text_file(config.ca_file));
    SUBSPACE_RETURN_IF_ERROR(add_file_name(
        config.ca_file, parse_certificates(config.ca_pem, "CA certificate").status()));
  }
  SUBSPACE_ASSIGN_OR_RETURN(config.secret_key, read_text_file(config.secret_key_file));
  absl::StripAsciiWhitespace(&config.secret_key);
  if (!config.secret_key.empty()) return config;
  return add_file_name(config.secret_key_file,
                       absl::InvalidArgumentError("the object store's secret key is empty"));
}

}  // namespace subspace
