#include "cli/json_lines.h"

#include <set>
#include <vector>

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "config/text_file.h"

namespace subspace {
namespace {

using Json = nlohmann::json;

// Protobuf's parser would keep the last of two equal keys, and round an id written as 1.2e18.
Status check_object(const std::string& line) {
  Status status;
  std::vector<std::set<std::string>> keys_by_depth;
  const auto check_token = [&](int /*depth*/, Json::parse_event_t event, const Json& value) {
    if (event == Json::parse_event_t::object_start) keys_by_depth.emplace_back();
    if (event == Json::parse_event_t::object_end) keys_by_depth.pop_back();
    if (event == Json::parse_event_t::key && !keys_by_depth.back().insert(value.dump()).second) {
      status.Update(absl::InvalidArgumentError("key " + value.dump() + " occurs twice"));
    } else if (value.is_number_float()) {
      status.Update(
          absl::InvalidArgumentError(value.dump() + " is not an integer of plain digits"));
    }
    return true;
  };
  try {
    if (Json::parse(line, check_token).is_object()) return status;
  } catch (const Json::exception& error) {
    const std::string_view cause = error.what();
    return absl::InvalidArgumentError(
        fmt::format("each line must be one JSON object; {}",
                    cause.substr(cause.find(' ', cause.find(':') + 1) + 1)));
  }
  return absl::InvalidArgumentError("each line must be one JSON object, not an array or a scalar");
}

}  // namespace

Status read_json_lines(const std::string& file,
                       const std::function<Status(const std::string&)>& handle_line) {
  SUBSPACE_ASSIGN_OR_RETURN(const std::string text, read_text_file(file));
  size_t line_number = 0;
  for (const absl::string_view raw_line : absl::StrSplit(text, '\n')) {
    ++line_number;
    const std::string line(absl::StripAsciiWhitespace(raw_line));
    if (line.empty()) continue;
    Status status = check_object(line);
    if (status.ok()) status = handle_line(line);
    if (status.ok()) continue;
    return Status(status.code(),
                  fmt::format("{}:{}: {}", file, line_number, std::string(status.message())));
  }
  return absl::OkStatus();
}

}  // namespace subspace
