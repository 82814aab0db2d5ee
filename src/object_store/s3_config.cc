#include "object_store/s3_config.h"

#include <algorithm>

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "config/http_url.h"
#include "config/text_file.h"
#include "net/address.h"
#include "net/openssl.h"

namespace subspace {
namespace {

void check_url(TomlReader& table, const std::string& text, bool allows_plaintext) {
  const StatusOr<HttpUrl> url = parse_http_url(text);
  if (!url.ok()) return table.add_error("url", std::string(url.status().message()));
  if (url->has_tls || allows_plaintext || is_loopback(url->server)) return;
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
